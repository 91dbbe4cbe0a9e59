package sim

import (
	"path"
	"syscall"

	"pacelog/internal/storage/vfs/memfs"
)

// These faults change no stored byte, so they excuse no loss, whatever the number of replicas that they hit.

func (c *cluster) falsifyBytes(data []byte) {
	if c.drawChance(0.5) {
		clear(data)
	} else {
		data[c.random.IntN(len(data))] ^= 1
	}
}

// falsifyOneRead hits any file, often during a start. The node must not even report damage.
func (c *cluster) falsifyOneRead() {
	s, remainingCount := c.drawFaultTarget(), 1+c.random.IntN(drawElement(c.random, 3, 30))
	disk := s.disk
	disk.SetReadHook(func(filePath string, offset int64, data []byte) {
		if remainingCount--; remainingCount == 0 {
			c.logEvent("node %d: the read of %s at %d is wrong", s.config.ID, filePath, offset)
			c.falsifyBytes(data)
		}
	})
	if c.drawChance(0.5) {
		s.kill()
		s.start()
	}
	c.scheduleUndo(func() { disk.SetReadHook(nil) })
}

// injectPassingFileFault makes the segments and producer files of some or all servers look missing, or falsifies their reads.
func (c *cluster) injectPassingFileFault() {
	isMissing, rate := c.drawChance(0.5), drawElement(c.random, 0.3, 1)
	c.logEvent("store files are missing (%v) or misread at rate %v", isMissing, rate)
	for _, s := range drawElement(c.random, c.drawServers(), c.getActiveServers()) {
		isHit := func(filePath string) bool {
			if extension := path.Ext(filePath); extension != ".seg" && extension != ".run" || !c.drawChance(rate) {
				return false
			}
			s.damage.misreadPaths[getLogicalPath(filePath)] = true
			return true
		}
		disk := s.disk
		if isMissing {
			disk.SetFaultHook(func(operation memfs.Operation, filePath string) error {
				if operation == memfs.Open && isHit(filePath) {
					return syscall.ENOENT
				}
				return nil
			})
			c.scheduleUndo(func() { disk.SetFaultHook(nil) })
			continue
		}
		disk.SetReadHook(func(filePath string, _ int64, data []byte) {
			if isHit(filePath) {
				c.falsifyBytes(data)
			}
		})
		c.scheduleUndo(func() { disk.SetReadHook(nil) })
	}
}
