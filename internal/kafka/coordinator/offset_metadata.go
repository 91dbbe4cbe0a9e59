package coordinator

import (
	"context"
	"maps"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/batch"
)

const (
	// maxResidentMetadataBytes is the most metadata of an offset that stays in memory. A node may have to load every
	// offsets partition, and their limits add up to more than its memory.
	maxResidentMetadataBytes = 64
	// maxPartitionMetadataBytes bounds the sum for one offsets partition, with metadataOverheadBytes for each offset.
	maxPartitionMetadataBytes = 2 << 20
	metadataOverheadBytes     = 80
	metadataReadBytes         = 64 << 10
)

// loadMetadata reads the metadata that only the log holds into offsets, or returns an error code. The caller does not
// hold the mutex.
func (p *offsetsPartition) loadMetadata(ctx context.Context, offsets map[topicPartition]committedOffset) int16 {
	missingKeys := map[int64]topicPartition{} // by recordOffset
	for key, offset := range offsets {
		if offset.evictedBytes > 0 {
			missingKeys[offset.recordOffset] = key
		}
	}
	copyMetadata := func(record *batch.Record) error {
		key, isMissing := missingKeys[record.Offset]
		if !isMissing {
			return nil
		}
		var value kmsg.OffsetCommitValue
		if err := value.ReadFrom(record.Value); err != nil {
			return err
		}
		offset := offsets[key]
		offset.metadata, offset.evictedBytes = value.Metadata, 0
		offsets[key] = offset
		delete(missingKeys, record.Offset)
		return nil
	}
	for _, recordOffset := range slices.Sorted(maps.Keys(missingKeys)) {
		if _, isMissing := missingKeys[recordOffset]; !isMissing {
			continue
		}
		readContext, cancel := context.WithTimeout(ctx, requestTimeout)
		err := p.readRecords(readContext, recordOffset, metadataReadBytes, copyMetadata)
		cancel()
		// Compaction removes the record if a commit has replaced it meanwhile. The client's retry reads that one.
		if _, isMissing := missingKeys[recordOffset]; isMissing || err != nil {
			return kerr.CoordinatorLoadInProgress.Code
		}
	}
	return 0
}
