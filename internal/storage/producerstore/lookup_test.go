package producerstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRetryReusesItsLookup(t *testing.T) {
	r, m := newTestReplicas(t, 1, 1)[0], newModel(10)
	m.evictRandomKeys(m.keyCount, r)
	r.waitUntilSettled()
	_, err := r.findValue(newKey(0))
	require.NoError(t, err)
	for range 5 {
		r.scheduler.RunFor(30 * time.Second) // a Kafka client's default request timeout
		_, err = r.FindRecord(newKey(0))
		require.NoError(t, err)
	}
	r.scheduler.RunFor(2 * time.Minute)
	require.Empty(t, r.lookups)
}

func TestLookupsFitTheReadWindow(t *testing.T) {
	for windowBytes, expectedCount := range map[int64]int{64 << 10: 8, 1 << 20: 32, 64 << 20: 64} {
		r, m := newTestReplicas(t, 1, 1)[0], newModel(200)
		r.nodeBudget.ReadWindowBytes = windowBytes
		m.evictRandomKeys(m.keyCount, r)
		r.waitUntilSettled()
		for index := range m.keyCount {
			_, err := r.FindRecord(newKey(index))
			require.ErrorIs(t, err, ErrLoading)
		}
		require.Equal(t, expectedCount, r.nodeBudget.lookupCount)
	}
}
