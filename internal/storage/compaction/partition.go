package compaction

import (
	"container/heap"
	"encoding/binary"
	"math/bits"
	"slices"

	"pacelog/internal/batch"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

const (
	keyHashBytes       = 16
	maxSpilledKeyBytes = keyHashBytes + binary.MaxVarintLen64
	maxSpillChunkBytes = 128 << 10
)

// partition is the keyed records whose hash suffix is in one range, in offset order. Each is spilled as its key's
// hash and a varint of its distance from the previous one.
type partition struct {
	chunks     []spilledChunk
	buffer     []byte
	lastOffset int64
	// If its keys overflow the table, it becomes two that each use the keys with hash.suffix&mask == maskedSuffix.
	mask, maskedSuffix uint64
}

// partitioner finds the latest record per key of a pass with more keys than its table holds, in linear time: it
// spills all keys by hash, loads one partition at a time, and spills the offsets that survive as a sorted run.
// Its methods with a vfs.Usage are phases of the pass.
type partitioner struct {
	pass       *pass
	spill      spillFile
	chunkBytes int
	partitions []partition // those that have no run yet; the last is being loaded
	survivors  survivorMerger

	chunkIndex int   // of the next chunk to load
	lastOffset int64 // loaded, or written to run
	unwritten  []tableEntry
	run        *offsetRun
}

// newPartitioner sizes the partitions by how much of the log has filled the table of p.
func newPartitioner(p *pass, memoryBytes int) *partitioner {
	rawBytes := CountRawBytes(p.store, segment.Range{End: p.target.CompactionPoint})
	tableCount := int(rawBytes/max(CountRawBytes(p.store, p.window), 1)) + 1
	partitionCount := max(min(2*tableCount, memoryBytes/vfs.Alignment), 2)
	r := &partitioner{
		pass: p, spill: spillFile{fs: p.store.GetFS(), path: p.store.AllocateTemporaryPath()},
		chunkBytes: min(max(memoryBytes/partitionCount/vfs.Alignment, 1)*vfs.Alignment, maxSpillChunkBytes),
		partitions: make([]partition, partitionCount),
	}
	r.survivors.spill = &r.spill
	return r
}

// spillKeys distributes the keys of the next blocks.
func (r *partitioner) spillKeys(usage *vfs.Usage) error {
	p := r.pass
	if p.offset >= p.window.End {
		r.restartLoading()
		return nil
	}
	var spillErr error
	if err := p.readKeys(p.window.End, usage, func(_ *segment.Block, record batch.KeyedRecord) bool {
		if record.Key != nil {
			if p.isPurged(record) {
				p.requestRewrite(record.Offset)
			}
			spillErr = r.spillKey(hashRecord(record), record.Offset, usage)
		}
		return spillErr == nil
	}); err != nil {
		return err
	}
	return spillErr
}

func (r *partitioner) spillKey(hash keyHash, offset int64, usage *vfs.Usage) error {
	index, _ := bits.Mul64(hash.suffix, uint64(len(r.partitions)))
	selected, limitBytes := &r.partitions[index], r.chunkBytes
	if len(selected.chunks) == 0 {
		// Buffers fill at the same rate. First chunks of different sizes keep their writes in different steps.
		limitBytes = vfs.AlignUp(limitBytes * (int(index) + 1) / len(r.partitions))
	}
	if selected.buffer == nil {
		selected.buffer = make([]byte, 0, r.chunkBytes)
	} else if len(selected.buffer)+maxSpilledKeyBytes > limitBytes {
		chunk, err := r.spill.writeChunk(selected.buffer, usage)
		if err != nil {
			return err
		}
		selected.chunks, selected.buffer = append(selected.chunks, chunk), selected.buffer[:0]
	}
	selected.buffer = binary.LittleEndian.AppendUint64(selected.buffer, hash.prefix)
	selected.buffer = binary.LittleEndian.AppendUint64(selected.buffer, hash.suffix)
	selected.buffer = binary.AppendUvarint(selected.buffer, uint64(offset-selected.lastOffset))
	selected.lastOffset = offset
	return nil
}

func (r *partitioner) restartLoading() {
	r.pass.table.removeAll()
	r.chunkIndex, r.lastOffset, r.pass.runPhase = 0, 0, r.loadChunk
}

// loadChunk adds the next chunk of the last partition to the table. Its buffer is its final chunk.
func (r *partitioner) loadChunk(usage *vfs.Usage) (err error) {
	if len(r.partitions) == 0 {
		r.pass.finishLoading()
		return nil
	}
	last := len(r.partitions) - 1
	loaded := &r.partitions[last]
	encoded, isFinal := loaded.buffer, r.chunkIndex == len(loaded.chunks)
	if !isFinal {
		if encoded, err = r.spill.readChunk(loaded.chunks[r.chunkIndex], usage); err != nil {
			return err
		}
		r.chunkIndex++
	}
	if !r.putKeys(loaded, encoded) {
		nextBit := loaded.mask + 1
		loaded.mask |= nextBit
		other := *loaded
		other.maskedSuffix |= nextBit
		r.partitions = append(r.partitions, other)
		r.restartLoading()
	} else if isFinal {
		r.partitions = slices.Delete(r.partitions, last, last+1)
		r.unwritten, r.run, r.lastOffset = r.pass.table.sortByOffset(), &offsetRun{offset: noOffset}, noOffset
		r.pass.runPhase = r.writeRun
	}
	return nil
}

// putKeys returns false if the table is full.
func (r *partitioner) putKeys(loaded *partition, encoded []byte) bool {
	for len(encoded) > 0 {
		hash := keyHash{binary.LittleEndian.Uint64(encoded), binary.LittleEndian.Uint64(encoded[8:])}
		distance, size := binary.Uvarint(encoded[keyHashBytes:])
		r.lastOffset, encoded = r.lastOffset+int64(distance), encoded[keyHashBytes+size:]
		if hash.suffix&loaded.mask != loaded.maskedSuffix {
			continue
		}
		replacedOffset, isStored := r.pass.table.putOffset(hash, r.lastOffset)
		if !isStored {
			return false
		}
		if replacedOffset != noOffset {
			r.pass.requestRewrite(replacedOffset)
		}
	}
	return true
}

// writeRun spills the next chunk of the table's offsets.
func (r *partitioner) writeRun(usage *vfs.Usage) error {
	if len(r.unwritten) == 0 {
		heap.Push(&r.survivors, r.run)
		r.unwritten = nil // the table may replace its slots
		r.restartLoading()
		return nil
	}
	encoded := make([]byte, 0, r.chunkBytes)
	for len(r.unwritten) > 0 && len(encoded)+binary.MaxVarintLen64 <= r.chunkBytes {
		offset := r.unwritten[0].nextOffset - 1
		encoded = binary.AppendUvarint(encoded, uint64(offset-r.lastOffset))
		r.lastOffset, r.unwritten = offset, r.unwritten[1:]
	}
	chunk, err := r.spill.writeChunk(encoded, usage)
	r.run.chunks = append(r.run.chunks, chunk)
	return err
}
