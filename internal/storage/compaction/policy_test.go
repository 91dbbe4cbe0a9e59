package compaction

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBoundFollowsTheLiveData(t *testing.T) {
	for name, test := range map[string]struct {
		estimate      Estimate
		isPassDue     bool
		expectedBound int64
	}{
		"little garbage":                {Estimate{TotalBytes: 1600, GarbageBytes: 600, peakLiveBytes: 1000}, false, 1900},
		"garbage sampled late":          {Estimate{TotalBytes: 1850, GarbageBytes: 850, peakLiveBytes: 1000}, true, 1900},
		"mass deletion":                 {Estimate{TotalBytes: 1000, GarbageBytes: 900, peakLiveBytes: 1000}, true, 1140},
		"restart after a mass deletion": {Estimate{TotalBytes: 1000, GarbageBytes: 900, peakLiveBytes: 100}, true, 1000},
	} {
		require.Equal(t, test.isPassDue, test.estimate.IsPassDue(), name)
		require.InDelta(t, test.expectedBound, test.estimate.GetDueBytes()+test.estimate.GetHeadroomBytes(), 1, name)
	}
}
