package sim

import (
	"strings"
	"time"

	"pacelog/internal/leadership"
	"pacelog/internal/raft"
)

// fillDisk leaves freeBytes on the disk until the returned function is called.
func (s *server) fillDisk(freeBytes int64) (free func()) {
	usedBytes := int64(0)
	for _, file := range s.disk.ListFiles() {
		usedBytes += file.Size
	}
	s.disk.SetCapacity(usedBytes + freeBytes)
	s.diskFaultCount++
	return func() {
		s.diskFaultCount--
		s.disk.SetCapacity(diskCapacityBytes)
	}
}

func (c *cluster) drawFreeBytes() int64 { return drawElement[int64](c.random, 0, 16<<10, 128<<10) }

func (c *cluster) fillDisk() { c.scheduleUndo(c.drawFaultTarget().fillDisk(c.drawFreeBytes())) }

// fillDisksInTurn keeps the disk of whichever server leads one group full, and no other.
func (c *cluster) fillDisksInTurn() {
	m, _ := c.drawLeader()
	if m == nil {
		return
	}
	var filled *server
	free, isEnded := func() {}, false
	var followLeader func()
	followLeader = func() {
		if isEnded {
			return
		}
		if leader := c.findLeader(m.id); leader != nil && leader.server != filled {
			free()
			c.logEvent("the disk of node %d fills", leader.config.ID)
			filled, free = leader.server, leader.fillDisk(c.drawFreeBytes())
		}
		c.scheduler.After(500*time.Millisecond, followLeader)
	}
	followLeader()
	c.scheduleUndo(func() {
		isEnded = true
		free()
	})
}

func isFullDiskCause(cause raft.Cause) bool {
	return cause.Reason == leadership.ReasonDisk && strings.HasPrefix(cause.Detail, "disk is full")
}
