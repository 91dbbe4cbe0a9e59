package batch

import (
	"bytes"
	"errors"
	"sync"
	"sync/atomic"
	"weak"

	"pacelog/internal/memory"
)

const (
	// decoderStateBytes covers the gzip window and the tables and block buffers of zstd. The output buffer is the
	// window of zstd and snappy.
	decoderStateBytes = 512 << 10
	// decompressionPoolBytes bounds the decompressors of one pool that are in use, until ScaleDecompression.
	// Further ones wait.
	decompressionPoolBytes = 24 << 20
	// commonOutputBytes holds a batch of a client with default settings.
	commonOutputBytes = 1<<20 + 64<<10
)

// decompressorPools are tried in order, so that a batch that expands a thousandfold delays no common one. They
// are shared by the whole process: validation, reads and compaction.
var decompressorPools = [...]*decompressorPool{newDecompressorPool(commonOutputBytes), newDecompressorPool(MaxDecompressedBytes)}

// decompressorPool lends decompressors with one size of output. A sync.Pool would retain one for each core.
type decompressorPool struct {
	outputBytes int
	budget      atomic.Pointer[memory.Budget]

	mutex sync.Mutex
	idle  []weak.Pointer[decompressor]
}

func newDecompressorPool(outputBytes int) *decompressorPool {
	p := &decompressorPool{outputBytes: outputBytes}
	p.setLimit(decompressionPoolBytes)
	return p
}

func (p *decompressorPool) setLimit(limitBytes int) {
	p.budget.Store(memory.NewBudget(memory.Limits{LargePoolBytes: limitBytes}))
}

// ScaleDecompression fits the number of concurrent decompressions to the memory of the process. One of each size can
// always run.
func ScaleDecompression(memoryLimitBytes int64) {
	for _, pool := range decompressorPools {
		pool.setLimit(int(memoryLimitBytes) / 64 * 3)
	}
}

// decompressRecords returns a decompressor whose output holds the records until its release. It may wait for other
// decompressors, so the caller must not hold one.
func decompressRecords(codec uint16, compressed []byte) (d *decompressor, err error) {
	for _, pool := range decompressorPools {
		if d, err = pool.decompressRecords(codec, compressed); !errors.Is(err, ErrTooLarge) {
			break
		}
	}
	return d, err
}

func (p *decompressorPool) decompressRecords(codec uint16, compressed []byte) (*decompressor, error) {
	d, err := p.acquireDecompressor(getDecoderBytes(codec, compressed))
	if err != nil {
		return nil, err
	}
	if err = d.decompress(codec, compressed); err != nil {
		d.release()
		return nil, err
	}
	return d, nil
}

// getDecoderBytes returns the memory that decompression needs besides its output.
func getDecoderBytes(codec uint16, compressed []byte) int {
	if codec != codecLZ4 {
		return decoderStateBytes
	}
	const descriptorEnd, legacyBlockBytes = 6, 8 << 20
	magic, legacyMagic := []byte("\x04\x22\x4d\x18"), []byte("\x02\x21\x4c\x18")
	blockBytes := legacyBlockBytes
	isSingleFrame := bytes.HasPrefix(compressed, magic) && bytes.Count(compressed, magic) == 1 && !bytes.Contains(compressed, legacyMagic)
	if isSingleFrame && len(compressed) >= descriptorEnd {
		blockSizeID := compressed[descriptorEnd-1] >> 4 & 7
		blockBytes = 256 << (2 * blockSizeID)
	}
	return decoderStateBytes + 2*blockBytes // one block, compressed and decompressed
}

func (p *decompressorPool) acquireDecompressor(decoderBytes int) (*decompressor, error) {
	reservation := p.budget.Load().NewReservation(nil)
	if size := p.outputBytes + decoderBytes; !reservation.TryGrow(size) {
		waiting := p.budget.Load().NewReservation(nil) // only this one escapes to the heap
		if err := waiting.Resize(size); err != nil {
			return nil, err
		}
		reservation = waiting.Detach()
	}
	d := p.takeIdle()
	if d == nil {
		if p.outputBytes > commonOutputBytes {
			memory.WaitForCollector(p.outputBytes)
		}
		d = newDecompressor(p)
	}
	d.reservation = reservation
	return d, nil
}

func (p *decompressorPool) takeIdle() (d *decompressor) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for d == nil && len(p.idle) > 0 {
		d, p.idle = p.idle[len(p.idle)-1].Value(), p.idle[:len(p.idle)-1]
	}
	return d
}

func (d *decompressor) release() {
	d.input.Reset(nil)
	p, reservation := d.pool, d.reservation.Detach()
	p.mutex.Lock()
	p.idle = append(p.idle, d.weakSelf)
	p.mutex.Unlock()
	reservation.Release()
}
