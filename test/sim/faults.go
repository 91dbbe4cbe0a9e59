package sim

import (
	"cmp"
	"slices"
	"strings"
	"syscall"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/storage/vfs/memfs"
	"pacelog/internal/transport"
)

const (
	maxClockRate      = 1.25
	diskCapacityBytes = 1 << 40
	slowDiskFault     = "slow disk"
	// faultRecoveryTime covers a restart, its verification and a group's timeout.
	faultRecoveryTime = 15 * time.Second
)

// faultState is the faults in effect.
type faultState struct {
	// undos end the temporary faults. Each may be called more than once.
	undos []func()
	// isEnabled is false during setup, and while the peers witness a disk that is about to be rolled back.
	isEnabled       bool
	preferredTarget *server
	// soleTarget, if set, takes every fault, and keeps it until endFaults.
	soleTarget         *server
	hasCutMetadataLink bool
	// effectEnd is when the faults so far, other than slow disks, no longer explain an election.
	effectEnd time.Duration
	dataLossState
}

// listServerFaults returns the faults that can be confined to one server, and that last until they are undone.
func listServerFaults() []action {
	return []action{
		{slowDiskFault, (*cluster).slowDisk},
		{"message delay", (*cluster).delayMessages},
		{"partition", (*cluster).partitionNetwork},
		{"one-way partition", (*cluster).partitionOneWay},
		{"partial partition", (*cluster).partitionPartially},
		{"blocked lane", (*cluster).blockLane},
		{"large packets dropped", (*cluster).dropLargePackets},
		{"slow uplink", (*cluster).slowUplink},
		{"pause", (*cluster).pauseProcess},
		{"graceful stop", (*cluster).stopGracefully},
		{"kill", func(c *cluster) { c.crashServers((*server).kill, c.drawFaultTarget()) }},
		{"power loss", func(c *cluster) { c.crashServers((*server).cutPower, c.drawFaultTarget()) }},
		{"I/O errors", (*cluster).injectIOErrors},
		{"full disk", (*cluster).fillDisk},
		{"hung disk", (*cluster).hangDisk},
	}
}

func listFaults() []action {
	return append(listServerFaults(), []action{
		{"message loss", func(c *cluster) { c.raiseRate(&c.network.lossRate) }},
		{"message duplication", func(c *cluster) { c.raiseRate(&c.network.duplicateRate) }},
		{"message reordering", func(c *cluster) { c.raiseRate(&c.network.reorderRate) }},
		{"cut link to the metadata leader", (*cluster).cutMetadataLink},
		{"connection reset", (*cluster).resetConnections},
		{"rolling outage", (*cluster).startRollingOutage},
		{"disks full in turn", (*cluster).fillDisksInTurn},
		{"starved loop", (*cluster).starveLoop},
		{"clock skew", (*cluster).skewClock},
		{"power loss on several nodes", func(c *cluster) { c.crashServers((*server).cutPower, c.drawServers()...) }},
		{"power loss on all nodes", func(c *cluster) { c.crashServers((*server).cutPower, c.servers...) }},
		{"interrupted storage call", (*cluster).interruptStorageCall},
		{"one wrong read", (*cluster).falsifyOneRead},
		{"passing fault of store files", (*cluster).injectPassingFileFault},
	}...)
}

func listDataLossFaults() []action {
	return []action{
		{"damaged file", (*cluster).damageFile},
		{"damaged WAL", (*cluster).damageWALAndRestart},
		{"wiped disk", (*cluster).wipeDisk},
		{"unmounted volume", (*cluster).unmountVolume},
		{"rolled-back disk", (*cluster).rollBackDisk},
		{"overwritten files", (*cluster).overwriteFiles},
		{"restored copy", (*cluster).restoreCopy},
		{"restored recent copy", (*cluster).restoreRecentCopy},
		{"moved disk", (*cluster).moveDisk},
		{"twin", (*cluster).startRandomTwin},
	}
}

func (c *cluster) canInjectFault() bool { return c.faults.isEnabled && !c.isLoadStopped }

func (c *cluster) injectFault() {
	if c.canInjectFault() {
		if c.runAction("fault: ", c.profile.faults) != slowDiskFault {
			c.recordFault(c.profile.maxFaultDuration)
		}
	}
}

func (c *cluster) recordFault(duration time.Duration) {
	c.faults.effectEnd = max(c.faults.effectEnd, c.getTime()+duration+faultRecoveryTime)
}

// hasRecentFault is also true outside the random faults of a run, where the caller injects its own.
func (c *cluster) hasRecentFault() bool {
	return !c.canInjectFault() || c.getTime() < c.faults.effectEnd
}

// noteTransition sometimes aims a fault at a server that has just been elected or changed a membership.
func (c *cluster) noteTransition(id ids.Node) {
	if c.drawChance(c.profile.transitionFaultRate) {
		c.scheduler.After(c.drawDuration(10*time.Microsecond, 200*time.Millisecond), func() {
			c.faults.preferredTarget = c.getServer(id)
			c.injectFault()
			c.faults.preferredTarget = nil
		})
	}
}

// scheduleUndo ends a fault after a random time, or when all faults end.
func (c *cluster) scheduleUndo(undo func()) {
	isUndone, index := false, len(c.faults.undos)
	undoOnce := func() {
		if !isUndone {
			isUndone = true
			c.logEvent("undo %d runs", index)
			undo()
		}
	}
	c.logEvent("undo %d is scheduled", index)
	c.faults.undos = append(c.faults.undos, undoOnce)
	if c.faults.soleTarget == nil {
		c.scheduler.After(c.drawDuration(c.profile.maxFaultDuration/30, c.profile.maxFaultDuration), undoOnce)
	}
}

func (c *cluster) endFaults() {
	for _, undo := range c.faults.undos {
		undo()
	}
}

// drawFaultTarget prefers leaders.
func (c *cluster) drawFaultTarget() *server {
	target := drawElement(c.random, c.getActiveServers()...)
	if _, leader := c.drawLeader(); leader != nil && c.drawChance(0.5) {
		target = leader.server
	}
	if c.faults.preferredTarget != nil && c.drawChance(0.7) {
		target = c.faults.preferredTarget
	}
	target = cmp.Or(c.faults.soleTarget, target)
	c.logEvent("the target is node %d", target.config.ID)
	return target
}

// drawServers returns a fault target and up to half of the other servers.
func (c *cluster) drawServers() []*server {
	servers := []*server{c.drawFaultTarget()}
	for range c.random.IntN(len(c.servers)/2 + 1) {
		if s := drawElement(c.random, c.servers...); !slices.Contains(servers, s) && c.faults.soleTarget == nil {
			c.logEvent("another target is node %d", s.config.ID)
			servers = append(servers, s)
		}
	}
	return servers
}

func (c *cluster) raiseRate(rate *float64) {
	*rate = drawElement(c.random, 0.01, 0.1, 0.4)
	c.scheduleUndo(func() { *rate = 0 })
}

func (c *cluster) delayMessages() {
	s := c.drawFaultTarget()
	s.extraNetworkDelay = c.drawDuration(5*time.Millisecond, time.Second)
	c.scheduleUndo(func() { s.extraNetworkDelay = 0 })
}

func (c *cluster) resetConnections() {
	if p := c.drawFaultTarget().process; p != nil {
		for _, peer := range c.drawServers() {
			p.endpoint.resetConnection(peer.config.ID)
		}
	}
}

func (c *cluster) partitionNetwork() { c.scheduleUndo(c.isolateServers(c.drawServers()...)) }

func (c *cluster) partitionOneWay() {
	outgoing, incoming := c.listRoutesAcross(c.drawServers()...)
	c.scheduleUndo(c.blockRoutes(drawElement(c.random, outgoing, incoming)))
}

func (c *cluster) partitionPartially() {
	var routes []route
	outgoing, incoming := c.listRoutesAcross(c.drawServers()...)
	for i := range outgoing {
		if c.drawChance(0.5) {
			routes = append(routes, outgoing[i], incoming[i])
		}
	}
	c.logEvent("blocked routes: %v", routes)
	c.scheduleUndo(c.blockRoutes(routes))
}

// blockLane mostly stops backfill, so that gaps last.
func (c *cluster) blockLane() {
	blocked, target := drawElement(c.random, transport.Bulk, transport.Bulk, transport.Live, transport.Control), c.drawFaultTarget().config.ID
	c.logEvent("lane %d is blocked", blocked)
	c.network.shouldDrop = func(path route, lane transport.Lane) bool {
		return lane == blocked && (lane == transport.Bulk && c.faults.soleTarget == nil || path.to == target)
	}
	c.scheduleUndo(func() { c.network.shouldDrop = nil })
}

// startRollingOutage takes one server after the other down while backfill is blocked, so that all replicas
// get gaps, in different ranges.
func (c *cluster) startRollingOutage() {
	const outageDuration = 1200 * time.Millisecond
	var stopNext func(remaining []int)
	stopNext = func(remaining []int) {
		if c.network.shouldDrop = nil; len(remaining) == 0 || !c.canInjectFault() {
			return
		}
		c.network.shouldDrop = isBulkFrame
		s := c.servers[remaining[0]]
		s.cutPower()
		restart := s.keepDown()
		c.scheduler.After(outageDuration, restart)
		c.scheduler.After(outageDuration+c.drawInterval(outageDuration/2), func() { stopNext(remaining[1:]) })
	}
	if c.network.shouldDrop == nil {
		stopNext(c.random.Perm(len(c.servers)))
	}
}

func isBulkFrame(_ route, lane transport.Lane) bool { return lane == transport.Bulk }

func (c *cluster) pauseProcess() {
	if p := c.drawFaultTarget().process; p != nil {
		p.loop.Pause()
		c.scheduleUndo(p.loop.Resume)
	}
}

// starveLoop makes batches of tasks large, which exposes state that is updated only at the end of a batch.
func (c *cluster) starveLoop() {
	s := c.drawFaultTarget()
	s.extraBatchDelay = c.drawDuration(5*time.Millisecond, 300*time.Millisecond)
	c.scheduleUndo(func() { s.extraBatchDelay = 0 })
}

// skewClock is never undone: nothing may depend on synchronized clocks.
func (c *cluster) skewClock() {
	s := c.drawFaultTarget()
	s.clockRate = drawElement(c.random, 1/maxClockRate, 0.99, 1.01, maxClockRate)
	s.wallOffset = drawElement[time.Duration](c.random, -1, 1) * c.drawDuration(time.Millisecond, 10*time.Hour)
	c.recordClockSkew(s)
	if p := s.process; p != nil {
		p.loop.SetClockRate(s.clockRate)
		p.loop.SetWallOffset(s.wallOffset)
	}
}

// keepDown prevents starts until the returned function is called.
func (s *server) keepDown() (restart func()) {
	s.downCount++
	return func() {
		s.downCount--
		s.start()
	}
}

func (c *cluster) crashServers(crash func(*server), servers ...*server) {
	for _, s := range servers {
		crash(s)
		c.scheduleUndo(s.keepDown())
	}
}

func (c *cluster) stopGracefully() {
	if p := c.drawFaultTarget().process; p != nil && !p.isResigning {
		p.isResigning = true
		done := p.trackOperation("resignation")
		p.node.Resign(2*time.Second, func(err error) {
			done(err)
			p.stop()
		})
		c.scheduleUndo(p.keepDown())
	}
}

func (c *cluster) interruptStorageCall() {
	s := c.drawFaultTarget()
	s.disk.FailPowerAt(1 + c.random.IntN(drawElement(c.random, 5, 30, 100)))
	c.scheduleUndo(func() { s.disk.FailPowerAt(0) })
}

func (c *cluster) injectIOErrors() {
	s, rate := c.drawFaultTarget(), drawElement(c.random, 0.02, 0.2, 1)
	failing := drawElement(c.random, "", "", memfs.Write, memfs.Sync, memfs.Read, memfs.Open, memfs.SyncDirectory, memfs.Rename, memfs.Remove)
	pathPart := drawElement(c.random, "", "/groups", "/wal")
	c.logEvent("operations %q on paths with %q fail at rate %v", failing, pathPart, rate)
	s.disk.SetFaultHook(func(operation memfs.Operation, path string) error {
		if (failing == "" || operation == failing) && strings.Contains(path, pathPart) && c.drawChance(rate) {
			return syscall.EIO
		}
		return nil
	})
	s.diskFaultCount++
	c.scheduleUndo(func() {
		s.diskFaultCount--
		s.disk.SetFaultHook(nil)
	})
}

func (c *cluster) slowDisk() {
	s := c.drawFaultTarget()
	s.extraDiskDelay = c.drawDuration(10*time.Millisecond, 400*time.Millisecond)
	c.scheduleUndo(func() { s.extraDiskDelay = 0 })
}

func (c *cluster) hangDisk() { c.scheduleUndo(c.drawFaultTarget().suspendDisk()) }

// suspendDisk holds all work off the loop until the returned function is called.
func (s *server) suspendDisk() (resume func()) {
	s.isDiskHung = true
	return func() {
		work := s.hungWork
		s.isDiskHung, s.hungWork = false, nil
		for _, start := range work {
			start()
		}
	}
}

// getIncarnation returns the incarnation of the running process as of its last report, or 0.
func (s *server) getIncarnation() ids.Incarnation {
	if s.process == nil || s.process.report == nil {
		return 0
	}
	return s.process.report.Incarnation
}
