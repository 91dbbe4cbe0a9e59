package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
)

func TestTopicDeletionReachesANodeWhoseLinkHasJustBroken(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay <= time.Second; delay += 50 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			s := newScenario(t)
			leader, follower, _ := s.getMetadataRoles()
			leader.createTopic(t, "single", 3, 1)
			s.runFor(2*time.Second + delay) // varies the phase of the periodic probes
			s.isBlocked = func(a, b *testMember) bool { return a == follower && b == leader }
			s.runFor(delay)
			leader.executeCommand(t, controller.Command{DeleteTopic: &controller.DeleteTopic{Name: "single"}})
		})
	}
}

func TestCatalogIsConfirmedOverASlowLink(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	leader, follower, other := s.getMetadataRoles()
	s.delayLink(follower, other, 800*time.Millisecond)
	s.delayLink(follower, leader, 800*time.Millisecond)
	require.True(t, follower.confirmTopics(t, false).IsCatalogConfirmed)
}
