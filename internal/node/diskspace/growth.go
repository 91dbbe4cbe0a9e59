package diskspace

import (
	"time"

	"pacelog/internal/load"
)

const (
	growthSampleInterval = 10 * time.Second
	// trendSampleCount samples, an hour, span many cycles of appends and compaction.
	trendSampleCount = 360
	urgentFillTime   = time.Hour
)

// diskGrowth estimates how fast the used space grows.
type diskGrowth struct {
	recent, trend load.RateMeter
}

func (d *diskGrowth) observeUsage(now time.Duration, usedBytes int64) {
	if d.recent.LastTime != 0 && now-d.recent.LastTime < growthSampleInterval {
		return
	}
	d.trend.UpdateMean(now, usedBytes, trendSampleCount)
	d.recent.Update(now, usedBytes)
}

// getRate returns the recent rate only if that fills the disk soon: between two compactions, every disk grows.
func (d *diskGrowth) getRate(freeBytes int64) float64 {
	if d.recent.PerSecond*urgentFillTime.Seconds() > float64(freeBytes) {
		return d.recent.PerSecond
	}
	return min(d.trend.PerSecond, max(d.recent.PerSecond, 0))
}
