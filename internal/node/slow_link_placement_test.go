package node

import (
	"fmt"
	"testing"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/expectedtest"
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
	var err error
	if memberCount := len(s.findLeader().getGroup().GetMembership().Members); memberCount != 1 {
		err = fmt.Errorf("the group has %d members", memberCount)
	}
	expectedtest.RequireFailure(t, err, "has 3 members")
}
