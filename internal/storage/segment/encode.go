package segment

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"pacelog/internal/batch"
	"pacelog/internal/buffers"
	"pacelog/internal/storage/blockzstd"
	"pacelog/internal/storage/columnar"
)

const (
	// maxPartCount is how many parts of BlockBytes one columnar block may hold. Longer columns compress better, but
	// a read of one record decodes its whole block.
	maxPartCount = 4
	// Below maxComparedBytes, a schema may cost more than its columns save, so zstd is tried too.
	maxComparedBytes = 32 << 10
	// A block below BlockBytes/minColumnarDivisor, by default one page, gains too little to repay a schema.
	minColumnarDivisor = 32
)

func (o Options) getBestCodec() byte {
	if o.AllowsColumnar != nil && o.AllowsColumnar() {
		return codecColumnar
	}
	return codecZstd
}

// fitsBlock reports whether batches with these sizes belong in one block.
func (o Options) fitsBlock(rawBytes, storedBytes int) bool {
	return rawBytes <= o.BlockBytes*3/2 ||
		o.getBestCodec() == codecColumnar && rawBytes <= o.BlockBytes*maxPartCount+o.BlockBytes/2 && storedBytes <= o.BlockBytes
}

// EncodeBlocks packs batches, given in offset order, starting a new block at each discontinuity.
func (o Options) EncodeBlocks(batches []Batch, compress bool) []Block {
	blocks := o.PrepareBlocks(batches, compress)
	for index := range blocks {
		blocks[index].ensureEncoded()
	}
	return blocks
}

// PrepareBlocks is EncodeBlocks for blocks that are only passed to Store.Write. An uncompressed one may have no Encoded.
// It then refers to its batches, which the write copies straight into its buffer.
func (o Options) PrepareBlocks(batches []Batch, compress bool) []Block {
	o = o.applyDefaults()
	codec := byte(codecRaw)
	if compress {
		codec = o.getBestCodec()
	}
	var blocks []Block
	for codec == codecColumnar {
		index := slices.IndexFunc(batches, func(entry Batch) bool { return entry.Columnar != nil })
		if index < 0 {
			break
		}
		encoded := batches[index]
		block := o.splitIntoParts(batches[index:index+1], len(encoded.Data))[0].attachPayload(encoded.Data, encoded.Columnar, codecColumnar)
		blocks, batches = append(o.appendBlocks(blocks, batches[:index], codec), block), batches[index+1:]
	}
	return o.appendBlocks(blocks, batches, codec)
}

// appendBlocks appends blocks for batches, with bestCodec or an older one.
func (o Options) appendBlocks(blocks []Block, batches []Batch, bestCodec byte) []Block {
	if len(batches) == 0 {
		return blocks
	}
	totalBytes := 0
	for _, entry := range batches {
		totalBytes += len(entry.Data)
	}
	parts := o.splitIntoParts(batches, totalBytes)
	if bestCodec == codecRaw || isIncompressible(batches, totalBytes) {
		return appendRawBlocks(blocks, parts, batches)
	}
	scratch := acquireBuffer(totalBytes)
	defer scratch.release()
	raw := scratch.bytes[:0]
	for _, entry := range batches {
		raw = append(raw, entry.Data...)
	}
	for len(parts) > 0 {
		block, partCount := o.encodeParts(parts, raw, bestCodec)
		blocks, parts, raw = append(blocks, block), parts[partCount:], raw[block.RawBytes:]
	}
	return blocks
}

// splitIntoParts describes runs of about BlockBytes of batches, as blocks that are not yet encoded.
func (o Options) splitIntoParts(batches []Batch, remainingBytes int) (parts []Block) {
	for len(batches) > 0 {
		// Equal shares avoid a short last block, which would compress badly.
		targetBytes := remainingBytes / max(1, (remainingBytes+o.BlockBytes/2)/o.BlockBytes)
		start := batches[0].Data.GetBaseOffset()
		part := Block{Range: Range{start, start}, digestBefore: batches[0].DigestBefore}
		for len(batches) > 0 && part.RawBytes < targetBytes && batches[0].Data.GetBaseOffset() == part.End {
			entry := batches[0]
			part.End, part.RawBytes = entry.Data.GetNextOffset(), part.RawBytes+len(entry.Data)
			part.AppendTime = max(part.AppendTime, entry.AppendTime)
			part.digestAfter = entry.Data.ExtendDigest(entry.DigestBefore)
			if entry.DigestBefore == UnknownDigest && entry.Data.GetBaseOffset() > 0 {
				part.digestAfter = UnknownDigest
			}
			batches = batches[1:]
		}
		parts, remainingBytes = append(parts, part), remainingBytes-part.RawBytes
	}
	return parts
}

// EncodeEmptyBlock returns a block that declares the records of lost as gone for good. Retention takes
// appendTime for its age.
func EncodeEmptyBlock(lost Range, appendTime int64) Block {
	return Block{Range: lost, CompactionPoint: lost.End, AppendTime: appendTime}.attachPayload(nil, nil, codecRaw)
}

// encodeBlock returns block with the concatenated batches raw as its content.
func (o Options) encodeBlock(block Block, raw []byte, bestCodec byte) Block {
	if bestCodec != codecRaw && isIncompressible([]Batch{{Data: raw}}, len(raw)) {
		bestCodec = codecRaw
	}
	block.RawBytes = len(raw)
	block, _ = o.encodeParts([]Block{block}, raw, bestCodec)
	return block
}

// encodeParts returns one block for the first partCount of parts, whose batches start raw. Its codec is bestCodec or
// an older one.
func (o Options) encodeParts(parts []Block, raw []byte, bestCodec byte) (block Block, partCount int) {
	if bestCodec == codecColumnar && parts[0].RawBytes >= o.applyDefaults().BlockBytes/minColumnarDivisor {
		if block, partCount = o.encodeColumnar(parts, raw); block.RawBytes >= maxComparedBytes && len(block.Encoded) < block.RawBytes {
			return block, partCount
		}
	}
	raw = raw[:parts[0].RawBytes]
	payload, codec := raw, byte(codecRaw)
	if bestCodec != codecRaw {
		scratch := acquireBuffer(len(raw))
		defer scratch.release()
		if compressed, isSmaller := blockzstd.AppendCompressed(scratch.bytes[:0], raw); isSmaller {
			payload, codec = compressed, codecZstd
		}
	}
	if partCount > 0 && len(block.Encoded)*len(raw) < (blockHeaderBytes+len(payload)+checksumBytes)*block.RawBytes {
		return block, partCount
	}
	return parts[0].attachPayload(raw, payload, codec), 1
}

// encodeColumnar is encodeParts for the columnar codec alone. It returns no part if that fails.
func (o Options) encodeColumnar(parts []Block, raw []byte) (block Block, partCount int) {
	limit, rawBytes := columnar.Limit{EncodedBytes: o.BlockBytes * 3 / 2}, parts[0].RawBytes
	for index := 1; index < min(len(parts), maxPartCount) && parts[index].Start == parts[index-1].End; index++ {
		if !o.fitsBlock(rawBytes+parts[index].RawBytes, 0) {
			break
		}
		limit.Ends, rawBytes = append(limit.Ends, rawBytes), rawBytes+parts[index].RawBytes
	}
	scratch := acquireBuffer(min(rawBytes, pooledBufferBytes))
	defer scratch.release()
	payload, rawBytes, err := columnar.AppendEncoded(scratch.bytes[:0], raw[:rawBytes], limit)
	if err != nil {
		if o.OnCodecError != nil && !errors.Is(err, columnar.ErrUnsupported) {
			o.OnCodecError(fmt.Errorf("block %s: %w", parts[0].format(), err))
		}
		return Block{}, 0
	}
	for block, partCount = parts[0], 1; block.RawBytes < rawBytes; partCount++ {
		next := &parts[partCount]
		block.End, block.digestAfter = next.End, next.digestAfter
		block.RawBytes, block.AppendTime = block.RawBytes+next.RawBytes, max(block.AppendTime, next.AppendTime)
	}
	return block.attachPayload(raw[:rawBytes], payload, codecColumnar), partCount
}

// attachPayload returns b with the concatenated batches raw as its content, which payload holds in codec.
func (b Block) attachPayload(raw, payload []byte, codec byte) Block {
	b.RawBytes, b.maxTimestamp = len(raw), noTimestamp
	for contained := range batch.Split(raw) {
		b.maxTimestamp = max(b.maxTimestamp, contained.GetMaxTimestamp())
	}
	b.encodePayload(payload, codec)
	return b
}

// encodePayload sets Encoded from the other fields.
func (b *Block) encodePayload(payload []byte, codec byte) {
	b.Encoded = b.sealEncoded(append(newEncoded(len(payload)), payload...), 0, codec)
}

// newEncoded returns room for a block's header, with the capacity for its payload and checksum.
func newEncoded(payloadBytes int) []byte {
	return buffers.NewUninitialized(blockHeaderBytes + payloadBytes + checksumBytes)[:blockHeaderBytes]
}

// sealEncoded fills the header at buffer[start:], which the payload follows, and appends the checksum.
func (b *Block) sealEncoded(buffer []byte, start int, codec byte) []byte {
	encoded := buffer[start:]
	header := append(encoded[:0], blockVersion, codec)
	header = binary.LittleEndian.AppendUint32(header, uint32(len(encoded)-blockHeaderBytes))
	header = binary.LittleEndian.AppendUint32(header, uint32(b.RawBytes))
	for _, field := range [...]int64{b.Start, b.End, b.CompactionPoint, b.maxTimestamp, b.AppendTime, int64(b.digestBefore), int64(b.digestAfter)} {
		header = binary.LittleEndian.AppendUint64(header, uint64(field))
	}
	return binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(encoded, castagnoliTable))
}
