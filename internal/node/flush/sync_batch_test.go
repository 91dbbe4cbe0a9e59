package flush

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/replica"
)

func TestBatchIntervalFollowsTheSyncTimeAndTheWAL(t *testing.T) {
	const targetBytes = 48e6
	require.Equal(t, 3*time.Millisecond, getBatchInterval(20*time.Microsecond, targetBytes, 1e6))
	require.Equal(t, maxBatchInterval, getBatchInterval(10*time.Millisecond, targetBytes, 0))
	require.Equal(t, 40*time.Millisecond, getBatchInterval(10*time.Millisecond, targetBytes, 100e6))
}

func TestSnapshotIsNeededOnlyForBatchesThatItLacks(t *testing.T) {
	saved := replica.SnapshotVersion{Generation: 1, NamedEnd: 5, RemovedEnd: 10}
	f := groupState{snapshotVersion: saved, snapshotEnd: 100}
	require.Equal(t, saved, f.getNeededSnapshot(replica.SnapshotVersion{Generation: 1, NamedEnd: 5, RemovedEnd: 100}))
	for _, current := range []replica.SnapshotVersion{
		{Generation: 1, NamedEnd: 5, RemovedEnd: 101}, {Generation: 1, NamedEnd: 6, RemovedEnd: 10}, {Generation: 2, NamedEnd: 5, RemovedEnd: 10},
	} {
		require.NotEqual(t, saved, f.getNeededSnapshot(current))
	}
}
