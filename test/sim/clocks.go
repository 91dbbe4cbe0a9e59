package sim

import (
	"math"
	"slices"
	"time"

	"pacelog/internal/loop/looptest"
)

// clockHistory bounds how far a node's estimate of the cluster's time can be from the true time.
type clockHistory struct {
	skewedServers []*server
	firstSkewTime time.Duration
	maxRateError  float64
	// maxFrameAge is the longest time from sending a control frame, which carries a clock, to handling it.
	maxFrameAge time.Duration
}

func (c *cluster) recordClockSkew(s *server) {
	h := &c.clocks
	if len(h.skewedServers) == 0 {
		h.firstSkewTime = c.getTime()
	}
	if !slices.Contains(h.skewedServers, s) {
		h.skewedServers = append(h.skewedServers, s)
	}
	h.maxRateError = max(h.maxRateError, math.Abs(s.clockRate-1))
}

// getClockError returns the error with which a node continues its peers' clocks. The promise covers one wrong
// clock, and none in a group that commits without a peer; otherwise isBounded is false.
func (c *cluster) getClockError() (clockError time.Duration, isBounded bool) {
	h := &c.clocks
	drift := time.Duration(h.maxRateError * float64(c.getTime()-h.firstSkewTime))
	// A heartbeat and an entry each truncate the time to milliseconds.
	return drift + 2*time.Millisecond, len(h.skewedServers) == 0 || len(h.skewedServers) == 1 && !c.profile.allowsSmallGroups
}

// convertWallTime returns the virtual time at which a correct clock shows unixMillis.
func convertWallTime(unixMillis int64) time.Duration {
	return time.UnixMilli(unixMillis).Sub(looptest.WallOrigin)
}
