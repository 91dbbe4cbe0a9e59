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
		"little garbage":           {Estimate{TotalBytes: 1450, GarbageBytes: 450, peakLiveBytes: 1000}, false, 1600},
		"garbage sampled late":     {Estimate{TotalBytes: 1550, GarbageBytes: 550, peakLiveBytes: 1000}, true, 1600},
		"garbage in the allowance": {Estimate{TotalBytes: 1700, GarbageBytes: 700, peakLiveBytes: 1000}, true, 1600},
		"peak with an error":       {Estimate{TotalBytes: 1700, GarbageBytes: 700, peakLiveBytes: 1060}, true, 1600},
		"mass deletion":            {Estimate{TotalBytes: 1000, GarbageBytes: 900, peakLiveBytes: 1000}, true, 1066},
	} {
		require.Equal(t, test.isPassDue, test.estimate.IsPassDue(), name)
		require.InDelta(t, test.expectedBound, test.estimate.GetDueBytes()+test.estimate.GetHeadroomBytes(), 1, name)
	}
}
