package segment

import (
	"fmt"
	"hash/crc32"

	"pacelog/internal/storage/blockzstd"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/wal"
	"pacelog/internal/wire"
)

// reference is the payload of a block whose batches are in retained WAL files. Such a block never leaves its store:
// every read resolves it to a raw block.
type reference struct {
	logID    int64
	checksum uint32 // of the block's batches
	extents  []wal.Extent
	// The bytes that the WAL lacks are inline. inlineSizes[i] of them precede extents[i], and the rest follow the last.
	inlineSizes []int
	inline      []byte
}

// Locator finds batches in the retained files of one WAL.
type Locator interface {
	// GetLogID returns a value other than 0 for Options.GetWALDirectory.
	GetLogID() int64
	// AppendExtents appends nothing unless the files hold all length bytes.
	AppendExtents(extents []wal.Extent, location wal.Location, length int) []wal.Extent
}

// EncodeReferences is EncodeBlocks with blocks that refer to the batches that locator finds, and contain the others.
// The files must exist until Coverage.References takes over, after Write.
func (o Options) EncodeReferences(batches []Batch, locator Locator) []Block {
	totalBytes := 0
	for _, entry := range batches {
		totalBytes += len(entry.Data)
	}
	blocks := o.applyDefaults().splitIntoParts(batches, totalBytes)
	for index := range blocks {
		block, content := &blocks[index], reference{logID: locator.GetLogID()}
		block.maxTimestamp, block.references = noTimestamp, WALFiles{LogID: content.logID}
		for placedBytes := 0; len(batches) > 0 && batches[0].Data.GetBaseOffset() < block.End; batches = batches[1:] {
			data := batches[0].Data
			block.maxTimestamp = max(block.maxTimestamp, data.GetMaxTimestamp())
			content.checksum = crc32.Update(content.checksum, castagnoliTable, data)
			content.extents = locator.AppendExtents(content.extents, batches[0].Location, len(data))
			if len(content.extents) == len(content.inlineSizes) {
				content.inline = append(content.inline, data...)
			}
			for _, added := range content.extents[len(content.inlineSizes):] {
				content.inlineSizes = append(content.inlineSizes, len(content.inline)-placedBytes)
				placedBytes = len(content.inline)
				block.references.Range = block.references.extend(Range{int64(added.File), int64(added.File) + 1})
			}
		}
		block.encodePayload(content.encode(), codecReference)
	}
	return blocks
}

func (r *reference) encode() []byte {
	var w wire.Writer
	w.PutInt(r.logID)
	w.PutUint(uint64(r.checksum))
	w.PutCount(len(r.extents))
	var previous wal.Extent
	for index, extent := range r.extents {
		w.PutUint(uint64(r.inlineSizes[index]))
		w.PutInt(int64(extent.File - previous.File))
		w.PutInt(extent.Start - previous.Start - previous.Length)
		w.PutInt(extent.Length - previous.Length)
		previous = extent
	}
	stored, isCompressed := r.inline, false
	if len(r.inline) > 0 {
		if compressed, isSmaller := blockzstd.AppendCompressed(nil, r.inline); isSmaller {
			stored, isCompressed = compressed, true
		}
	}
	w.PutBool(isCompressed)
	return append(w.Buffer, stored...)
}

// decodeReference returns the payload of block, with its inline bytes decompressed.
func decodeReference(block *Block) (decoded reference, err error) {
	r := wire.Reader{Buffer: block.getPayload()}
	decoded.logID, decoded.checksum = r.GetInt(), uint32(r.GetUint())
	var extent wal.Extent
	inlineBytes, unplacedBytes := block.RawBytes, uint64(block.RawBytes)
	for count := r.GetCount(); count > 0 && r.Err == nil; count-- {
		inlineSize := r.GetUint()
		extent.File += int(r.GetInt())
		extent.Start += extent.Length + r.GetInt()
		extent.Length += r.GetInt()
		if !extent.IsValid() || inlineSize > unplacedBytes || uint64(extent.Length) > unplacedBytes-inlineSize {
			r.Fail()
		}
		inlineBytes, unplacedBytes = inlineBytes-int(extent.Length), unplacedBytes-inlineSize-uint64(extent.Length)
		decoded.extents, decoded.inlineSizes = append(decoded.extents, extent), append(decoded.inlineSizes, int(inlineSize))
	}
	isCompressed := r.GetBool()
	if decoded.inline, err = r.Buffer, r.Err; isCompressed {
		decoded.inline, err = blockzstd.AppendDecompressed(nil, r.Buffer, inlineBytes)
	}
	if err != nil || len(decoded.inline) != inlineBytes {
		return reference{}, fmt.Errorf("%w: the references of block %s are malformed", vfs.ErrDamaged, block.format())
	}
	return decoded, nil
}

// resolveBlock turns a reference block into a raw one, and leaves any other unchanged.
func (s *Store) resolveBlock(block *Block, usage *vfs.Usage) error {
	if block.getCodec() != codecReference {
		return nil
	}
	content, err := decodeReference(block)
	if err != nil {
		return err
	}
	scratch := acquireBuffer(block.RawBytes)
	defer scratch.release()
	_, err = vfs.ConfirmDamage(func() ([]byte, error) {
		referenced, err := s.readExtents(content.logID, content.extents, scratch.bytes[:0], usage)
		if err == nil && !content.resolveWith(block, referenced) {
			err = fmt.Errorf("%w: the batches of block %s in %s fail their checksum",
				vfs.ErrDamaged, block.format(), s.options.GetWALDirectory(content.logID))
		}
		return referenced, err
	})
	return err
}

func (s *Store) readExtents(logID int64, extents []wal.Extent, destination []byte, usage *vfs.Usage) ([]byte, error) {
	if s.options.GetWALDirectory == nil {
		return nil, fmt.Errorf("store %s refers to a WAL, and Options.GetWALDirectory is nil", s.directory)
	}
	return wal.ReadExtents(s.fs, s.options.GetWALDirectory(logID), extents, destination, usage)
}

// resolveWith makes block a raw one, if referenced is the correct content of the extents.
func (r *reference) resolveWith(block *Block, referenced []byte) bool {
	raw := r.insertInlineBytes(referenced)
	if len(raw) != block.RawBytes || crc32.Checksum(raw, castagnoliTable) != r.checksum {
		return false
	}
	block.references = WALFiles{}
	block.encodePayload(raw, codecRaw)
	return true
}

// insertInlineBytes returns the block's batches, given the content of its extents.
func (r *reference) insertInlineBytes(referenced []byte) []byte {
	if len(r.inline) == 0 {
		return referenced
	}
	raw, inline := make([]byte, 0, len(referenced)+len(r.inline)), r.inline
	for index, extent := range r.extents {
		raw = append(append(raw, inline[:r.inlineSizes[index]]...), referenced[:extent.Length]...)
		inline, referenced = inline[r.inlineSizes[index]:], referenced[extent.Length:]
	}
	return append(raw, inline...)
}
