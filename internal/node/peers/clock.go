package peers

import (
	"slices"
	"sync/atomic"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

// clusterClockLifetime is how long the peers' median is reused in a small cluster.
const clusterClockLifetime = 100 * time.Millisecond

// lastReportLifetime is how long the clock of a peer that is down can break a tie. It covers a restart.
const lastReportLifetime = 10 * time.Minute

// peerClock is a wall time, and this node's monotonic time when it was current.
type peerClock struct {
	wallTime time.Time
	asOf     time.Duration
}

func (c peerClock) getTimeAt(now time.Duration) time.Time { return c.wallTime.Add(now - c.asOf) }

func (p *Peer) HasClock() bool { return !p.clock.wallTime.IsZero() }

// TimeBounds is the lower and the upper median of several nodes' clocks. Entries are dated by the latest
// and judged old by the earliest, so a minority of wrong clocks, or one of two, deletes nothing early.
type TimeBounds struct{ Earliest, Latest time.Time }

type clusterClock struct {
	earliest, latest peerClock
	upperMedian      peerClock                    // latest without the report of a peer that is down
	published        atomic.Pointer[[2]peerClock] // earliest and upperMedian, for other goroutines
	hasPeerClock     atomic.Bool                  // set once published includes a peer's clock
}

func findMedians(clocks []time.Time) TimeBounds {
	slices.SortFunc(clocks, time.Time.Compare)
	return TimeBounds{clocks[(len(clocks)-1)/2], clocks[len(clocks)/2]}
}

// computeBounds returns the time by this node and its live peers. With none alive, it continues the clocks that its
// peers last reported.
func (t *Table) computeBounds() (bounds TimeBounds, upperMedian time.Time) {
	ownTime := t.GetWallTime()
	clocks := []time.Time{ownTime}
	var lastReport peerClock // of a peer that is down
	hasLivePeer := t.HasLivePeer()
	for _, p := range t.peerList {
		if p.HasClock() && (p.Link.IsAlive || !hasLivePeer) {
			clocks = append(clocks, p.clock.getTimeAt(t.Now()))
		} else if p.clock.asOf > lastReport.asOf {
			lastReport = p.clock
		}
	}
	bounds = findMedians(clocks)
	upperMedian = bounds.Latest
	if len(clocks) == 2 && lastReport.asOf != 0 && t.Now()-lastReport.asOf < lastReportLifetime {
		// The report may be wrong too, so it only keeps a fast peer from setting this node's timestamps.
		tieBreakTime := findMedians(append(clocks, lastReport.getTimeAt(t.Now()))).Latest
		bounds.Latest = findMedians([]time.Time{ownTime, tieBreakTime}).Latest
	}
	return bounds, upperMedian
}

// GetTimeBounds returns the cached result of computeBounds.
func (t *Table) GetTimeBounds() TimeBounds {
	t.RefreshClusterTime()
	return TimeBounds{t.clusterClock.earliest.getTimeAt(t.Now()), t.clusterClock.latest.getTimeAt(t.Now())}
}

// GetAppendTime returns the time from which a new batch's age counts. Unlike TimeBounds.Latest, no report of a peer
// that is down lowers it: a time in the future can be capped later, but one in the past deletes records.
func (t *Table) GetAppendTime() time.Time {
	t.RefreshClusterTime()
	return t.clusterClock.upperMedian.getTimeAt(t.Now())
}

// RefreshClusterTime computes and publishes the medians, unless the cached ones are within clusterClockLifetime.
func (t *Table) RefreshClusterTime() {
	c, now := &t.clusterClock, t.Now()
	if c.earliest.asOf == 0 || now-c.earliest.asOf > clusterClockLifetime*t.getSizeFactor() {
		medians, upperMedian := t.computeBounds()
		c.upperMedian = peerClock{upperMedian, now}
		c.earliest, c.latest = peerClock{medians.Earliest, now}, peerClock{medians.Latest, now}
		c.published.Store(&[2]peerClock{c.earliest, c.upperMedian})
		if !c.hasPeerClock.Load() && slices.ContainsFunc(t.peerList, (*Peer).HasClock) {
			c.hasPeerClock.Store(true)
		}
	}
}

// IsClockConfirmed reports that the medians include a peer's clock, or that the cluster has no other node. Until then
// nothing may be deleted by age. Any goroutine may call it.
func (t *Table) IsClockConfirmed() bool {
	if t.clusterClock.hasPeerClock.Load() {
		return true
	}
	catalog := t.Metadata.GetCatalog()
	return !slices.ContainsFunc(catalog.GetNodeIDs(), func(id ids.Node) bool {
		return id != t.Config.ID && catalog.Nodes[id].State != controller.NodeDecommissioned
	})
}

// GetClusterTime returns the lower median of the nodes' clocks, as of the last tick. Without IsClockConfirmed it
// returns the zero time, by which nothing is old.
func (t *Table) GetClusterTime() time.Time {
	if !t.IsClockConfirmed() {
		return time.Time{}
	}
	return t.GetPublishedTimeBounds().Earliest
}

// GetPublishedTimeBounds is GetTimeBounds for any goroutine, by the clocks of the last tick. Latest is as
// GetAppendTime, because ages count from it.
func (t *Table) GetPublishedTimeBounds() TimeBounds {
	if clocks := t.clusterClock.published.Load(); clocks != nil {
		now := t.Loop.Now()
		return TimeBounds{clocks[0].getTimeAt(now), clocks[1].getTimeAt(now)}
	}
	wallTime := t.Loop.GetWallTime()
	return TimeBounds{wallTime, wallTime}
}
