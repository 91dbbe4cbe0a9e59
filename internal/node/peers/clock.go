package peers

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"
)

// clusterClockLifetime is how long the peers' median is reused in a small cluster.
const clusterClockLifetime = 100 * time.Millisecond

// minClockCount is the fewest clocks whose median one wrong clock cannot move.
const minClockCount = 3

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
	published        atomic.Pointer[[2]peerClock] // earliest and latest, for other goroutines
}

func findMedians(clocks []time.Time) TimeBounds {
	slices.SortFunc(clocks, time.Time.Compare)
	return TimeBounds{clocks[(len(clocks)-1)/2], clocks[len(clocks)/2]}
}

// listClocks returns the time by this node and its live peers. While those are too few to outvote a wrong clock, it
// continues the clocks that the other peers last reported, newest report first.
func (t *Table) listClocks() []time.Time {
	clocks := []time.Time{t.GetWallTime()}
	var lastReports []peerClock
	for _, p := range t.peerList {
		if p.HasClock() && p.Link.IsAlive {
			clocks = append(clocks, p.clock.getTimeAt(t.Now()))
		} else if p.HasClock() {
			lastReports = append(lastReports, p.clock)
		}
	}
	slices.SortStableFunc(lastReports, func(a, b peerClock) int { return cmp.Compare(b.asOf, a.asOf) })
	for _, report := range lastReports[:min(len(lastReports), max(0, minClockCount-len(clocks)))] {
		clocks = append(clocks, report.getTimeAt(t.Now()))
	}
	return clocks
}

// GetTimeBounds returns the medians of listClocks.
func (t *Table) GetTimeBounds() TimeBounds {
	t.RefreshClusterTime()
	return TimeBounds{t.clusterClock.earliest.getTimeAt(t.Now()), t.clusterClock.latest.getTimeAt(t.Now())}
}

// RefreshClusterTime computes and publishes the medians, unless the cached ones are within clusterClockLifetime.
func (t *Table) RefreshClusterTime() {
	c, now := &t.clusterClock, t.Now()
	if c.earliest.asOf == 0 || now-c.earliest.asOf > clusterClockLifetime*t.getSizeFactor() {
		medians := findMedians(t.listClocks())
		c.earliest, c.latest = peerClock{medians.Earliest, now}, peerClock{medians.Latest, now}
		c.published.Store(&[2]peerClock{c.earliest, c.latest})
	}
}

// GetClusterTime returns the lower median of the nodes' clocks, as of the last tick.
func (t *Table) GetClusterTime() time.Time { return t.GetPublishedTimeBounds().Earliest }

// GetPublishedTimeBounds is GetTimeBounds for any goroutine, by the clocks of the last tick.
func (t *Table) GetPublishedTimeBounds() TimeBounds {
	if clocks := t.clusterClock.published.Load(); clocks != nil {
		now := t.Loop.Now()
		return TimeBounds{clocks[0].getTimeAt(now), clocks[1].getTimeAt(now)}
	}
	wallTime := t.Loop.GetWallTime()
	return TimeBounds{wallTime, wallTime}
}
