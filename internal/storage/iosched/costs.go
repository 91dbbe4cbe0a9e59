package iosched

import (
	"pacelog/internal/load"
)

// significantFactor is the ratio from which two measurements of a cost differ enough to store the later one.
const significantFactor = 1.5

// Costs is what a scheduler has learned of its device, for the next process.
type Costs struct {
	load.Device
	// ThrottleBytesPerSecond is the limit of a token bucket on writes, or 0 if none is known.
	ThrottleBytesPerSecond float64 `json:"throttle_bytes_per_second"`
}

// DiffersFrom reports a difference that matters to a new process. A throttle does most, because only stalls reveal it.
func (c Costs) DiffersFrom(other Costs) bool {
	differ := func(a, b, factor float64) bool { return max(a, b) > factor*min(a, b) }
	return differ(c.BytesPerSecond, other.BytesPerSecond, significantFactor) ||
		differ(float64(c.SyncTime+c.RequestTime), float64(other.SyncTime+other.RequestTime), significantFactor) ||
		differ(c.ThrottleBytesPerSecond, other.ThrottleBytesPerSecond, 1+throttleHeadroom)
}

// GetCosts returns the current measurements.
func (s *Scheduler) GetCosts() Costs {
	costs := Costs{Device: s.model.device}
	if s.throttle.isConfirmed {
		costs.ThrottleBytesPerSecond = s.throttle.limit
	}
	return costs
}

// RestoreCosts starts from the result of an earlier GetCosts, and reports whether its values were valid. If the device has
// changed, getProvenBytes bounds the queue until the next fit.
func (s *Scheduler) RestoreCosts(costs Costs) bool {
	limit := costs.ThrottleBytesPerSecond
	if costs.BytesPerSecond < minBytesPerSecond || costs.BytesPerSecond > maxBytesPerSecond || limit < 0 || limit > maxBytesPerSecond ||
		min(costs.SyncTime, costs.RequestTime) < 0 || max(costs.SyncTime, costs.RequestTime) > maxSyncTime {
		return false
	}
	s.model.device = costs.Device
	if limit > 0 && !s.throttle.isConfirmed {
		s.throttle.setLimit(s.loop.Now(), 0, limit, true)
		s.throttle.cutCount--
	}
	return true
}
