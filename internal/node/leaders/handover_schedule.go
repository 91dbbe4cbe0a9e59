package leaders

import (
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/node/group"
)

// Some clients pause a partition for 100 ms when its leader moves, whatever the response says. A node that stops or is
// drained spreads each topic's groups with such producers over time, so that no client pauses many of them at once.
const (
	// handoverPeriod leaves a stopping node time to exit within 10 s.
	handoverPeriod = 6500 * time.Millisecond
	// handoverJitter separates the transfers of different topics.
	handoverJitter = 500 * time.Millisecond
	// lastHandoverTimeout is how long a resignation waits for its last scheduled transfer.
	lastHandoverTimeout = time.Second
)

// scheduleHandovers sets every handoverTime when a resignation or a drain has begun, and clears them after a drain.
func (s *Supervisor) scheduleHandovers() {
	isDeparting := s.Health.IsResigning() || s.Health.IsDrained(s.Config.ID)
	if isDeparting == s.isDeparting {
		return
	}
	s.isDeparting, s.lastHandoverTime = isDeparting, 0
	var topics []string // in a deterministic order
	groupsByTopic := map[string][]*group.Group{}
	for _, g := range s.Groups.ListGroups() {
		getState(g).handoverTime = 0
		placement := s.Metadata.GetCatalog().Groups[g.ID]
		if placement == nil || !g.CanPropose() || !s.Appends.HasRedirectBackoff(g) {
			continue
		}
		if groupsByTopic[placement.Topic] == nil {
			topics = append(topics, placement.Topic)
		}
		groupsByTopic[placement.Topic] = append(groupsByTopic[placement.Topic], g)
	}
	for _, topic := range topics {
		groups := groupsByTopic[topic]
		startTime := s.Now() + time.Duration(s.Random.Int64N(int64(handoverJitter)))
		for index := 1; index < len(groups); index++ {
			handoverTime := startTime + handoverPeriod*time.Duration(index)/time.Duration(len(groups)-1)
			getState(groups[index]).handoverTime = handoverTime
			s.lastHandoverTime = max(s.lastHandoverTime, handoverTime)
		}
	}
}

// isHandoverDeferred holds only while the group is served well, and has a successor to wait for.
func (s *Supervisor) isHandoverDeferred(g *group.Group, described *leadership.Group, input leadership.PlannerInput) bool {
	return s.Now() < getState(g).handoverTime &&
		s.Health.GetDiskProblem() == "" && !input.Self.IsOverloaded &&
		!described.IsStalled && len(described.FasterLeaders) == 0 &&
		leadership.ChooseSuccessor(input, described) != ids.NoNode
}
