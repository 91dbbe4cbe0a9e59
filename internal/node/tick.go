package node

import "time"

const (
	tickInterval = 25 * time.Millisecond
	// A node without writes, elections or backfill for idleDelay wakes only for its heartbeats, and visits
	// its groups every idleVisitInterval.
	idleDelay         = 2 * time.Second
	idleVisitInterval = 300 * time.Millisecond
	// pauseThreshold is the lateness of a tick from which the process counts as having been paused.
	pauseThreshold = 150 * time.Millisecond
)

// ticker drives everything periodic from one timer.
type ticker struct {
	tickDeadline time.Duration
	timerID      uint64 // a timer with another ID has been replaced
	// tickCount counts tickIntervals. visitedCount is its value at the last visit of the groups.
	tickCount    uint64
	visitedCount uint64
	lastActivity time.Duration
	isIdle       bool
}

// noteActivity ends idleness.
func (n *Node) noteActivity() {
	if n.lastActivity = n.now(); n.isIdle {
		n.isIdle = false
		n.scheduleTick(tickInterval)
	}
}

func (n *Node) scheduleTick(delay time.Duration) {
	n.timerID++
	n.tickDeadline = n.now() + delay
	timerID := n.timerID
	n.loop.After(delay, func() {
		if timerID == n.timerID {
			n.tickCount += uint64(delay / tickInterval)
			n.tick()
		}
	})
}

// isDue reports whether a task with this period has come up since the last visit. phase staggers tasks.
func (n *Node) isDue(period time.Duration, phase uint64) bool {
	return (n.tickCount+phase)%uint64(period/tickInterval) < n.tickCount-n.visitedCount
}

func (n *Node) tick() {
	if n.isStopped {
		return
	}
	lateness := max(0, n.now()-n.tickDeadline)
	if n.leading.health.IsFailed || n.backfill.IsReceiving() || n.backfill.IsSending() {
		n.lastActivity = n.now()
	}
	if n.isIdle = n.now()-n.lastActivity > idleDelay; n.isIdle {
		n.scheduleTick(closeHeartbeatInterval)
	} else {
		n.scheduleTick(tickInterval)
	}
	n.leading.monitor.ObserveLoopDelay(lateness)
	n.batching.tick()
	n.tickPeers(lateness)
	n.tickAbsence(lateness)
	n.tickReads()
	if n.isIdle && time.Duration(n.tickCount-n.visitedCount)*tickInterval < idleVisitInterval {
		return
	}
	if n.isDue(250*time.Millisecond, 0) {
		n.findClosePeers()
	}
	n.tickWAL()
	n.tickMarker()
	n.tickVoteFloors()
	n.tickDivergence()
	n.startSyncs() // slots of failed or closed replicas
	n.tickGroups()
	n.tickDirectory()
	n.indirect.tick(n)
	n.appendMonitor.sampleStalls(n.now(), n.groupList)
	if n.isDue(lostVoterCheckInterval, 0) {
		n.checkLostVoters()
	}
	n.tickLeadership()
	n.tickControlPlane()
	n.tickMaintenance()
	n.tickProducers()
	n.getClusterTime() // publishes it
	n.tickBackfill()
	n.tickLog()
	n.visitedCount = n.tickCount
}
