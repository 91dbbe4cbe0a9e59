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
	"pacelog/internal/node/stores"
	"pacelog/internal/storage/vfs/memfs"
)

// failOperation makes operation fail with EIO on every path that starts with prefix.
func (s *soleNode) failOperation(operation memfs.Operation, prefix string) {
	s.files.SetFaultHook(func(current memfs.Operation, name string) error {
		if current == operation && strings.HasPrefix(name, prefix) {
			return syscall.EIO
		}
		return nil
	})
}

// newNodeWithQuarantine returns a node whose two records are only in the WAL under directory.
func newNodeWithQuarantine(t *testing.T) (s *soleNode, directory string) {
	s = newSoleNode(t)
	directory = s.directory.GetIncarnationDirectory(s.directory.GetIdentity().Incarnation)
	s.appendValues("first", "second", "third")
	s.scheduler.RunFor(time.Second)
	s.restartWithDamagedWAL("third")
	return s, directory
}

func TestQuarantineThatCannotBeListedIsNotDeleted(t *testing.T) {
	t.Parallel()
	s, directory := newNodeWithQuarantine(t)
	const forgottenGroup = 99
	store := path.Join(directory, datadir.StoresName, datadir.FormatStoreName(forgottenGroup, 1))
	require.NoError(t, s.files.MakeDirectory(store))
	s.recoverFromQuarantine(ids.MetadataGroup, dataGroup)
	s.failOperation(memfs.List, path.Join(directory, datadir.StoresName))
	s.scheduler.RunFor(4 * recovery.QuarantineInterval)
	s.files.SetFaultHook(nil)
	s.scheduler.RunFor(2 * stores.DeletionRetryDelay)
	_, err := s.files.List(store)
	require.NoError(t, err)
}

func TestRecoveryReportsAndRefusesACopyThatAnIOErrorShortened(t *testing.T) {
	t.Parallel()
	s, directory := newNodeWithQuarantine(t)
	getCopies := func() (copies *GroupCopies) {
		s.awaitCall(func(done func(error)) {
			s.GetGroupCopies(dataGroup, func(answer *GroupCopies) { copies = answer; done(nil) })
		})
		return copies
	}
	planned := getCopies()
	require.Empty(t, planned.ReadError)
	request := RecoveryRequest{Group: dataGroup, FromQuarantine: true, MinOffsetCount: planned.Quarantined[0].CountHeldOffsets()}
	require.EqualValues(t, 2, request.MinOffsetCount)

	s.failOperation(memfs.Read, path.Join(directory, datadir.WALDirectoryName))
	require.Contains(t, getCopies().ReadError, syscall.EIO.Error())
	s.awaitCall(func(done func(error)) {
		s.RecoverGroup(request, func(err error) {
			require.ErrorIs(t, err, syscall.EIO)
			done(nil)
		})
	})

	s.files.SetFaultHook(nil)
	s.recoverFromQuarantine(ids.MetadataGroup)
	s.awaitCall(func(done func(error)) { s.RecoverGroup(request, done) })
	s.scheduler.RunFor(2 * time.Second)
	require.Equal(t, []string{"first", "second"}, s.readValues())
}
