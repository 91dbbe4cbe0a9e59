package node

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs/memfs"
	"pacelog/internal/storage/wal"
)

func TestUnreadableRetainedFileDelaysNoLaterOne(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	m, groups := s.second, s.createTopicWithConfig("burst", 3, nil)
	endDeferral := forceDeferral(m.node)
	for index := range 1800 {
		s.appendRandomValue(groups[index%2+index/900], "key", fmt.Sprint(index)) // the last group starts late
	}
	files := m.node.groups.FindGroup(groups[0]).GetCoverage().References.Files[0]
	unreadablePath := wal.GetFilePath(m.node.directory.GetWALDirectory(files.LogID), int(files.Start)+1)
	m.fs.SetFaultHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.Read && path == unreadablePath {
			return syscall.EIO
		}
		return nil
	})
	maxKeptBytes := segment.MaxReferencedFileCount * m.node.process.Limits.WALGeometry.FileBytes
	require.Greater(t, m.node.deferral.GetStatus().RetainedBytes, 3*maxKeptBytes)
	endDeferral()
	s.waitUntil("the other files are deleted", func() bool { return m.node.deferral.GetStatus().RetainedBytes < maxKeptBytes })

	m.fs.SetFaultHook(nil)
	s.waitUntil("all blocks are ordinary", s.hasFinishedDeferredFlush)
	require.Zero(t, m.node.process.Counters.DamagedRangeCount)
}
