package catchup

import (
	"maps"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/storage/iosched"
)

// Only a leader sees that commits are late, but a follower's disk is as often the cause. If each source judged by its own
// commits, one would yield entirely to the delay that the other adds. So they tell each other.

const (
	latenessInterval = 100 * time.Millisecond
	// A member is told until memberLifetime after the last request for one of its groups.
	memberLifetime = 2 * time.Second
	// latenessScale converts iosched.Lateness.Excess to a message's integer.
	latenessScale = 1000
)

// latenessReporter belongs to a source.
type latenessReporter struct {
	requestTimes map[ids.Node]time.Duration // by the other members of the groups that were served
	sendTime     time.Duration
}

func (s *sender) recordMembers(stream *outboundStream) {
	if replica := s.host.GetReplica(stream.group); replica != nil {
		for _, member := range replica.GetSources() {
			s.lateness.requestTimes[member.Node] = s.loop.Now()
		}
	}
}

func (s *sender) reportLateness(now time.Duration, disk *iosched.Scheduler) {
	if now-s.lateness.sendTime < latenessInterval {
		return
	}
	s.lateness.sendTime = now
	for _, stream := range s.streams {
		s.recordMembers(stream)
	}
	maps.DeleteFunc(s.lateness.requestTimes, func(_ ids.Node, requestTime time.Duration) bool { return now-requestTime > memberLifetime })
	own := disk.TakeLateness()
	if own.CommitsPerSecond == 0 {
		return
	}
	for _, member := range slices.Sorted(maps.Keys(s.lateness.requestTimes)) {
		s.sendMessage(member, message{kind: kindLateness, stream: uint64(own.CommitsPerSecond), sequence: uint64(own.Excess * latenessScale)})
	}
}

func decodeLateness(m *message) iosched.Lateness {
	return iosched.Lateness{CommitsPerSecond: float64(m.stream), Excess: float64(m.sequence) / latenessScale}
}
