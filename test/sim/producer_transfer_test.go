package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/producerstore"
)

func TestProducerFilesCountAgainstTheCatchUpCap(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		receiver := s.followers[0]
		s.evictNewProducers()
		s.releaseWAL()
		s.removeProducerFiles(receiver)
		s.scheduler.RunFor(10 * time.Second)
		require.NotEmpty(t, receiver.listProducerFiles())
		require.EqualValues(t, producerstore.MaxChunkBytes, receiver.process.report.CatchUp.PeakInflightBytes)
		require.Positive(t, s.leader.process.report.CatchUp.SentBytes+s.followers[1].process.report.CatchUp.SentBytes,
			"no source counts the file")
	})
}
