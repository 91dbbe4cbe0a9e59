package compactor

import (
	"time"

	"pacelog/internal/node/group"
	"pacelog/internal/storage/segment"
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

// refreshUnstableBytes measures what open transactions keep from being compacted. Their end releases it all at once, so
// the bounds allow for it until passes have covered it. Otherwise appends would wait for those.
func (c *Runner) refreshUnstableBytes(g *group.Group) {
	state, unstable := getState(g), segment.Range{Start: g.GetState().GetStableEnd(), End: g.GetState().NextOffset}
	if state.unstableBytes = 0; unstable.Start < unstable.End {
		state.unstableBytes = c.Stores.GetStore(g).EstimateRange(unstable).RawBytes
	}
	state.maxUnstableBytes = max(state.unstableBytes, min(state.maxUnstableBytes, g.GetCoverage().UncompactedBytes))
}

// GetRetainBytes returns the size of the newest part of the log, which a pass leaves whole.
func (c *Runner) GetRetainBytes(g *group.Group) int64 {
	return max(g.Config.CompactionRetainBytes, getState(g).protectedBytes, getState(g).unstableBytes)
}

// getMaxRetainBytes is GetRetainBytes for the bounds on the log, which must not count what no pass may compact.
func getMaxRetainBytes(g *group.Group) int64 {
	return max(g.Config.CompactionRetainBytes, getState(g).maxProtectedBytes, getState(g).maxUnstableBytes)
}
