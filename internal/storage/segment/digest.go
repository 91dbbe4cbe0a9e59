package segment

import "pacelog/internal/storage/vfs"

// GetDigests returns the log's running digests at the ends of b. Either may be UnknownDigest.
func (b *Block) GetDigests() (before, after uint64) { return b.digestBefore, b.digestAfter }

// ReadDigest returns the running digest of the batches below offset, or UnknownDigest. It reads one span.
func (s *Store) ReadDigest(offset int64) (digest uint64, usage vfs.Usage, err error) {
	blocks, _, err := s.readRun(Range{offset - 1, offset}, readBudget{}, &usage)
	if err != nil {
		return UnknownDigest, usage, err
	}
	trimmed, err := blocks[0].trimWithCodec(Range{End: offset}, codecRaw)
	return trimmed.digestAfter, usage, err
}

// WithCompactionPoint returns b with another compaction point and unknown digests, without compressing it again.
func (b Block) WithCompactionPoint(compactionPoint int64) Block {
	b.CompactionPoint, b.digestBefore, b.digestAfter = compactionPoint, UnknownDigest, UnknownDigest
	b.encodePayload(b.getPayload(), b.getCodec())
	return b
}

// EncodeFiltered returns a block for the range of source that holds only the concatenated batches raw.
func (o Options) EncodeFiltered(source *Block, raw []byte, compactionPoint int64) Block {
	filtered := Block{Range: source.Range, CompactionPoint: compactionPoint, AppendTime: source.AppendTime}
	return o.applyDefaults().encodeBlock(filtered, raw, o.getBestCodec())
}
