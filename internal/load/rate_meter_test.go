package load

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRateMeterWeightsItsSamples(t *testing.T) {
	var meter RateMeter
	for index, value := range []int64{1000, 1100, 1400} {
		meter.UpdateMean(time.Duration(index+1)*time.Second, value, 10)
	}
	require.InDelta(t, 200, meter.PerSecond, 0.001)
	meter.UpdateOverPeriods(4*time.Second, 2200, time.Second, 4*time.Second)
	require.InDelta(t, 800, meter.PerSecond, 0.001)
	meter.UpdateOverPeriods(5*time.Second, 2200, time.Second, 4*time.Second)
	require.InDelta(t, 600, meter.PerSecond, 0.001)
}
