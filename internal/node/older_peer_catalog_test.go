package node

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/vfs/memfs"
)

func TestOlderCatalogOfAPeerCreatesNoDeletedReplica(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	leader, outdated, restarted := s.getMetadataRoles()
	s.cutPower(outdated)
	s.runFor(2 * time.Second)
	leader.recreateTopic(t)
	s.runFor(time.Second)
	for range 1000 { // releases the WAL file in which the replica was removed
		s.appendRandomValue(leader.node.GetCatalog().Topics["topic"].Groups[0], "key", s.scheduler.Now().String())
	}
	s.cutPower(leader, restarted)
	restarted.fs.SetFaultHook(func(_ memfs.Operation, path string) error { // delays the load of its own catalog
		if strings.Contains(path, "/groups/") {
			return syscall.EMFILE
		}
		return nil
	})
	s.start(outdated, restarted)
	s.runFor(2 * time.Second)
	require.NotNil(t, outdated.node.GetCatalog().Groups[testGroup])
	require.True(t, restarted.getGroup() == nil, "the deleted replica exists again")

	restarted.fs.SetFaultHook(nil)
	s.waitUntil("the outdated node learns of the deletion", func() bool { return outdated.getGroup() == nil })
}
