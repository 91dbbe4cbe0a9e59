package sim

import (
	"slices"
	"strings"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/storage/vfs/memfs"
)

// dataLossState keeps data loss within the promises: one server at a time loses data, and the next only
// once every group has replaced the lost replicas.
type dataLossState struct {
	victim *server
	// isRollbackPending lasts from a disk's snapshot until it is restored.
	isRollbackPending bool
	needsAllWitnesses bool // the pending rollback may not be recognized as a copy
	// twin is a second server with the victim's ID. The nodes in twinPeers reach it instead of the victim.
	twin      *server
	twinPeers []ids.Node
}

// chooseVictim returns the server that may lose data now.
func (c *cluster) chooseVictim() *server {
	if f := &c.faults; f.victim == nil || !f.isRollbackPending && f.twin == nil && c.isLossRepaired() {
		f.victim = c.drawFaultTarget()
	}
	c.logEvent("the victim is node %d", c.faults.victim.config.ID)
	return c.faults.victim
}

// isLossRepaired reports that no group counts on a damaged or earlier incarnation of the victim.
func (c *cluster) isLossRepaired() bool {
	s := c.faults.victim
	id, incarnation := s.config.ID, s.getIncarnation()
	if registered := c.catalog.Nodes[id]; !s.isRetired && (s.damage.isLatent() || s.isUnconfirmedCopy || registered == nil || registered.Incarnation != incarnation) {
		return false
	}
	for _, group := range c.catalog.GetGroupIDs() {
		membership := c.getModel(group).membership
		if membership == nil || slices.ContainsFunc(membership.Members, func(m raft.Member) bool { return m.Node == id && m.Incarnation != incarnation }) {
			return false
		}
	}
	return true
}

// damageFile flips a bit of a file, or truncates or removes it.
func (c *cluster) damageFile() {
	s := c.chooseVictim()
	files := s.disk.ListFiles()
	if c.drawChance(0.7) {
		files = slices.DeleteFunc(files, func(file memfs.FileInfo) bool { return !strings.Contains(file.Path, "/groups/") })
	}
	files = s.preferReferencedFiles(files)
	if files = slices.DeleteFunc(files, func(file memfs.FileInfo) bool { return file.Size == 0 }); len(files) == 0 {
		return
	}
	file := drawElement(c.random, files...)
	bitOffset := c.random.Int64N(8 * file.Size)
	s.recordFileDamage(file.Path)
	switch c.random.IntN(6) {
	case 0:
		c.logEvent("%s is removed: error %v", file.Path, s.disk.Remove(file.Path))
	case 1:
		c.logEvent("%s is truncated to %d bytes: error %v", file.Path, bitOffset/8, s.disk.TruncateFile(file.Path, bitOffset/8))
	default:
		c.logEvent("bit %d of %s flips: error %v", bitOffset, file.Path, s.disk.FlipBit(file.Path, bitOffset))
	}
}

// damageWALAndRestart quarantines intact segments, which the new replicas then reuse.
func (c *cluster) damageWALAndRestart() {
	s := c.chooseVictim()
	c.crashServers((*server).cutPower, s)
	s.damageWAL()
}

// damageWAL requires that the server is down.
func (s *server) damageWAL() {
	for _, file := range s.disk.ListFiles() {
		if strings.Contains(file.Path, "/wal/") && file.Size > 0 {
			s.recordFileDamage(file.Path)
			s.cluster.logEvent("bit 0 of %s flips: error %v", file.Path, s.disk.FlipBit(file.Path, 0))
		}
	}
}

func (c *cluster) wipeDisk() {
	s := c.chooseVictim()
	c.crashServers((*server).cutPower, s)
	s.replaceDisk(memfs.New(c.random.Uint64()))
}

// unmountVolume runs the victim on an empty mount point for a while, or on its volume and that mount point in turn.
func (c *cluster) unmountVolume() {
	f := &c.faults
	if f.isRollbackPending || f.twin != nil {
		return
	}
	s, absentDisk := c.chooseVictim(), memfs.New(c.random.Uint64())
	var swapDisks func(remainingCount int)
	swapDisks = func(remainingCount int) {
		if f.isRollbackPending = false; c.isLoadStopped {
			return
		}
		c.logEvent("node %d: volume and mount point swapped", s.config.ID)
		c.crashServers((*server).cutPower, s)
		presentDisk := s.disk
		// The end of a disk fault applies to the disk that the server has then.
		presentDisk.SetFaultHook(nil)
		presentDisk.FailPowerAt(0)
		presentDisk.SetCapacity(diskCapacityBytes)
		s.replaceDisk(absentDisk)
		absentDisk = presentDisk
		s.recordDiskLoss() // a recovery or a deletion may have retired it
		if f.isRollbackPending = remainingCount > 0; f.isRollbackPending {
			c.scheduler.After(c.drawDuration(time.Second, 8*time.Second), func() { swapDisks(remainingCount - 1) })
		}
	}
	swapDisks(drawElement(c.random, 1, 1, 3))
}

func (s *server) replaceDisk(disk *memfs.FS) {
	s.recordDiskLoss()
	s.disk = disk
	s.disk.AddMountPoints(s.config.OtherDataDirectories)
}

// awaitRepair ends all excuses for lost data. The first convergence reads every segment, and the restart
// reads the WAL and the segments' headers.
func (c *cluster) awaitRepair() {
	s := c.faults.victim
	if s == nil {
		return
	}
	if c.awaitConvergence(); s.damage.isLatent() {
		s.cutPower()
		s.start()
		c.awaitConvergence()
	}
	for _, s := range c.getActiveServers() {
		s.markRepaired()
	}
	c.faults.dataLossState = dataLossState{}
	c.counts["data loss repaired"]++
}
