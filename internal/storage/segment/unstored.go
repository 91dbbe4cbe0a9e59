package segment

// EncodeRange returns the blocks that a read of bounds would return if the store held batches, which are consecutive and all
// overlap bounds. It does no I/O.
func (s *Store) EncodeRange(batches []Batch, bounds Range) (blocks []Block, err error) {
	for _, block := range s.options.EncodeBlocks(batches, true) {
		if part := block.intersect(bounds); part.Start < part.End {
			if block, err = block.trim(bounds); err != nil {
				return nil, err
			}
			blocks = append(blocks, block)
		}
	}
	return blocks, nil
}
