package node

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/node/stores"
	"pacelog/internal/storage/vfs/memfs"
)

func TestDeletionPausesAfterEachSegment(t *testing.T) {
	s := newSoleNode(t)
	value := make([]byte, 512<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	for range 3*stores.DeletedFileBytes/len(value) + 4 {
		s.appendValues(string(value))
		s.scheduler.RunFor(100 * time.Millisecond)
	}
	s.syncSegments()
	var removalTimes []time.Duration
	s.files.SetFaultHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.Remove && strings.HasSuffix(path, ".seg") {
			removalTimes = append(removalTimes, s.scheduler.Now())
		}
		return nil
	})
	s.awaitCall(func(done func(error)) {
		s.Execute(controller.Command{AlterTopic: &controller.AlterTopic{Name: "events", SetConfig: map[string]string{"retention.ms": "1"}}}, time.Minute, done)
	})
	require.True(t, s.scheduler.RunUntil(func() bool { return len(removalTimes) >= 3 }, 10*time.Minute))
	for index := range 2 {
		require.InEpsilon(t, 0.25, (removalTimes[index+1] - removalTimes[index]).Seconds(), 0.2, "16 MiB at 64 MiB/s")
	}
}
