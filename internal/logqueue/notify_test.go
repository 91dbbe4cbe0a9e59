package logqueue

import (
	"io"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestNotificationFollowsTheQueuedLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, destination := io.Pipe()
		writer, notified := New(destination, func(int64) {}), make(chan struct{}, 2)
		for range 2 {
			_, _ = writer.Write([]byte("a"))
			writer.NotifyAfterQueuedLines(func() { notified <- struct{}{} })
		}
		for readCount := range 2 {
			synctest.Wait()
			require.Len(t, notified, readCount)
			_, err := reader.Read(make([]byte, 1))
			require.NoError(t, err)
		}
		synctest.Wait()
		require.Len(t, notified, 2)
	})
}
