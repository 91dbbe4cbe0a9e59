package flush

import "pacelog/internal/node/group"

// syncedCache adds up, in each tick, the synced batches that are still in memory. cacheRetention bounds only their age,
// so their size would follow the rate of appends.
type syncedCache struct {
	groups     []cachedGroup
	totalBytes int64
}

type cachedGroup struct {
	group       *group.Group
	cachedBytes int64
}

func (c *syncedCache) addGroup(g *group.Group, cachedBytes int64) {
	if cachedBytes > 0 {
		c.groups, c.totalBytes = append(c.groups, cachedGroup{g, cachedBytes}), c.totalBytes+cachedBytes
	}
}

// trimGroups drops the same fraction of each group's batches, oldest first, until about maxBytes remain. It resets c.
func (c *syncedCache) trimGroups(maxBytes int64) {
	if c.totalBytes > maxBytes {
		excessFraction := float64(c.totalBytes-maxBytes) / float64(c.totalBytes)
		for _, cached := range c.groups {
			cached.group.TrimRecentBytes(int(float64(cached.cachedBytes) * excessFraction))
		}
	}
	clear(c.groups)
	*c = syncedCache{groups: c.groups[:0]}
}
