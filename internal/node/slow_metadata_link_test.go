package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/transport"
)

// slowLinkHandler delays the frames from one node.
type slowLinkHandler struct {
	transport.Handler
	receiver *testMember
	sender   ids.Node
	delay    *time.Duration
}

func (h slowLinkHandler) HandleFrame(from ids.Node, lane transport.Lane, frame []byte) {
	if from != h.sender {
		h.Handler.HandleFrame(from, lane, frame)
		return
	}
	h.receiver.loop.After(*h.delay, func() { h.Handler.HandleFrame(from, lane, frame) })
}

// delayLink raises the round trip between a and b in steps, so that the link stays alive.
func (s *scenario) delayLink(a, b *testMember, roundTrip time.Duration) {
	var delay time.Duration
	a.handler, b.handler = slowLinkHandler{a.handler, a, b.id, &delay}, slowLinkHandler{b.handler, b, a.id, &delay}
	for 2*delay < roundTrip {
		delay += 50 * time.Millisecond
		s.runFor(300 * time.Millisecond)
	}
	s.runFor(5 * time.Second)
}

func TestRetentionContinuesWithASlowLinkToTheMetadataLeader(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{1200 * time.Millisecond, 3 * time.Second} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			s := newScenarioWithRetention(t)
			leader, metadataLeader, _ := s.separateLeaders()
			s.delayLink(leader, metadataLeader, roundTrip)
			s.appendKeys("a")
			s.runFor(63 * time.Second)
			require.False(t, leader.node.metadata.IsCatalogFresh())
			require.True(t, s.findLeader() == leader)
			require.EqualValues(t, 2, leader.getGroup().GetState().LogStart)
		})
	}
}

func TestSlowLinkToTheMetadataLeaderDeletesNothingByReplacedSettings(t *testing.T) {
	t.Parallel()
	s := newScenarioWithRetention(t)
	leader, metadataLeader, other := s.separateLeaders()
	s.delayLink(leader, metadataLeader, 1200*time.Millisecond)
	s.appendKeys("a")
	s.runFor(50 * time.Second)
	command := controller.Command{AlterTopic: &controller.AlterTopic{Name: "topic", SetConfig: map[string]string{"retention.ms": "-1"}}}
	s.awaitCall(func(done func(error)) { other.node.Execute(command, time.Minute, done) })
	s.runFor(30 * time.Second)
	require.Less(t, leader.getGroup().GetState().LogStart, int64(2))
}
