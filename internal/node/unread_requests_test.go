package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeaderThatReadsNoRequestsLosesItsGroups(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	groups := s.createTopicWithConfig("unread", 6, nil)
	s.runFor(time.Second)
	countLedGroups := func() (count int) {
		for _, id := range groups {
			if s.leader.node.GetGroupView(id).Leader == s.second.id {
				count++
			}
		}
		return count
	}
	require.Positive(t, countLedGroups())
	s.second.loop.InputDelay = time.Second
	s.runFor(8 * time.Second)
	require.Zero(t, countLedGroups())
}
