package catchup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/loop/looptest"
	"pacelog/internal/storage/segment"
)

// A returning node selects after each offer and each finished stream, mostly while all streams are in use.
func BenchmarkSelectAmongManySmallGaps(b *testing.B) {
	r := newReceiver(&environment{loop: looptest.NewScheduler().NewLoop()}, nil)
	for range 11_000 {
		waiting := &backfill{gap: segment.Range{End: 1}, hasPlan: true, priority: getPriority(false, 2, 1000, 0, 0)}
		r.backfills = append(r.backfills, waiting)
	}
	r.running = r.backfills[:maxStreamCount/minStreamWeight]
	for b.Loop() {
		require.Nil(b, r.selectWaitingBackfill())
	}
}
