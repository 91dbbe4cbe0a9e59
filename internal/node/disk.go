package node

import (
	"errors"
	"syscall"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/storage/vfs"
)

const (
	// A disk is full when less than a twentieth of it, at most maxReserveBytes, is free. The reserve takes
	// the appends in flight and the compactions and deletions that free space.
	maxReserveBytes   = 1 << 30
	spacePollInterval = 250 * time.Millisecond
	// storeErrorMemory is how long a failed segment write keeps the disk marked as failed.
	storeErrorMemory = 2 * time.Second
)

// diskState is what the node knows of its disk, apart from the WAL.
type diskState struct {
	freeBytes, totalBytes int64
	growth                diskGrowth
	isPolling             bool
	isWALFull             bool
	isWALOutOfSpace       bool
	storeErr              error
	storeErrTime          time.Duration
	openStoreCount        int
}

func (d *diskState) getReserveBytes() int64 { return min(d.totalBytes/20, maxReserveBytes) }

func (d *diskState) isBelow(freeBytes int64) bool {
	return d.totalBytes > 0 && d.freeBytes < freeBytes || isOutOfSpace(d.storeErr) || d.isWALOutOfSpace
}

func isOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func (d *diskState) isFull() bool { return d.isBelow(d.getReserveBytes()) }

func (g *group) CanFillDisk() bool { return g.id != ids.MetadataGroup }

func (n *Node) pollDisk() {
	d := &n.disk
	d.isWALOutOfSpace = isOutOfSpace(n.wal.err)
	if d.storeErr != nil && n.now()-d.storeErrTime > storeErrorMemory {
		d.storeErr = nil
	}
	if d.isPolling || !n.isDue(spacePollInterval, 0) && d.totalBytes != 0 {
		return
	}
	d.isPolling = true
	var freeBytes, totalBytes int64
	var err error
	n.loop.Go(func() { freeBytes, totalBytes, err = n.fs.GetSpace(n.config.DataDirectory) }, func() {
		if d.isPolling = false; err == nil {
			d.freeBytes, d.totalBytes = freeBytes, totalBytes
			d.growth.observeUsage(n.now(), totalBytes-freeBytes)
		}
	})
}

// noteStoreError marks the disk as failed. Damage is not a failure of the disk: it only opens a gap.
func (g *group) noteStoreError(operation string, err error) {
	n := g.node
	if err == nil || errors.Is(err, vfs.ErrDamaged) || g.isClosed {
		return
	}
	if n.disk.storeErr == nil {
		n.logger.Error("segment operation failed; retrying", "operation", operation, "group", g.id, "error", err)
	}
	n.disk.storeErr, n.disk.storeErrTime = err, n.now()
}
