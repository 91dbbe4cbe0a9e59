package compactor

import (
	"time"

	"pacelog/internal/node/group"
)

const lagRefreshInterval = 100 * time.Millisecond

// refreshProtectedBytes measures what min.compaction.lag.ms keeps from being compacted.
func (c *Runner) refreshProtectedBytes(g *group.Group) {
	state, minLag := getState(g), g.Config.MinCompactionLagMillis
	if minLag == 0 {
		state.protectedBytes, state.maxProtectedBytes = 0, 0
	} else if state.maxProtectedBytes == 0 || c.IsDue(lagRefreshInterval, uint64(g.ID)) {
		since := c.Peers.GetTimeBounds().Earliest.UnixMilli() - minLag
		state.protectedBytes, state.maxProtectedBytes = c.Stores.GetStore(g).EstimateBytesSince(since)
	}
}

// GetRetainBytes returns the size of the newest part of the log, which a pass leaves whole.
func (c *Runner) GetRetainBytes(g *group.Group) int64 {
	return max(g.Config.CompactionRetainBytes, getState(g).protectedBytes)
}

// getMaxRetainBytes is GetRetainBytes for the bounds on the log, which must not count what no pass may compact.
func getMaxRetainBytes(g *group.Group) int64 {
	return max(g.Config.CompactionRetainBytes, getState(g).maxProtectedBytes)
}
