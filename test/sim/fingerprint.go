package sim

import (
	"errors"
	"hash/crc32"
	"io"

	"pacelog/internal/storage/vfs"
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// extendFingerprint adds data and the current time to the fingerprint.
func (c *cluster) extendFingerprint(data []byte) {
	c.fingerprint = (c.fingerprint ^ uint64(c.getTime()) ^ uint64(crc32.Checksum(data, castagnoliTable))<<32) * 0x9e3779b97f4a7c15
}

// finishFingerprint adds the state that may differ between two executions before any frame does: the number
// of random draws, and every byte on the disks.
func (c *cluster) finishFingerprint() uint64 {
	c.fingerprint ^= c.random.Uint64()
	buffer := vfs.NewBuffer(64 << 10)
	for _, s := range c.servers {
		disk := s.disk.Clone() // without faults
		for _, info := range disk.ListFiles() {
			c.extendFingerprint([]byte(info.Path))
			file, err := disk.Open(info.Path, 0)
			for offset, byteCount := int64(0), 0; err == nil; offset += int64(byteCount) {
				byteCount, err = file.ReadAt(buffer, offset)
				c.extendFingerprint(buffer[:byteCount])
			}
			if !errors.Is(err, io.EOF) {
				panic(err)
			}
		}
	}
	return c.fingerprint
}
