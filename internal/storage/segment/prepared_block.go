package segment

import "pacelog/internal/batch"

// GetEncodedBytes returns the length of Encoded, also if that is not built yet.
func (b *Block) GetEncodedBytes() int {
	if b.sources != nil {
		return blockHeaderBytes + b.RawBytes + checksumBytes
	}
	return len(b.Encoded)
}

// appendEncoded appends what Encoded is, or would be.
func (b *Block) appendEncoded(destination []byte) []byte {
	if b.sources == nil {
		return append(destination, b.Encoded...)
	}
	start := len(destination)
	destination = append(destination, make([]byte, blockHeaderBytes)...)
	for _, source := range b.sources {
		destination = append(destination, source...)
	}
	return b.sealEncoded(destination, start, codecRaw)
}

// ensureEncoded builds Encoded if PrepareBlocks has omitted it.
func (b *Block) ensureEncoded() {
	if b.sources != nil {
		b.Encoded, b.sources = b.appendEncoded(newEncoded(b.RawBytes)[:0]), nil
	}
}

// appendRawBlocks appends a block for each of parts, which refers to its share of batches.
func appendRawBlocks(blocks, parts []Block, batches []Batch) []Block {
	sources := make([]batch.Batch, 0, len(batches))
	for _, block := range parts {
		block.maxTimestamp = noTimestamp
		for size := 0; size < block.RawBytes; batches = batches[1:] {
			data := batches[0].Data
			sources, size, block.maxTimestamp = append(sources, data), size+len(data), max(block.maxTimestamp, data.GetMaxTimestamp())
		}
		block.sources, sources = sources, sources[len(sources):]
		blocks = append(blocks, block)
	}
	return blocks
}
