package appends

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyManyClientsGetLongPauses(t *testing.T) {
	t.Parallel()
	const drainRate, now = 2_000_000, time.Hour
	var schedule retrySchedule
	refuseBatches := func(count int) (delay time.Duration) {
		request := Request{Batch: make([]byte, 500_000), Stream: &Stream{}, Timeout: 2 * time.Second, arrivalTime: now, firstAttemptTime: now - time.Minute}
		for range count {
			delay = schedule.addRetry(&request, now, drainRate)
		}
		return delay
	}
	require.Zero(t, refuseBatches(40))
	require.Equal(t, 3*time.Second, refuseBatches(1))
	for range 150 {
		refuseBatches(1)
	}
	require.Equal(t, maxRetryDelay, refuseBatches(1))
}
