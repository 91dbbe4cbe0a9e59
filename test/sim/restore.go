package sim

import (
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/storage/vfs/memfs"
)

// witnessDuration is long enough for a node to write its WAL, and for every peer to learn and save that.
const witnessDuration = 5 * time.Second

// rollBackDisk restores a block-level snapshot, which only a witness can tell from a restart.
func (c *cluster) rollBackDisk() {
	c.scheduleRestore("disk rolled back", (*memfs.FS).Clone, nil, (*server).replaceDisk)
}

// overwriteFiles copies a backup onto the data directory, and leaves newer files in place.
func (c *cluster) overwriteFiles() {
	c.scheduleRestore("files overwritten", (*memfs.FS).Clone, nil, func(s *server, snapshot *memfs.FS) {
		s.recordDiskLoss()
		s.disk.OverwriteFiles(snapshot)
	})
}

// restoreCopy restores a file-level backup. One peer witnesses nothing after it, and returns just as the
// witnesses may fail.
func (c *cluster) restoreCopy() {
	c.scheduleRestore("copy restored", (*memfs.FS).CopyFiles, c.drawFaultTarget(), func(s *server, snapshot *memfs.FS) {
		s.replaceDisk(snapshot)
		c.crashServers((*server).cutPower, c.drawServers()...)
	})
}

// restoreRecentCopy restores a file-level copy of a running server so soon that the later writes may have no
// witness, or only witnesses that lose power with it.
func (c *cluster) restoreRecentCopy() {
	f := &c.faults
	if f.isRollbackPending || f.twin != nil {
		return
	}
	s := c.chooseVictim()
	snapshot := s.takeSnapshot((*memfs.FS).CopyFiles)
	f.isRollbackPending = true
	c.scheduler.After(c.drawDuration(time.Millisecond, 300*time.Millisecond), func() {
		if f.isRollbackPending = false; !c.isLoadStopped {
			c.logEvent("node %d: recent copy restored", s.config.ID)
			c.counts["recent copy restored"]++
			c.crashServers((*server).cutPower, s)
			s.replaceDisk(snapshot)
			c.crashServers((*server).cutPower, drawElement(c.random, nil, c.drawServers(), c.servers)...)
		}
	})
}

func (s *server) takeSnapshot(copyDisk func(*memfs.FS) *memfs.FS) *memfs.FS {
	snapshot := copyDisk(s.disk)
	snapshot.PowerCycle()
	snapshot.SetCapacity(diskCapacityBytes)
	return snapshot
}

// scheduleRestore takes a snapshot of the victim's disk, and restores it once every peer but absent, which may be
// nil, has witnessed later writes.
func (c *cluster) scheduleRestore(countName string, copyDisk func(*memfs.FS) *memfs.FS, absent *server, restore func(*server, *memfs.FS)) {
	f := &c.faults
	if f.isRollbackPending || f.twin != nil {
		return
	}
	s := c.chooseVictim()
	incarnation := s.getIncarnation()
	if incarnation == 0 || absent == s {
		return
	}
	snapshot, restartAbsent := s.takeSnapshot(copyDisk), func() {}
	if f.isRollbackPending, f.needsAllWitnesses = true, absent == nil; absent != nil {
		absent.cutPower()
		restartAbsent = absent.keepDown()
	}
	c.scheduler.After(c.drawInterval(c.profile.faultInterval), func() {
		if !c.isLoadStopped { // otherwise this would end the lasting fault
			f.isEnabled = false
			c.endFaults()
		}
		c.scheduler.After(witnessDuration, func() {
			defer restartAbsent()
			if absent != nil {
				c.recordFault(0) // its downtime ends here, even if nothing is restored
			}
			if f.isEnabled, f.isRollbackPending, f.needsAllWitnesses = true, false, false; !c.isLoadStopped && s.getIncarnation() == incarnation {
				c.logEvent("node %d: %s", s.config.ID, countName)
				c.counts[countName]++
				c.crashServers((*server).cutPower, s)
				restore(s, snapshot)
			}
		})
	})
}

// moveDisk copies the files of a stopped server to another disk. That loses nothing, but the copy waits for all
// voters, so no other server may lose data meanwhile.
func (c *cluster) moveDisk() {
	s := c.chooseVictim()
	c.crashServers((*server).cutPower, s)
	s.disk, s.isUnconfirmedCopy = s.takeSnapshot((*memfs.FS).CopyFiles), true
}

func (c *cluster) startRandomTwin() {
	if c.faults.isRollbackPending || c.faults.twin != nil {
		return
	}
	s := c.chooseVictim()
	peers := slices.DeleteFunc(slices.Clone(c.servers), func(peer *server) bool { return peer == s || c.drawChance(0.5) })
	c.scheduleUndo(s.startTwin(peers...))
}

// startTwin runs a second server from a copy of the files, which peers reach instead, until stop is called.
func (s *server) startTwin(peers ...*server) (stop func()) {
	c, f := s.cluster, &s.cluster.faults
	s.recordDiskLoss()
	// Both share the record of damaged incarnations.
	f.twin = &server{cluster: c, config: s.config, disk: s.takeSnapshot((*memfs.FS).CopyFiles), damage: s.damage, clockRate: 1}
	for _, peer := range peers {
		if f.twinPeers = append(f.twinPeers, peer.config.ID); peer.process != nil {
			peer.process.endpoint.resetConnection(s.config.ID)
		}
	}
	c.logEvent("nodes %v reach a twin of node %d", f.twinPeers, s.config.ID)
	c.counts["twin started"]++
	f.twin.start()
	return func() {
		f.twin.isRetired = true
		f.twin.cutPower()
		f.twin, f.twinPeers = nil, nil
	}
}

// resolveServer returns the server that from reaches under id, or nil.
func (c *cluster) resolveServer(from *server, id ids.Node) *server {
	f := &c.faults
	switch {
	case f.twin == nil:
	case id == f.twin.config.ID && slices.Contains(f.twinPeers, from.config.ID):
		return f.twin
	case from.config.ID == f.twin.config.ID && (from == f.twin) != slices.Contains(f.twinPeers, id):
		return nil
	}
	return c.getServer(id)
}
