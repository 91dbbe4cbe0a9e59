package walwriter

import (
	"encoding/binary"
	"slices"

	"github.com/pierrec/lz4/v4"

	"pacelog/internal/memory"
	"pacelog/internal/storage/wal"
	"pacelog/internal/wire"
)

// incompressibleSkipFactor times the size of a payload that did not shrink is written without another attempt.
const incompressibleSkipFactor = 16

// compressor compresses every payload of Limits.WALCompressBytes or more, whatever the disk's speed: a disk that is
// limited per time slice shows fast writes until it stalls. See journal/wal-compression.md.
type compressor struct {
	skipBytes int
	buffer    []byte // belongs to the write in progress
}

func (w *Writer) shouldCompress(payload []byte) bool {
	return w.compressor.skipBytes == 0 && len(payload) >= w.Limits.WALCompressBytes && len(payload) <= wal.MaxPayloadBytes
}

// observeWrite takes a finished write of storedBytes. isWasted means that compression was tried in vain.
func (c *compressor) observeWrite(storedBytes int, isWasted bool) {
	c.skipBytes = max(0, c.skipBytes-storedBytes)
	if isWasted {
		c.skipBytes = incompressibleSkipFactor * storedBytes
	}
	if cap(c.buffer) > maxKeptBufferBytes {
		c.buffer = nil
	}
}

// compressPayload returns payload as one recordCompressed, or unchanged if it does not shrink by a quarter. It runs off
// the loop.
func (c *compressor) compressPayload(payload []byte) []byte {
	header := binary.AppendUvarint(append(c.buffer[:0], 0, 0, 0, 0, recordCompressed), uint64(len(payload)))
	maxBlockBytes := len(payload) - len(payload)/4
	if maxBlockBytes > maxKeptBufferBytes {
		memory.WaitForCollector(len(payload) + maxBlockBytes) // also for the next payload, which the loop allocates
	}
	c.buffer = slices.Grow(header, maxBlockBytes)
	blockBytes, err := lz4.CompressBlock(payload, c.buffer[len(header):len(header)+maxBlockBytes], nil)
	if err != nil || blockBytes == 0 { // either means that the block does not fit
		return payload
	}
	record := c.buffer[:len(header)+blockBytes]
	binary.LittleEndian.PutUint32(record, uint32(len(record)-4))
	return record
}

// expandPayload returns the records of a stored payload in a new allocation.
func expandPayload(stored []byte) ([]byte, error) {
	if len(stored) < 5 || stored[4] != recordCompressed {
		return slices.Clone(stored), nil
	}
	r := wire.Reader{Buffer: stored[5:]}
	size := r.GetUint()
	if r.Err != nil || size > wal.MaxPayloadBytes || int64(binary.LittleEndian.Uint32(stored)) != int64(len(stored)-4) {
		return nil, wire.ErrMalformed
	}
	payload := make([]byte, size)
	if byteCount, err := lz4.UncompressBlock(r.Buffer, payload); err != nil || byteCount != len(payload) {
		return nil, wire.ErrMalformed
	}
	return payload, nil
}
