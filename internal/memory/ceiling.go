package memory

import (
	"context"
	"runtime"
	"runtime/metrics"
	"time"
)

const (
	// ceilingPercent of the runtime's soft limit may be live. The rest holds garbage until a collection ends.
	ceilingPercent = 65
	// smallCeilingPercent leaves so little room for garbage that collections slow the node, and its appends only wait.
	smallCeilingPercent = 80
	// peakHoldTime is how long a peak of live memory applies. It spans the cycle in which the flush releases batches.
	peakHoldTime = 5 * time.Second
)

// ceiling is the bound that a process's budgets have in common.
type ceiling struct {
	budgets       *ClientBudgets
	headroomBytes int // the lowest since peakTime; negative above the ceiling
	peakTime      time.Time
}

// EnforceCeiling shrinks the budgets while the process's live memory is near its soft limit, until ctx is done. That
// memory is measured by each collection, so it includes all that no budget covers: connections, consumer groups,
// caches, codec buffers and the node's own queues.
func (c *ClientBudgets) EnforceCeiling(ctx context.Context) {
	(&ceiling{budgets: c}).handleCollection(ctx)
}

func (c *ceiling) handleCollection(ctx context.Context) {
	if ctx.Err() == nil {
		liveBytes, limitBytes := measureLiveBytes()
		adjustSoftLimit(liveBytes)
		adjustGCPercent()
		c.applyHeadroom(limitBytes/100*ceilingPercent-liveBytes, time.Now())
		// The waiting appends take about twice their reservation. Without a peak's hold, the pool recovers at the next collection.
		c.budgets.Appends.resizeSmallPool((limitBytes/100*smallCeilingPercent-liveBytes)/2, 8)
		runtime.AddCleanup(new(*byte), c.handleCollection, ctx) // runs after the next collection
	}
}

// applyHeadroom leaves the small pools, which serve the usual appends and fetches. Large appends keep more than
// the node may have uncommitted, and have the first claim on the headroom.
func (c *ceiling) applyHeadroom(headroomBytes int, now time.Time) {
	if headroomBytes <= c.headroomBytes || now.Sub(c.peakTime) > peakHoldTime {
		c.headroomBytes, c.peakTime = headroomBytes, now
	}
	c.budgets.Appends.resizeLargePool(c.headroomBytes, 2)
	for _, budget := range []*Budget{c.budgets.Requests, c.budgets.Responses, c.budgets.ForwardedReads, c.budgets.Admin, c.budgets.FetchSessions} {
		budget.resizeLargePool(min(c.headroomBytes, c.headroomBytes/2), 4)
	}
}

// resizeLargePool lets the pool's use change by growthBytes, between its limit and that limit over floorDivisor.
func (b *Budget) resizeLargePool(growthBytes, floorDivisor int) {
	b.resizePool(&b.large, growthBytes, b.maxLargeBytes/floorDivisor, b.maxLargeBytes)
}

func (b *Budget) resizeSmallPool(growthBytes, floorDivisor int) {
	b.resizePool(&b.small, growthBytes, b.maxSmallBytes/floorDivisor, b.maxSmallBytes)
}

func (b *Budget) resizePool(p *pool, growthBytes, minBytes, maxBytes int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	p.capacityBytes = min(max(p.usedBytes+growthBytes, minBytes), maxBytes)
	b.grantWaiters(p)
	b.scheduleRevocation(0)
}

// IsExhausted reports whether the last collection left more than the soft limit. State that lasts, such as a
// connection, cannot wait for memory, and is then refused beyond an allowance.
func IsExhausted() bool {
	liveBytes, limitBytes := measureLiveBytes()
	return liveBytes > limitBytes
}

func measureLiveBytes() (liveBytes, softLimitBytes int) {
	samples := []metrics.Sample{
		{Name: "/gc/gomemlimit:bytes"},
		{Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/heap/stacks:bytes"},
		{Name: "/memory/classes/metadata/other:bytes"},
	}
	metrics.Read(samples)
	for _, sample := range samples[1:] {
		liveBytes += int(sample.Value.Uint64())
	}
	return liveBytes, getBaseLimit(int(samples[0].Value.Uint64()))
}
