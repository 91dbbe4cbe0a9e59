package admission

import (
	"slices"
	"time"

	"pacelog/internal/load"
	"pacelog/internal/node/health"
)

// MaxPressureSpread is the difference between the backlogs of equally fast nodes.
const MaxPressureSpread = 0.2

// processorPeriod is the time over which the use of the processors is averaged.
const processorPeriod = 400 * time.Millisecond

// A backlog in manyGroupCount groups is no flood of a few. Each tick keeps breadthDecay of an earlier breadth, because the
// queue of a sufficient window is often empty.
const (
	manyGroupCount = 24
	breadthDecay   = 0.95
)

// followerDelayDecay is the part of an earlier follower delay that each tick keeps, because a tick may find no pending commit.
const followerDelayDecay = 0.95

// fairRateDivisor is the highest usual replica count. With evenly spread leaders, a node leads at least that part of what it stores.
const fairRateDivisor = 5

// UpdateLimits follows each update of the node's Load.
func (c *Controller) UpdateLimits() {
	c.window.budget = c.Load.Budget
	c.window.baseBytes = min(baseWindowBytes, c.Limits.UncommittedBytes/8)
	c.updateUsage()
	c.window.device, c.window.roundTrip, c.window.walQueueBytes = c.Load.Device, c.Load.RoundTrip, c.WAL.GetQueuedBytes()
	c.window.fairRate = c.WAL.GetRate() / fairRateDivisor
	c.window.drain.recordLoopDelay(c.Load.LoopDelay)
	c.window.allowance = c.window.computeAllowance()
	c.window.pacer.adjustToBacklog(c.GetSharedBacklog())
	c.window.base.startProbeIfDue(c.Now(), c.GetWallTime(), c.Load.QueueDelay > 0, c.window.allowance)
}

func (c *Controller) updateUsage() {
	usedTime, coreCount := c.Loop.GetProcessorUsage()
	c.processorTime.UpdateOverPeriods(c.Now(), int64(usedTime), processorPeriod, processorPeriod)
	groupCount := float64(c.Queue.GetQueuedGroupCount())
	groupShare := groupCount / float64(max(1, c.Health.GetHealth().LeaderCount))
	breadth := max(groupCount/manyGroupCount, groupShare*groupShare, breadthDecay*c.window.usage.backlogBreadth)
	followerDelay := max(c.followerDelay-c.Health.GetHealth().Delay, scaleDuration(c.window.usage.followerDelay, followerDelayDecay))
	c.followerDelay = 0
	c.window.usage = resourceUsage{
		followerDelay:  followerDelay,
		idleCores:      float64(coreCount) - c.processorTime.PerSecond/float64(time.Second),
		inputDelay:     c.Loop.GetInputDelay(),
		walBusyShare:   c.WAL.GetBusyShare(),
		backlogBreadth: min(breadth, 1),
	}
	if !c.WAL.IsRetaining() && c.Load.Backlog <= load.BacklogThreshold {
		c.window.usage.diskHeadroom = 2 - float64(2*c.Health.GetHealth().Delay)/float64(c.Load.Budget.Stall)
	}
}

// GetSharedBacklog returns this node's backlog, or the highest of its peers' up to MaxPressureSpread above the median.
// One slow follower so holds back nothing, while nodes that are equally loaded act on the same figure.
func (c *Controller) GetSharedBacklog() float64 {
	own := c.Load.Backlog
	if c.Disk.IsFull() {
		own = 0 // whatever is admitted commits without this disk
	} else if c.Health.PrefersLedGroups() {
		// Up to FollowerPressure comes from other leaders' entries, which must not throttle the led groups.
		own = max(0, own-health.FollowerPressure)
	}
	backlogs := []float64{own}
	for _, p := range c.Peers.ListSharingPeers() {
		if p.Link.IsAlive && !p.Health.IsFailed {
			backlogs = append(backlogs, p.Health.Pressure)
		}
	}
	slices.Sort(backlogs)
	// Commits follow the faster majority. If this node is at its limit too, it must not outrun a slightly slower peer.
	spread := max(MaxPressureSpread, float64(c.Health.GetHealth().Delay)/float64(c.Load.Budget.Target))
	return max(own, min(backlogs[len(backlogs)-1], backlogs[len(backlogs)/2]+spread))
}

// GetDrainRate returns the bytes per second that have recently committed.
func (c *Controller) GetDrainRate() float64 { return c.window.drain.getRate() }

// GetShare returns the bytes per second that each backlogged group gets.
func (c *Controller) GetShare() int64 {
	if !c.Load.IsSaturated() {
		return unlimitedRate
	}
	return int64(c.window.drain.getRate()) / int64(max(1, c.Queue.GetQueuedGroupCount()))
}
