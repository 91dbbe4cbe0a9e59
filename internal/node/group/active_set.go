package group

import (
	"math"
	"time"

	"pacelog/internal/node/process"
	"pacelog/internal/node/walwriter"
)

// A replica is active or idle. Periodic work visits only the active ones, and takes the others' part of each total from
// IdleTotals. Every event that changes a replica calls Activate, and package activity decides when it is idle again.

const (
	// SweepInterval is the longest time for which a leader stays idle. It is active in each tick in which
	// IsDue(SweepInterval, ID) holds, so work with a multiple of that period needs no deadline.
	SweepInterval  = 10 * time.Second
	sweepTickCount = uint64(SweepInterval / process.TickInterval)
	// followerSweepFactor lengthens it for the other replicas.
	followerSweepFactor = 3
	// minActiveTickCount lets each process.Scan, and all work with a period up to 100 ms, visit an activated replica.
	minActiveTickCount = process.MaxScanTickCount
)

// IdleTotals are sums over idle replicas.
type IdleTotals struct {
	LeaderCount        int
	LeaderByteRate     int64
	UnsyncedBytes      int64
	SyncQueuedBytes    int64 // the part of UnsyncedBytes whose replicas wait for a sync
	RebaseBytes        int64
	ProducerBytes      int
	ProducerTableBytes int
}

// Add adds other, multiplied by sign.
func (t *IdleTotals) Add(other IdleTotals, sign int) {
	t.LeaderCount += sign * other.LeaderCount
	t.LeaderByteRate += int64(sign) * other.LeaderByteRate
	t.UnsyncedBytes += int64(sign) * other.UnsyncedBytes
	t.SyncQueuedBytes += int64(sign) * other.SyncQueuedBytes
	t.RebaseBytes += int64(sign) * other.RebaseBytes
	t.ProducerBytes += sign * other.ProducerBytes
	t.ProducerTableBytes += sign * other.ProducerTableBytes
}

// activity is a replica's state in the active set.
type activity struct {
	isIdle     bool
	isQueued   bool // in activeSet.queue
	isUrgent   bool // in activeSet.urgentQueue
	hasRate    bool // in activeSet.ratedGroups
	timerIndex int  // in shardActivity.timers, while it is idle
	// changeTick is the tick count at the last Activate, and activationTick also at the last expiry of its timer.
	changeTick, activationTick uint64
	totals                     IdleTotals // its part, while it is idle
}

// idleTimer says when an idle replica becomes active by itself. A pass over 20,000 of them reads no replica and takes
// some 40 µs, which costs less than keeping them in order by three criteria.
type idleTimer struct {
	deadline     time.Duration
	tickDeadline time.Duration // of consensus, which needs no other periodic work
	sweepTick    uint64
	pin          walwriter.Pin
	isSyncQueued bool // so an old pin is no reason to activate the replica
	group        *Group
}

// shardActivity belongs to a Shard, because its thread activates replicas.
type shardActivity struct {
	groups    []*Group // the active ones
	timers    []idleTimer
	totals    IdleTotals
	isChanged bool // groups, since activeSet.groups was built
}

// activeSet belongs to the loop.
type activeSet struct {
	groups      []*Group // of all shards
	queue       []*Group // see QueueActivation
	urgentQueue []*Group
	ratedGroups []*Group // see SampleRates
	sampleTime  time.Duration
	oldestPin   walwriter.Pin // see GetOldestIdlePin
	leaderIndex int           // in Table.ListGroups, for SampleIdleLeaders
}

// IsIdle reports whether periodic work skips the replica.
func (g *Group) IsIdle() bool { return g.activity.isIdle }

// Activate follows any change that can give periodic work something to do. The replica's shard may call it.
func (g *Group) Activate() {
	g.activity.changeTick = g.table.GetTickCount()
	g.activity.activationTick = g.activity.changeTick
	if g.activity.isIdle {
		g.leaveIdleState()
	}
}

// GetChangeTick returns the tick count at the last Activate.
func (g *Group) GetChangeTick() uint64 { return g.activity.changeTick }

func (g *Group) leaveIdleState() {
	s := &g.getShard().activity
	last := len(s.timers) - 1
	s.timers[g.activity.timerIndex] = s.timers[last]
	s.timers[last].group.activity.timerIndex = g.activity.timerIndex
	s.timers[last], s.timers = idleTimer{}, s.timers[:last]
	s.totals.Add(g.activity.totals, -1)
	s.groups, s.isChanged, g.activity.isIdle = append(s.groups, g), true, false
	if !g.activity.hasRate {
		g.ByteRate.LastTime, g.RecordRate.LastTime = g.table.active.sampleTime, g.table.active.sampleTime
	}
}

// ListActiveGroups returns the active replicas in a deterministic order. The caller does not modify the slice.
func (t *Table) ListActiveGroups() []*Group {
	isChanged, count := false, 0
	for _, s := range t.shards {
		isChanged, count = isChanged || s.activity.isChanged, count+len(s.activity.groups)
	}
	if isChanged {
		t.active.groups = make([]*Group, 0, count) // a caller may be iterating over the previous slice
		for _, s := range t.shards {
			t.active.groups, s.activity.isChanged = append(t.active.groups, s.ListActiveGroups()...), false
		}
	}
	return t.active.groups
}

// GetIdleTotals returns the sums over all idle replicas.
func (t *Table) GetIdleTotals() (totals IdleTotals) {
	for _, s := range t.shards {
		totals.Add(s.activity.totals, 1)
	}
	return totals
}

// GetCountedTotals returns an idle replica's part of GetIdleTotals.
func (g *Group) GetCountedTotals() IdleTotals { return g.activity.totals }

// CountQueuedSync follows the queueing of a sync, which leaves an idle replica idle.
func (g *Group) CountQueuedSync() {
	if s, totals := &g.getShard().activity, &g.activity.totals; g.activity.isIdle {
		s.totals.SyncQueuedBytes += totals.UnsyncedBytes - totals.SyncQueuedBytes
		totals.SyncQueuedBytes = totals.UnsyncedBytes
		s.timers[g.activity.timerIndex].isSyncQueued = true
	}
}

// ExpireTimers activates the replicas whose deadline or sweep has come, and up to maxPinCount of those that keep more of the WAL
// than its target.
func (t *Table) ExpireTimers(maxPinCount int) {
	now, tickCount, minPosition := t.Now(), t.GetTickCount(), max(t.WAL.GetPosition()-t.WAL.GetTargetBytes(), t.WAL.GetErasurePosition())
	t.active.oldestPin = walwriter.Pin{Sequence: math.MaxUint64}
	for _, s := range t.shards {
		for index := len(s.activity.timers) - 1; index >= 0; index-- {
			timer := &s.activity.timers[index]
			isPinOld := timer.pin.Position < minPosition && !timer.isSyncQueued && maxPinCount > 0
			if isPinOld {
				maxPinCount--
			}
			if g := timer.group; isPinOld || now > timer.deadline || tickCount >= timer.sweepTick {
				g.activity.activationTick = t.GetVisitedTickCount()
				g.leaveIdleState()
			} else if (now <= timer.tickDeadline || timer.tickReplica()) && timer.pin.Sequence < t.active.oldestPin.Sequence {
				t.active.oldestPin = timer.pin
			}
		}
	}
}

// tickReplica reports whether the replica is still idle. Otherwise another timer has taken the place of t.
func (t *idleTimer) tickReplica() bool {
	g := t.group
	if g.Tick(math.MaxInt); g.GetTickDeadline() <= g.Now() {
		g.Activate()
	}
	if g.activity.isIdle {
		t.tickDeadline = g.GetTickDeadline()
	}
	return g.activity.isIdle
}

// GetOldestIdlePin covers the replicas that were idle after the last ExpireTimers. Its Sequence is the maximum without any.
func (t *Table) GetOldestIdlePin() walwriter.Pin { return t.active.oldestPin }

// DeactivateGroups offers the quiescent replicas that have not changed for some ticks to getDeadline. Each becomes idle until the time
// that it returns, unless that has passed.
func (t *Table) DeactivateGroups(getDeadline func(*Group) (time.Duration, IdleTotals)) {
	now, tickCount := t.Now(), t.GetDueTickCount() // a replica that was activated since has missed steps of this visit
	for _, shard := range t.shards {
		s, keptCount := &shard.activity, 0
		for _, g := range shard.ListActiveGroups() {
			var deadline, tickDeadline time.Duration
			if g.activity.activationTick+minActiveTickCount <= tickCount && !g.isDirty {
				tickDeadline = g.GetTickDeadline()
			}
			if tickDeadline > now {
				deadline, g.activity.totals = getDeadline(g)
			}
			if deadline <= now {
				s.groups[keptCount] = g
				keptCount++
				continue
			}
			period := sweepTickCount
			if g.LedTerm == 0 {
				period *= followerSweepFactor
			}
			sweepTick := tickCount + period - (tickCount+uint64(g.ID))%period
			g.activity.isIdle, g.activity.timerIndex = true, len(s.timers)
			s.timers, s.isChanged = append(s.timers, idleTimer{deadline, tickDeadline, sweepTick, g.Pin, g.activity.totals.SyncQueuedBytes > 0, g}), true
			s.totals.Add(g.activity.totals, 1)
			if !g.activity.hasRate && !g.hasZeroRate() {
				g.activity.hasRate, t.active.ratedGroups = true, append(t.active.ratedGroups, g)
			}
		}
		clear(s.groups[keptCount:])
		s.groups = s.groups[:keptCount]
	}
}

// SampleIdleLeaders appends up to maxCount idle replicas that lead to groups. Successive calls take turns among them.
func (t *Table) SampleIdleLeaders(groups []*Group, maxCount int) []*Group {
	all := t.ListGroups()
	count := min(maxCount, t.GetIdleTotals().LeaderCount)
	for visitCount := 0; visitCount < len(all) && count > 0; visitCount++ {
		t.active.leaderIndex = (t.active.leaderIndex + 1) % len(all)
		if g := all[t.active.leaderIndex]; g.LedTerm != 0 && g.activity.isIdle {
			groups, count = append(groups, g), count-1
		}
	}
	return groups
}

// GetPollInterval returns how often an idle replica checks a condition that takes periodMillis to come true.
func GetPollInterval(periodMillis int64) time.Duration {
	const pollsPerPeriod = 64
	return time.Duration(min(periodMillis/pollsPerPeriod, SweepInterval.Milliseconds())) * time.Millisecond
}
