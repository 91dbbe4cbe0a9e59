package walwriter

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/pierrec/lz4/v4"

	"pacelog/internal/storage/wal"
	"pacelog/internal/wire"
)

// A large WAL payload is compressed only while that is much faster than writing it: the previous write took at least
// slowWriteDuration, at less than slowWriteBytesPerSecond. See journal/append-path.md.
const (
	slowWriteDuration       = 2 * time.Millisecond
	slowWriteBytesPerSecond = 200 << 20
	// From minHoldBytesPerSecond on, compression stays on for compressionHold after such a write. Otherwise the first
	// short write would end it, and the disk would stay saturated.
	minHoldBytesPerSecond = 120 << 20
	compressionHold       = time.Second
	// incompressiblePause follows a payload that did not shrink by a quarter.
	incompressiblePause = time.Second
)

// compressor decides which payloads are compressed.
type compressor struct {
	isDiskSlow bool
	holdExpiry time.Duration
	resumeTime time.Duration
	buffer     []byte // belongs to the write in progress
}

func (w *Writer) shouldCompress(payload []byte) bool {
	c := &w.compressor
	isHeld := w.Now() < c.holdExpiry && w.byteRate.PerSecond >= minHoldBytesPerSecond
	return (c.isDiskSlow || isHeld) && w.Now() >= c.resumeTime && len(payload) >= w.Limits.WALCompressBytes &&
		len(payload) <= wal.MaxPayloadBytes
}

// observeWrite takes a finished write of storedBytes. isWasted means that compression was tried in vain.
func (c *compressor) observeWrite(now, duration time.Duration, storedBytes int, isWasted bool) {
	c.isDiskSlow = duration >= slowWriteDuration && float64(storedBytes) < duration.Seconds()*slowWriteBytesPerSecond
	if c.isDiskSlow {
		c.holdExpiry = now + compressionHold
	}
	if isWasted {
		c.resumeTime = now + incompressiblePause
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
