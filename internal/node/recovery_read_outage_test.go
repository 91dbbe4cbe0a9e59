package node

import (
	"path"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/recovery"
	"pacelog/internal/storage/vfs/memfs"
)

func TestCopiesReportAReadOutageAsUnavailable(t *testing.T) {
	t.Parallel()
	s, _ := newNodeWithQuarantine(t)
	s.failOperation(memfs.Read, "/")
	var copies *GroupCopies
	s.awaitCall(func(done func(error)) {
		s.GetGroupCopies(dataGroup, func(answer *GroupCopies) { copies = answer; done(nil) })
	})
	require.NotEmpty(t, copies.ReadError)
	require.Equal(t, recovery.ScopeNode, copies.ReadErrorScope)
}

func TestExportFailsDuringAReadOutage(t *testing.T) {
	t.Parallel()
	s, _ := newNodeWithQuarantine(t)
	s.recoverFromQuarantine(ids.MetadataGroup)
	s.failOperation(memfs.Read, "/")
	s.awaitCall(func(done func(error)) {
		request := RecoveryRequest{Group: dataGroup, StartsEmpty: true, Exporters: []recovery.Exporter{{Node: s.GetID()}}}
		s.RecoverGroup(request, func(err error) {
			require.ErrorContains(t, err, "could not export")
			done(nil)
		})
	})
}

// Each run of failed reads starts at each read of the file in turn.
func TestReadErrorsInARecoveryForgetNoNamedProducer(t *testing.T) {
	t.Parallel()
	buildRetry := func() *AppendRequest { return buildNamedRequest(1, "named") }
	for _, errorCount := range []int{1, 1000} {
		for skipCount := range 2 {
			c := newScenario(t).connectProducer()
			require.NoError(t, c.sendRequest(c.leader, buildRetry()))
			source := c.third
			source.loop.Post(func() { source.node.flusher.SyncEverything(source.node.groups.FindGroup(ids.MetadataGroup)) })
			c.moveToSegments(source)
			walDirectory := path.Join(source.node.directory.GetCurrentDirectory(), datadir.WALDirectoryName)
			c.cutPower(c.members...)
			c.leader.fs, c.second.fs = memfs.New(2), memfs.New(2)
			removeFiles(t, source.fs, walDirectory)
			require.NoError(t, source.fs.SyncDirectory(walDirectory))
			c.start(c.members...)
			c.recoverGroup(source, RecoveryRequest{Group: ids.MetadataGroup, FromQuarantine: true})
			c.runFor(2 * time.Second)
			report := getCopyReport(source.node, c.awaitCall)
			request := RecoveryRequest{Group: testGroup, FromQuarantine: true, NamedSnapshotEnds: map[uint64]int64{report.StoreID: report.NamedSnapshotEnd}}

			readCount := 0
			source.fs.SetFaultHook(func(operation memfs.Operation, name string) error {
				if operation == memfs.Read && path.Base(name) == "named-producers" {
					if readCount++; readCount > skipCount && readCount <= skipCount+errorCount {
						return syscall.EIO
					}
				}
				return nil
			})
			err := c.awaitError(t, func(done func(error)) { source.node.RecoverGroup(request, done) })
			require.Greater(t, readCount, skipCount)
			if source.fs.SetFaultHook(nil); err != nil {
				c.recoverGroup(source, request)
			}
			c.runFor(2 * time.Second)
			c.requireConvergence("named")
			require.NoError(t, c.checkRetryWritesNothing(buildRetry), "errorCount %d, skipCount %d", errorCount, skipCount)
		}
	}
}

func TestUnreadableQuarantineOutlastsAllRetries(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	for _, unreadableName := range []string{datadir.WALDirectoryName, datadir.StoresName} {
		t.Run(unreadableName, func(t *testing.T) {
			s := newScenario(t)
			s.cutPower(s.third)
			s.appendKeys("stored")
			s.moveToSegments(s.second)
			s.appendKeys("recent")
			directory, unreadablePath := s.second.getDisplacedPath(), path.Join(s.second.node.directory.GetCurrentDirectory(), unreadableName)
			s.cutPower(s.leader)
			s.leader.fs = memfs.New(2)
			s.quarantine(s.second)
			s.runFor(time.Second)
			s.cutPower(s.second)
			s.start(s.third)
			s.runFor(time.Second)
			s.recoverGroups(s.third, ids.MetadataGroup, testGroup)
			s.second.fs.SetFaultHook(func(operation memfs.Operation, name string) error {
				if operation == memfs.Read && strings.HasPrefix(name, unreadablePath) {
					return syscall.EIO
				}
				return nil
			})
			s.start(s.leader, s.second)
			s.runFor(13 * time.Minute)
			s.second.fs.SetFaultHook(nil)
			s.runFor(time.Minute)
			s.waitForEmptyQuarantine(s.second)
			require.Equal(t, []string{"stored", "recent"}, readDisplacedKeys(t, s.second, directory))
		})
	}
}
