package segment

import "pacelog/internal/storage/vfs"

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

// WriteAndSync is Write and then Sync.
func (s *Store) WriteAndSync(blocks []Block) (vfs.Usage, error) {
	usage, err := s.Write(blocks)
	if err != nil {
		return usage, err
	}
	syncUsage, err := s.Sync()
	usage.Add(syncUsage)
	return usage, err
}
