package segment

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"pacelog/internal/batch"
	"pacelog/internal/storage/blockzstd"
	"pacelog/internal/storage/columnar"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/wal"
)

// A block is, in little-endian order:
//
//	 0 version (never 0, which is padding)   1 codec   2 payload size (4)   6 raw size (4)
//	10 start   18 end   26 compaction point   34 max timestamp   42 append time
//	50 digest before   58 digest after   66 payload, then the CRC-32C of all that (4)
const (
	blockVersion     = 1
	blockHeaderBytes = 66
	checksumBytes    = 4
	codecRaw         = 0
	codecZstd        = 1
	codecColumnar    = 2
	codecReference   = 3
	maxBlockRawBytes = 2 * batch.MaxDecompressedBytes
	noTimestamp      = -1
	// decoderSlackBytes beyond the batches let every codec decode in place.
	decoderSlackBytes = columnar.SlackBytes
)

// UnknownDigest matches any digest. It is also the digest before offset 0, which has no neighbour to compare with.
const UnknownDigest = 0

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Batch is a committed batch on its way from memory to a block.
type Batch struct {
	Data         batch.Batch
	AppendTime   int64        // the leader's clock, in Unix milliseconds
	DigestBefore uint64       // the log's running digest before Data; see batch.ExtendDigest
	Location     wal.Location // where this process has saved Data unchanged, if it has
	Columnar     []byte       // nil, or a verified columnar encoding of Data, which becomes a block
}

// Block is a checksummed, usually compressed run of batches, in the form that is both stored and sent.
// It accounts for every offset of its Range; a compacted block may hold no batch.
type Block struct {
	Range
	CompactionPoint int64 // 0, or the offset below which later records may have replaced this block's
	RawBytes        int
	AppendTime      int64  // no batch of the block was appended later, in Unix milliseconds
	Encoded         []byte // self-describing

	maxTimestamp              int64
	digestBefore, digestAfter uint64
	references                WALFiles      // set by EncodeReferences only
	decoded                   []byte        // nil, or the batches
	sources                   []batch.Batch // nil, or the payload of a block without Encoded; see PrepareBlocks
	minOffset                 int64         // a read returns no record below it; see setMinOffset
}

// DecodeBlocks splits concatenated Block.Encoded values and verifies their checksums, without
// decompressing. The blocks alias encoded.
func DecodeBlocks(encoded []byte) ([]Block, error) {
	var blocks []Block
	for len(encoded) > 0 {
		block, err := decodeBlock(encoded)
		if err != nil {
			return nil, err
		}
		if block.getCodec() == codecReference {
			return nil, fmt.Errorf("%w: block %s has references, which are valid only in their store", vfs.ErrDamaged, block.format())
		}
		blocks = append(blocks, block)
		encoded = encoded[len(block.Encoded):]
	}
	return blocks, nil
}

// decodeBlock verifies the block at the start of data.
func decodeBlock(data []byte) (Block, error) {
	if len(data) < blockHeaderBytes+checksumBytes {
		return Block{}, fmt.Errorf("%w: block is truncated at %d bytes", vfs.ErrDamaged, len(data))
	}
	payloadBytes := int(binary.LittleEndian.Uint32(data[2:]))
	size := blockHeaderBytes + payloadBytes + checksumBytes
	if size > len(data) {
		return Block{}, fmt.Errorf("%w: block declares %d bytes, but %d are present", vfs.ErrDamaged, size, len(data))
	}
	if !hasValidChecksum(data[:size]) {
		return Block{}, fmt.Errorf("%w: block of %d bytes fails its checksum", vfs.ErrDamaged, size)
	}
	if data[0] > blockVersion {
		return Block{}, fmt.Errorf("%w: block version is %d, expected %d", vfs.ErrNewerFormat, data[0], blockVersion)
	}
	readField := func(position int) int64 { return int64(binary.LittleEndian.Uint64(data[position:])) }
	block := Block{
		Range:           Range{readField(10), readField(18)},
		CompactionPoint: readField(26),
		RawBytes:        int(binary.LittleEndian.Uint32(data[6:])),
		AppendTime:      readField(42),
		Encoded:         data[:size:size],
		maxTimestamp:    readField(34),
		digestBefore:    uint64(readField(50)),
		digestAfter:     uint64(readField(58)),
	}
	isCodecValid := data[1] <= codecReference && (data[1] != codecRaw || block.RawBytes == payloadBytes)
	if data[0] == 0 || !isCodecValid || block.Start < 0 || block.isEmpty() || block.CompactionPoint < 0 || block.RawBytes > maxBlockRawBytes {
		return Block{}, fmt.Errorf("%w: block has version %d, codec %d, range %s, compaction point %d and %d raw bytes",
			vfs.ErrDamaged, data[0], data[1], block.format(), block.CompactionPoint, block.RawBytes)
	}
	return block, nil
}

// hasValidChecksum reports whether data ends with the CRC-32C of its other bytes.
func hasValidChecksum(data []byte) bool {
	end := len(data) - checksumBytes
	return crc32.Checksum(data[:end], castagnoliTable) == binary.LittleEndian.Uint32(data[end:])
}

func (b *Block) getCodec() byte {
	if b.sources != nil {
		return codecRaw
	}
	return b.Encoded[1]
}

func (b *Block) getPayload() []byte {
	return b.Encoded[blockHeaderBytes : len(b.Encoded)-checksumBytes]
}

// AppendBatches appends the block's concatenated batches to destination.
func (b *Block) AppendBatches(destination []byte) (_ []byte, err error) {
	if b.decoded != nil {
		return append(destination, b.decoded...), nil
	}
	switch payload := b.getPayload(); b.getCodec() {
	case codecColumnar:
		destination, err = columnar.AppendDecoded(destination, payload, b.RawBytes)
	case codecReference:
		panic(fmt.Sprintf("segment: the references of block %s are not resolved", b.format()))
	case codecZstd:
		destination, err = blockzstd.AppendDecompressed(destination, payload, b.RawBytes)
	default:
		destination = append(destination, payload...)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: block %s: %w", vfs.ErrDamaged, b.format(), err)
	}
	return destination, nil
}

// trim returns the block for the part of b within bounds. A batch that straddles a bound
// stays whole (see clip.go), and the digest on that side becomes unknown.
func (b *Block) trim(bounds Range) (Block, error) { return b.trimWithCodec(bounds, b.getCodec()) }

func (b *Block) trimWithCodec(bounds Range, bestCodec byte) (Block, error) {
	trimmed := Block{Range: b.intersect(bounds), CompactionPoint: b.CompactionPoint, AppendTime: b.AppendTime}
	if trimmed.Range == b.Range {
		return *b, nil
	}
	scratch := acquireBuffer(b.RawBytes + decoderSlackBytes)
	defer scratch.release()
	raw, err := b.AppendBatches(scratch.bytes[:0])
	if err != nil {
		return Block{}, err
	}
	if b.CompactionPoint == 0 && (b.digestBefore != UnknownDigest || b.Start == 0) {
		digest := b.digestBefore
		for contained := range batch.Split(raw) {
			if contained.GetBaseOffset() == trimmed.Start {
				trimmed.digestBefore = digest
			}
			digest = contained.ExtendDigest(digest)
			if contained.GetNextOffset() == trimmed.End {
				trimmed.digestAfter = digest
			}
		}
	}
	return Options{}.encodeBlock(trimmed, selectBatches(raw, trimmed.Range), bestCodec), nil
}

// selectBatches returns the part of the concatenated batches raw that overlaps bounds.
func selectBatches(raw []byte, bounds Range) []byte {
	start, end := 0, 0
	for contained := range batch.Split(raw) {
		if contained.GetBaseOffset() >= bounds.End {
			break
		}
		end += len(contained)
		if contained.GetNextOffset() <= bounds.Start {
			start = end
		}
	}
	return raw[start:end]
}
