package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOneWrongClockNeverMakesRecordsLookOld(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	for _, wrong := range []time.Time{now.AddDate(1, 0, 0), now.AddDate(-1, 0, 0)} {
		require.Equal(t, TimeBounds{now, now}, findMedians([]time.Time{wrong, now, now}))
		ofTwo := findMedians([]time.Time{wrong, now})
		require.False(t, ofTwo.Earliest.After(now), "judges age")
		require.False(t, ofTwo.Latest.Before(now), "dates entries")
	}
}
