package reuse

import (
	"bytes"

	"pacelog/internal/batch"
	"pacelog/internal/storage/segment"
	"pacelog/internal/wire"
)

// conformBlocks turns blocks, whose summary is own, into those that member describes. It returns none if they lack
// any of the member's records.
func conformBlocks(options segment.Options, blocks []segment.Block, own *summary, member *answer) ([]segment.Block, error) {
	switch {
	case !own.matches(&member.summary):
		return filterBlocks(options, blocks, member)
	case own.Digest != segment.UnknownDigest:
		return blocks, nil
	}
	result := make([]segment.Block, len(blocks))
	for index := range blocks {
		result[index] = blocks[index].WithCompactionPoint(member.CompactionPoint)
	}
	return result, nil
}

// filterBlocks keeps the offsets that member lists. The result has no digests: equal records do not prove those equal.
func filterBlocks(options segment.Options, blocks []segment.Block, member *answer) (result []segment.Block, err error) {
	offsets := offsetSetReader{encoded: wire.Reader{Buffer: member.Offsets.Runs}}
	hasher := newRecordHasher(blocks[0].Start, member.RecordCount)
	var raw, filtered []byte
	for index := 0; index < len(blocks) && blocks[index].Start < member.End; index++ {
		block := blocks[index]
		block.End = min(block.End, member.End)
		if raw, err = block.AppendBatches(raw[:0]); err != nil {
			return nil, err
		}
		shouldKeep := func(record batch.KeyedRecord) bool {
			return record.Offset >= block.Start && record.Offset < block.End && offsets.seekOffset(record.Offset)
		}
		filtered = filtered[:0]
		for contained := range batch.Split(raw) {
			if filtered, err = contained.AppendFiltered(filtered, shouldKeep); err != nil {
				return nil, err
			}
		}
		if err = hasher.addBatches(filtered, block.Range); err != nil {
			return nil, err
		}
		if bytes.Equal(filtered, raw) {
			result = append(result, block.WithCompactionPoint(member.CompactionPoint))
		} else {
			result = append(result, options.EncodeFiltered(&block, filtered, member.CompactionPoint))
		}
	}
	if !member.matches(new(hasher.getSummary())) {
		return nil, nil
	}
	return result, nil
}
