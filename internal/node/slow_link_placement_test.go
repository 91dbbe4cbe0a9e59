package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
)

func TestReplicasMoveOverSlowLinks(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{300 * time.Millisecond, 800 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			s := newScenario(t)
			for index, m := range s.members {
				s.delayLink(m, s.members[(index+1)%len(s.members)], roundTrip)
			}
			s.setReplicaCount(1)
			s.setReplicaCount(3)
		})
	}
}

func TestLeaderBehindAVerySlowMetadataLinkAdoptsAPlacement(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	leader, metadataLeader, other := s.separateLeaders()
	s.delayLink(leader, metadataLeader, 3*time.Second)
	command := controller.Command{AlterTopic: &controller.AlterTopic{Name: "topic", ReplicaCount: 1}}
	s.awaitCall(func(done func(error)) { other.node.Execute(command, time.Minute, done) })
	s.runFor(3 * time.Minute)
	require.Len(t, s.findLeader().getGroup().GetMembership().Members, 1)
}
