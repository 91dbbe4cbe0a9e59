package memory

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// shortTimeoutClient gives up between two samples.
type shortTimeoutClient struct{ Client }

func (shortTimeoutClient) PrepareToWait() (context.Context, func()) {
	return context.WithTimeout(context.Background(), time.Millisecond)
}

func TestShortageIsReportedWhileRequestsStallOrFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 1 << 20
		budget, reports := NewBudget(Limits{SmallPoolBytes: size, LargePoolBytes: size}), make(chan error, 10)
		go budget.WatchShortage(t.Context(), func(err error) { reports <- err })
		holder, waiting, refused := budget.NewReservation(nil), budget.NewReservation(nil), budget.NewReservation(shortTimeoutClient{})
		require.NoError(t, holder.Resize(size))
		require.ErrorIs(t, refused.Resize(size), ErrExhausted)
		require.EqualError(t, <-reports, "0 requests have waited more than 1s, and 1 were refused or disconnected")
		go func() { assert.NoError(t, waiting.Resize(size)) }()
		require.EqualError(t, <-reports, "1 requests have waited more than 1s, and 0 were refused or disconnected")
		holder.Release()
		time.Sleep(5 * time.Second)
		require.Empty(t, reports)
	})
}
