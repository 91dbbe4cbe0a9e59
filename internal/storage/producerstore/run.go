package producerstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"path"
	"slices"

	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/wire"
)

// The layout of a run is in docs/contributing/formats.md.
const (
	formatVersion    = 1
	blockBytes       = vfs.Alignment
	blockHeaderBytes = 6 // checksum and payload length
	maxPayloadBytes  = blockBytes - blockHeaderBytes
	maxBlockCount    = 1 << 32
	// stepBlockCount is how many blocks of one run a job or a peer's request reads.
	stepBlockCount = 32
	stepBytes      = stepBlockCount * blockBytes
	// interpolationProbeCount probes of a search assume uniform hashes. Later ones bisect, which bounds the
	// search for any keys.
	interpolationProbeCount = 4

	namePrefix      = "producers-"
	nameFormat      = namePrefix + "%d-%d-%x.run"
	temporarySuffix = ".partial"
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// runID names a run: an immutable file with the newest record of each producer of a range of evictions.
type runID struct {
	segment.Range
	nonce uint64
}

func (id runID) formatName() string { return fmt.Sprintf(nameFormat, id.Start, id.End, id.nonce) }

func parseName(name string) (id runID, isRun bool) {
	_, err := fmt.Sscanf(name, nameFormat, &id.Start, &id.End, &id.nonce)
	return id, err == nil && name == id.formatName()
}

func (id runID) encode(w *wire.Writer) {
	encodeRange(w, id.Range)
	w.PutUint(id.nonce)
}

func decodeRunID(r *wire.Reader) runID { return runID{decodeRange(r), r.GetUint()} }

func encodeRange(w *wire.Writer, evictions segment.Range) {
	w.PutInt(evictions.Start)
	w.PutInt(evictions.End)
}

func decodeRange(r *wire.Reader) segment.Range {
	return segment.Range{Start: r.GetInt(), End: r.GetInt()}
}

// computeChecksum depends on the run and the index, so a block that was written elsewhere is damage too.
func (id runID) computeChecksum(block []byte, index int64) uint32 {
	return crc32.Update(uint32(id.nonce)+uint32(index), castagnoliTable, block[4:blockBytes])
}

func (id runID) encodeBlock(block, payload []byte, index int64) {
	binary.LittleEndian.PutUint16(block[4:], uint16(len(payload)))
	copy(block[blockHeaderBytes:], payload)
	binary.LittleEndian.PutUint32(block, id.computeChecksum(block, index))
}

// decodeBlock returns the payload of the first block of blocks.
func (id runID) decodeBlock(blocks []byte, index int64) (*wire.Reader, error) {
	if len(blocks) < blockBytes || binary.LittleEndian.Uint32(blocks) != id.computeChecksum(blocks, index) {
		return nil, &damageError{id, index, "has a wrong checksum"}
	}
	size := int(binary.LittleEndian.Uint16(blocks[4:]))
	if size == 0 || size > maxPayloadBytes {
		return nil, &damageError{id, index, "has an invalid length"}
	}
	return &wire.Reader{Buffer: blocks[blockHeaderBytes:][:size]}, nil
}

// decodeRecords returns records whose values alias blocks.
func (id runID) decodeRecords(blocks []byte, index int64) (records []Record, err error) {
	for ; len(blocks) > 0; blocks, index = blocks[blockBytes:], index+1 {
		r, err := id.decodeBlock(blocks, index)
		if err != nil {
			return nil, err
		}
		for len(r.Buffer) > 0 {
			records = append(records, decodeRecord(r))
		}
		if r.Err != nil {
			return nil, fmt.Errorf("block %d of %s: %w", index, id.formatName(), r.Err)
		}
	}
	return records, nil
}

// damageError identifies the run that must be suspended.
type damageError struct {
	run        runID
	blockIndex int64
	reason     string
}

func (e *damageError) Error() string {
	return fmt.Sprintf("%v: block %d of %s %s", vfs.ErrDamaged, e.blockIndex, e.run.formatName(), e.reason)
}

func (e *damageError) Unwrap() error { return vfs.ErrDamaged }

// header is block 0 of a run.
type header struct {
	runID
	blockCount  int64 // including this block
	recordCount int64
	oldestTime  int64
	dropped     Expiry // the run has no record that this covers
}

func (h *header) encode(w *wire.Writer) {
	w.PutUint(formatVersion)
	h.runID.encode(w)
	w.PutInt(h.blockCount)
	w.PutInt(h.recordCount)
	w.PutInt(h.oldestTime)
	h.dropped.Encode(w)
}

func (id runID) decodeHeader(blocks []byte) (header, error) {
	r, err := id.decodeBlock(blocks, 0)
	if err != nil {
		return header{}, err
	}
	if version := r.GetUint(); version > formatVersion {
		return header{}, fmt.Errorf("%w: %s has version %d, supported %d", vfs.ErrNewerFormat, id.formatName(), version, formatVersion)
	}
	h := header{decodeRunID(r), r.GetInt(), r.GetInt(), r.GetInt(), DecodeExpiry(r)}
	hasValidCounts := h.blockCount > 0 && h.blockCount <= maxBlockCount && uint64(h.recordCount) < uint64(h.blockCount*blockBytes)
	if r.Err != nil || h.runID != id || !hasValidCounts {
		return header{}, &damageError{id, 0, "does not describe this file"}
	}
	return h, nil
}

// directory does the blocking I/O of one job, and counts it.
type directory struct {
	fs    vfs.FS
	path  string
	usage vfs.Usage
}

func (d *directory) getPath(id runID) string { return path.Join(d.path, id.formatName()) }

func (d *directory) readBlocks(id runID, index, count int64) ([]byte, error) {
	file, err := d.fs.Open(d.getPath(id), vfs.Existing)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, &damageError{id, index, "is missing with its file"}
	}
	if err != nil {
		return nil, err
	}
	blocks := vfs.NewBuffer(int(count) * blockBytes)
	byteCount, err := file.ReadAt(blocks, index*blockBytes)
	d.usage.ReadBytes += int64(byteCount)
	switch {
	case byteCount == len(blocks):
		err = nil
	case errors.Is(err, io.EOF):
		err = &damageError{id, index + int64(byteCount/blockBytes), "is beyond the end of the file"}
	case vfs.IsMediaError(err) && vfs.IsBadSector(func() error {
		_, retryErr := file.ReadAt(blocks, index*blockBytes)
		return retryErr
	}, func() error { return d.readOtherPage(id) }):
		err = &unreadableError{id, err}
	}
	return blocks, errors.Join(err, file.Close())
}

// readOtherPage shows that the disk of run id works. If all older files of the directory are unreadable, only a segment that
// backfill has since written to that disk can.
func (d *directory) readOtherPage(id runID) error {
	if vfs.ReadNearbyPage(d.fs, d.getPath(id)) == nil {
		return nil
	}
	return segment.ReadNewestSegmentPage(vfs.LocateBeside(d.fs, d.path, d.getPath(id)))
}

func (d *directory) readHeader(id runID) (header, error) {
	return vfs.ConfirmDamage(func() (header, error) {
		block, err := d.readBlocks(id, 0, 1)
		if err != nil {
			return header{}, err
		}
		return id.decodeHeader(block)
	})
}

func (d *directory) readRecords(id runID, index, count int64) ([]Record, error) {
	blocks, err := d.readVerifiedBlocks(id, index, count)
	if err != nil {
		return nil, err
	}
	return id.decodeRecords(blocks, index)
}

func (d *directory) readVerifiedBlocks(id runID, index, count int64) ([]byte, error) {
	return vfs.ConfirmDamage(func() ([]byte, error) {
		blocks, err := d.readBlocks(id, index, count)
		for i := int64(0); i < count && err == nil; i++ {
			_, err = id.decodeBlock(blocks[i*blockBytes:], index+i)
		}
		return blocks, err
	})
}

// findRecord returns nil if the run lacks the key of target. It needs no index: a hash predicts its block.
func (d *directory) findRecord(h header, target Record) (*Record, error) {
	low, high := int64(1), h.blockCount
	lowHash, highHash := uint64(0), uint64(math.MaxUint64)
	for probeCount := 0; low < high; probeCount++ {
		fraction := 0.5
		if probeCount < interpolationProbeCount {
			fraction = float64(target.hash-lowHash) / (float64(highHash-lowHash) + 1)
		}
		index := min(low+int64(fraction*float64(high-low)), high-1)
		records, err := d.readRecords(h.runID, index, 1)
		if err != nil {
			return nil, err
		}
		switch position, isFound := slices.BinarySearchFunc(records, target, compareKeys); {
		case isFound:
			found := records[position]
			found.Value = slices.Clone(found.Value)
			return &found, nil
		case position == 0:
			high, highHash = index, records[0].hash
		case position == len(records):
			low, lowHash = index+1, records[position-1].hash
		default:
			return nil, nil
		}
	}
	return nil, nil
}

// cursor reads the records of a run in order.
type cursor struct {
	header
	nextIndex int64
	records   []Record // read and not yet consumed
}

func newCursor(h header) *cursor { return &cursor{header: h, nextIndex: 1} }

// fillBuffer leaves c.records empty only at the end of the run.
func (c *cursor) fillBuffer(d *directory) (err error) {
	if count := min(stepBlockCount, c.blockCount-c.nextIndex); len(c.records) == 0 && count > 0 {
		c.records, err = d.readRecords(c.runID, c.nextIndex, count)
		c.nextIndex += count
	}
	return err
}

func (c *cursor) isAtEnd() bool { return len(c.records) == 0 && c.nextIndex == c.blockCount }
