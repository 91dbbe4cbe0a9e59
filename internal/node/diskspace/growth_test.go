package diskspace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDiskGrowthIgnoresCompactionCycles(t *testing.T) {
	const freeBytes, appendRate = 250e9, 15e6
	var steady, growing diskGrowth
	for seconds := int64(1); seconds < 7200; seconds++ {
		now := time.Duration(seconds) * time.Second
		steady.observeUsage(now, seconds%120*appendRate)
		growing.observeUsage(now, seconds*appendRate)
		if seconds > 1200 {
			require.Less(t, steady.getRate(freeBytes), freeBytes/(24*3600), "at %v", now)
			require.InEpsilon(t, appendRate, growing.getRate(freeBytes), 0.01)
		}
	}
	require.Greater(t, steady.getRate(10e9), appendRate/2, "the recent rate counts once it fills the disk within an hour")
}
