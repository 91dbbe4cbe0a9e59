package sim

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/storage/vfs/memfs"
)

// Neither follower can write its producer file, so only the bases in their WALs hold the evicted producer.
func TestUnwrittenEvictionOutlastsItsWALRecords(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		for _, failing := range s.followers {
			failing.disk.SetFaultHook(func(_ memfs.Operation, path string) error {
				if strings.HasSuffix(path, ".run.partial") {
					return syscall.EIO
				}
				return nil
			})
		}
		s.execute(controller.Command{AlterSettings: &controller.AlterSettings{Set: map[string]string{"producer.expiry": "1s"}}})
		evicted := s.addProducer(kafkaProducer, dataGroup)
		s.awaitAcknowledgement(evicted.produce(s.drawRecords()))
		store := s.followers[0].getReplica(dataGroup).GetProducerStore()
		s.waitUntil("the eviction", time.Minute, func() bool { return store.GetStatus().UnwrittenCount > 0 })
		s.appendRandomValues(2000)
		require.Positive(t, store.GetStatus().UnwrittenCount)
		s.checkDurableCopies()
		for _, repaired := range s.followers {
			repaired.disk.SetFaultHook(nil)
		}
		s.requireDeduplication([]*producer{evicted})
	})
}
