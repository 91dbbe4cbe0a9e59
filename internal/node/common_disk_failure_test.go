package node

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/process"
)

func TestLeadershipDoesNotReturnToANodeWhoseDiskHasJustFailed(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < process.IdleTickInterval; delay += process.TickInterval / 2 {
		s := newScenario(t)
		s.appendKeys("a")
		s.runFor(delay)
		term := s.findLeader().node.groups.FindGroup(testGroup).LedTerm
		for _, m := range s.members {
			m.node.disk.RecordStoreError(testGroup, "flush", syscall.EMFILE)
		}
		s.runFor(500 * time.Millisecond)
		changeCount := int(s.findLeader().node.groups.FindGroup(testGroup).LedTerm - term)
		require.Less(t, changeCount, len(s.members), "failure after %v", delay)
	}
}
