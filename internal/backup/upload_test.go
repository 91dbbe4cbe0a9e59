package backup

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUploadOutlastsSlowOnesThatHoldTheNodesMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Cluster{IsTransient: func(error) bool { return true }, Timeout: 30 * time.Second}
		var admittedCount atomic.Int32
		upload := func() error {
			defer admittedCount.Add(-1)
			if admittedCount.Add(1) > workerCount/2 {
				return newTransientError("the memory is in use")
			}
			time.Sleep(4 * c.Timeout)
			return nil
		}
		require.NoError(t, runWorkers(t.Context(), make([]int, 2*workerCount), func(ctx context.Context, _ int) error {
			return c.retryWithProgress(ctx, new(int64), func() error { return c.runUpload(ctx, upload) })
		}))
	})
}
