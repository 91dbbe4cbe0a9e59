package leaders

import (
	"fmt"
	"slices"
	"time"

	"pacelog/internal/node/group"
	"pacelog/internal/raft"
)

// handoverDivisor leaves the rest of a resignation's timeout to transfers that are slow.
const handoverDivisor = 2

// Resign transfers every leadership away, for shutdown, and calls done when none is left, or with an
// error at timeout. Scheduled transfers may extend that timeout to 8 s.
func (s *Supervisor) Resign(timeout time.Duration, done func(error)) {
	s.Loop.Post(func() {
		s.Health.MarkResigning()
		s.resignDeadline, s.onResigned = s.Now()+timeout, done
		s.handoverDeadline = s.Now() + timeout/handoverDivisor
		if s.IsStopped() {
			s.FinishResign()
			return
		}
		if s.scheduleHandovers(); s.lastHandoverTime > s.Now() {
			s.resignDeadline = max(s.resignDeadline, s.lastHandoverTime+lastHandoverTimeout)
		}
		// Peers that stop at the same time must not hand their groups to each other.
		s.measureCommits(s.Metadata.GetCatalog().Settings.LatencyTarget)
		s.Peers.SendHeartbeats()
	})
}

// isHandingOver reports whether stopping now would fail requests that a moment's wait can answer.
func (s *Supervisor) isHandingOver(g *group.Group) bool {
	if g.GetRole() == raft.Leader {
		return getState(g).heldTransfer == "" || g.GetWaiterCount() > 0
	}
	// The successor needs this replica's vote if the group has no other majority.
	return g.GetWaiterCount() > 0 || s.Appends.HasHeldAppends(g) ||
		(g.StepDownTime != 0 && s.Now()-g.StepDownTime < 100*time.Millisecond)
}

func (s *Supervisor) FinishResign() {
	if done := s.onResigned; done != nil {
		s.onResigned = nil
		if i := slices.IndexFunc(s.Groups.ListGroups(), s.isHandingOver); i >= 0 {
			done(fmt.Errorf("group %d was still being handed over at the timeout", s.Groups.ListGroups()[i].ID))
		} else {
			done(nil)
		}
	}
}
