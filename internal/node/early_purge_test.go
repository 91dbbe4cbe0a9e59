package node

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/storage/vfs/memfs"
)

// addDeletedTopic creates a topic with valueCount values of 4 kB in synced segments, and deletes it.
func (s *scenario) addDeletedTopic(name string, valueCount int) {
	id := s.createTopicWithConfig(name, 1, nil)[0]
	for index := range valueCount {
		s.appendRandomValue(id, "", fmt.Sprint(name, index))
	}
	s.runFor(time.Minute)
	s.awaitCall(func(done func(error)) {
		s.leader.node.Execute(controller.Command{DeleteTopic: &controller.DeleteTopic{Name: name, IsUndoable: true}}, time.Minute, done)
	})
}

func (s *scenario) listDeletedTopicNames() (names []string) {
	for _, topic := range s.leader.node.GetCatalog().ListDeletedTopics() {
		names = append(names, topic.GetPublicName())
	}
	return names
}

func TestWriteErrorsOnADiskWithFreeSpacePurgeNoTopic(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.addDeletedTopic("orders", 1)
	s.third.fs.SetCapacity(1 << 30)
	s.third.failWrites("")
	s.appendKeys("a")
	s.runFor(20 * time.Second)
	require.True(t, s.third.node.disk.IsFull())
	require.Equal(t, []string{"orders"}, s.listDeletedTopicNames())
}

func TestLowDisksPurgeOnlyAsManyTopicsAsNeeded(t *testing.T) {
	t.Parallel()
	for _, isDeletionSlow := range []bool{false, true} {
		s := newScenario(t)
		s.addDeletedTopic("scratch", 100)
		s.addDeletedTopic("orders", 1)
		// The delay of the WAL's sync keeps a removed replica's files.
		isDelayed := false
		s.third.fs.SetFaultHook(func(operation memfs.Operation, _ string) error {
			if isDelayed && operation == memfs.Write {
				return syscall.EIO
			}
			return nil
		})
		for _, m := range s.members {
			m.fs.SetCapacity(1 << 30)
			freeBytes, totalBytes, err := m.fs.GetSpace("/")
			require.NoError(t, err)
			m.fs.SetCapacity((totalBytes - freeBytes) * 110 / 100)
		}
		isDelayed = isDeletionSlow
		s.runFor(10 * time.Second)
		isDelayed = false
		s.runFor(20 * time.Second)
		require.Equal(t, []string{"orders"}, s.listDeletedTopicNames(), "isDeletionSlow %t", isDeletionSlow)
	}
}
