package backup

import (
	"context"
	"fmt"
	"net"
	"os"
	"sync/atomic"
	"syscall"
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

func TestDialErrorIsNotRepeatedExclusively(t *testing.T) {
	for cause, expectedCount := range map[error]int{
		os.NewSyscallError("connect", syscall.EHOSTUNREACH): 1,
		&net.DNSError{Err: "server failure"}:                1,
		os.NewSyscallError("write", syscall.ECONNRESET):     2, // a refusal before the end of the body
	} {
		c, attemptCount := &Cluster{IsTransient: func(error) bool { return true }}, 0
		require.ErrorIs(t, c.runUpload(t.Context(), func() error {
			attemptCount++
			return fmt.Errorf("upload: %w", cause)
		}), cause)
		require.Equal(t, expectedCount, attemptCount, cause.Error())
	}
}
