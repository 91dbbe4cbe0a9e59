package peers

import (
	"slices"
	"sync/atomic"
	"time"
)

// clusterClockLifetime is how long the peers' median is reused in a small cluster.
const clusterClockLifetime = 100 * time.Millisecond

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
	published        atomic.Pointer[peerClock] // earliest, for other goroutines
}

func findMedians(clocks []time.Time) TimeBounds {
	slices.SortFunc(clocks, time.Time.Compare)
	return TimeBounds{clocks[(len(clocks)-1)/2], clocks[len(clocks)/2]}
}

// GetTimeBounds returns the time by this node and its live peers. With none alive, it continues the clocks
// that its peers last reported.
func (t *Table) GetTimeBounds() TimeBounds {
	t.RefreshClusterTime()
	return TimeBounds{t.clusterClock.earliest.getTimeAt(t.Now()), t.clusterClock.latest.getTimeAt(t.Now())}
}

// RefreshClusterTime computes and publishes the medians, unless the cached ones are within clusterClockLifetime.
func (t *Table) RefreshClusterTime() {
	c, now := &t.clusterClock, t.Now()
	if c.earliest.asOf == 0 || now-c.earliest.asOf > clusterClockLifetime*t.getSizeFactor() {
		clocks := []time.Time{t.GetWallTime()}
		hasLivePeer := t.HasLivePeer()
		for _, p := range t.peerList {
			if p.Link.IsAlive || (!hasLivePeer && p.HasClock()) {
				clocks = append(clocks, p.clock.getTimeAt(now))
			}
		}
		medians := findMedians(clocks)
		c.earliest, c.latest = peerClock{medians.Earliest, now}, peerClock{medians.Latest, now}
		c.published.Store(new(c.earliest))
	}
}

// GetClusterTime returns the lower median of the nodes' clocks, as of the last tick.
func (t *Table) GetClusterTime() time.Time {
	if clock := t.clusterClock.published.Load(); clock != nil {
		return clock.getTimeAt(t.Loop.Now())
	}
	return t.Loop.GetWallTime()
}
