package segment

// CountBlocksWithin returns how many of the first blocks fit maxBytes as encoded. The first always counts.
func CountBlocksWithin(blocks []Block, maxBytes int) int {
	for index := range blocks {
		if maxBytes -= len(blocks[index].Encoded); maxBytes < 0 {
			return max(index, 1)
		}
	}
	return len(blocks)
}

// AppendEncoded appends blocks in the form that DecodeBlocks reads.
func AppendEncoded(destination []byte, blocks []Block) []byte {
	for index := range blocks {
		destination = append(destination, blocks[index].Encoded...)
	}
	return destination
}
