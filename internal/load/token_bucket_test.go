package load

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTokenBucketBoundsCreditAndDebt(t *testing.T) {
	const rate, capacity = 100, 50
	var bucket TokenBucket
	bucket.RefillTokens(time.Minute, rate, capacity)
	require.Equal(t, time.Second, bucket.GetDelay(capacity+rate, rate))
	bucket.SpendTokens(capacity + 4*rate)
	require.Equal(t, time.Minute+4*time.Second, bucket.GetReadyTime(rate))
	bucket.LimitDebt(2 * rate)
	bucket.RefillTokens(time.Minute+time.Second, rate, capacity)
	require.Equal(t, time.Second, bucket.GetDelay(0, rate))
}
