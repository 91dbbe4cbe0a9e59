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
	t.Parallel()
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

func TestBlocksThatAreWrittenBelowTheLogStartAreDeleted(t *testing.T) {
	t.Parallel()
	for name, isDeferred := range map[string]bool{"blocks": false, "references": true} {
		t.Run(name, func(t *testing.T) {
			s := newSoleNode(t)
			endDeferral := func() {}
			if isDeferred {
				endDeferral = forceDeferral(s.Node)
			}
			s.scheduler.RunFor(time.Second)
			s.appendValues(generateRandomValue("first"), generateRandomValue("second"))
			g := s.groups.FindGroup(dataGroup)
			// Only the encoding is slow, so the deletion runs before the write.
			s.process.Loop.Post(func() {
				s.processLoop.GetDoneDelay = func() time.Duration {
					s.processLoop.GetDoneDelay = nil
					return 10 * time.Second
				}
				s.flusher.FlushEverything(g)
			})
			s.scheduler.RunFor(time.Millisecond)
			s.awaitCall(func(done func(error)) { s.DeleteRecords(dataGroup, 2, 0, done) })
			endDeferral()
			if isDeferred { // the written range then ends above the log start
				s.scheduler.RunUntil(func() bool { return !s.wal.IsRetaining() }, time.Minute)
				s.appendValues("third")
				s.syncSegments()
			}
			require.Empty(t, g.GetCoverage().Written)
			require.True(t, s.scheduler.RunUntil(func() bool { return len(g.GetCoverage().Written) > 0 }, time.Minute))
			require.Equal(t, isDeferred, g.GetCoverage().References.RawBytes > 0)
			s.scheduler.RunFor(10 * time.Second)
			require.Zero(t, g.GetCoverage().References.RawBytes)
			require.Zero(t, g.GetStoredEnd(0))
		})
	}
}
