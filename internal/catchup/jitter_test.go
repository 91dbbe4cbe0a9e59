package catchup

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestJitterDoesNotHoldTheWindowAtItsMinimum(t *testing.T) {
	const targetDelay, linkBytesPerSecond = 4 * time.Millisecond, 100 << 20
	random := rand.New(rand.NewPCG(1, 2))
	w := window{bytes: initialWindowBytes, maxBytes: 32 << 20, usedBytes: 1}
	var estimator delayEstimator
	var totalBytes float64
	const tickCount = 2000
	for range tickCount {
		queue := time.Duration(max(0, w.bytes-1<<20) / linkBytesPerSecond * float64(time.Second))
		jitter := time.Duration(random.ExpFloat64() * float64(7*time.Millisecond))
		w.wasFull = true
		estimator.updateJitter(queue+jitter, 0, w.isSmall())
		w.adjustSize(estimator.getOwnDelay(queue+jitter, targetDelay), targetDelay)
		totalBytes += w.bytes
	}
	require.InDelta(t, 1<<20, totalBytes/tickCount, 512<<10, "the path holds 1 MiB, and each further MiB is a queue of 10 ms")
}
