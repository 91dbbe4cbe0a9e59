package compaction

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/zeebo/xxh3"

	"pacelog/internal/batch"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

const (
	// Between half of maxSampleCount and all of it, the share of garbage has a standard error of at most 0.016.
	maxSampleCount = 2048
	// If deletions leave fewer than minSampleCount, the rest of the log is sampled again.
	minSampleCount   = maxSampleCount / 8
	minIntervalBytes = 64
)

// sample stands for about Sampler.intervalBytes of the log. A larger record has several.
type sample struct {
	keyHash         uint64
	offset          int64
	replacingOffset int64 // of the key's next record, or noOffset
	isTombstone     bool
}

// Sampler estimates how much of a store a pass would remove, in constant memory. It reads each record once, picks
// records with a probability proportional to their size, and notes which of those a later record replaces. A wrong
// estimate changes only the time of a pass. It is not safe for concurrent use, nor beside a Job.
type Sampler struct {
	blockReader
	samples       []sample // in offset order
	intervalBytes int64
	skippedBytes  int64 // until the next sample
	random        rand.PCG
	liveKeys      map[uint64]int // the first index in samples of each record that is not replaced; nil until needed
	purgedThrough int64          // of the store, at the last step
	unsavedBytes  int64          // stored bytes read since the last save
	// peakLiveBytes is the highest estimate since the store was compacted through peakStart.
	peakLiveBytes, peakStart int64
}

// Estimate describes the log below End, in uncompressed bytes.
type Estimate struct {
	End          int64
	TotalBytes   int64
	GarbageBytes int64 // the part that records below End replace, and tombstones that no pass has seen

	peakLiveBytes int64 // among the estimates since the last pass or OpenSampler
}

// UpdateEstimate does no I/O. It covers at least the snapshot, which has no garbage of its own.
func (s *Sampler) UpdateEstimate() Estimate {
	coverage := s.store.GetCoverage()
	s.dropRemovedSamples(coverage)
	estimate := Estimate{End: max(s.offset, coverage.CompactedThrough)}
	// A rewrite changes the size of the records that it keeps, so the samples of each part share that part's size.
	for _, part := range []segment.Range{{End: coverage.CompactedThrough}, {Start: coverage.CompactedThrough, End: estimate.End}} {
		partBytes := CountRawBytes(s.store, part)
		estimate.TotalBytes += partBytes
		estimate.GarbageBytes += int64(float64(partBytes) * s.getGarbageShare(part, coverage.CompactedThrough))
	}
	if s.peakStart != coverage.CompactedThrough {
		s.peakLiveBytes, s.peakStart = 0, coverage.CompactedThrough
	}
	s.peakLiveBytes = max(s.peakLiveBytes, estimate.TotalBytes-estimate.GarbageBytes)
	estimate.peakLiveBytes = s.peakLiveBytes
	return estimate
}

// CountRawBytes returns about the uncompressed size of what store holds of bounds, without I/O.
func CountRawBytes(store *segment.Store, bounds segment.Range) (rawBytes int64) {
	for _, held := range store.GetCoverage().Written {
		rawBytes += store.EstimateRange(segment.Range{Start: max(held.Start, bounds.Start), End: min(held.End, bounds.End)}).RawBytes
	}
	return rawBytes
}

// getGarbageShare includes the tombstones from snapshotEnd on, because only a pass lets them expire.
func (s *Sampler) getGarbageShare(part segment.Range, snapshotEnd int64) float64 {
	sampleCount, garbageCount := 0, 0
	for _, current := range s.samples {
		if current.offset >= part.Start && current.offset < part.End {
			sampleCount++
			if current.replacingOffset != noOffset || current.isTombstone && current.offset >= snapshotEnd {
				garbageCount++
			}
		}
	}
	return float64(garbageCount) / float64(max(sampleCount, 1))
}

// dropRemovedSamples forgets the records that retention or a pass has removed.
func (s *Sampler) dropRemovedSamples(coverage *segment.Coverage) {
	previousCount := len(s.samples)
	s.samples = slices.DeleteFunc(s.samples, func(current sample) bool {
		return len(coverage.Written) == 0 || current.offset < coverage.Written[0].Start ||
			current.isTombstone && current.offset < coverage.PurgedThrough ||
			current.replacingOffset != noOffset && current.replacingOffset < coverage.CompactedThrough
	})
	if len(s.samples) < previousCount {
		s.liveKeys = nil
	}
}

// Step reads about 256 KiB towards bounds.End, a block boundary. bounds.Start is the log start.
func (s *Sampler) Step(bounds segment.Range) (isDone bool, usage vfs.Usage, err error) {
	err = s.guard.runStep(&usage, func() (stepErr error) {
		isDone, stepErr = s.runStep(bounds, &usage)
		return stepErr
	})
	return isDone, usage, err
}

func (s *Sampler) runStep(bounds segment.Range, usage *vfs.Usage) (isDone bool, err error) {
	coverage := s.store.GetCoverage()
	s.dropRemovedSamples(coverage)
	hasMissedTombstones := s.offset < coverage.PurgedThrough && s.purgedThrough < coverage.PurgedThrough
	if hasMissedTombstones || len(s.samples) < minSampleCount && s.intervalBytes > minIntervalBytes {
		s.samples, s.liveKeys, s.offset, s.intervalBytes, s.skippedBytes = nil, nil, 0, minIntervalBytes, 0
	}
	s.offset, s.purgedThrough = max(s.offset, bounds.Start), coverage.PurgedThrough
	if s.offset < bounds.End {
		err = s.readBlocks(bounds.End, usage, func(block *segment.Block, raw []byte) (bool, error) {
			s.unsavedBytes += int64(len(block.Encoded))
			return true, s.addBlock(block, raw)
		})
	}
	if s.guard.isAbandoned {
		return false, ErrAbandoned // the file now belongs to the next sampler
	}
	if isDone = s.offset >= bounds.End; isDone || err != nil {
		s.raw, s.liveKeys = nil, nil
		s.saveIfDue(usage)
	}
	if err != nil {
		return false, fmt.Errorf("sample keys at offset %d: %w", s.offset, err)
	}
	return isDone, nil
}

func (s *Sampler) addBlock(block *segment.Block, raw []byte) error {
	if s.liveKeys == nil {
		s.indexLiveKeys()
	}
	for contained := range batch.Split(raw) {
		recordBytes, err := countRecordBytes(contained)
		if err != nil {
			return err
		}
		if err = contained.VisitKeys(func(record batch.KeyedRecord) {
			if record.Offset >= block.Start && record.Offset < block.End {
				s.addRecord(record, getRecordShare(contained, recordBytes, record))
			}
		}); err != nil {
			return err
		}
	}
	return nil
}

// countRecordBytes returns the uncompressed size of the records of container.
func countRecordBytes(container batch.Batch) (recordBytes int, err error) {
	if !container.IsCompressed() {
		return len(container) - batch.HeaderBytes, nil
	}
	err = container.VisitKeys(func(record batch.KeyedRecord) { recordBytes += record.Bytes })
	return recordBytes, err
}

// getRecordShare returns about how many bytes of container are due to record, which is its part of recordBytes.
func getRecordShare(container batch.Batch, recordBytes int, record batch.KeyedRecord) int {
	payloadShare := record.Bytes * (len(container) - batch.HeaderBytes) / recordBytes
	return max(1, payloadShare+batch.HeaderBytes/container.GetRecordCount())
}

func (s *Sampler) addRecord(record batch.KeyedRecord, recordBytes int) {
	added := sample{offset: record.Offset, replacingOffset: noOffset}
	if record.Key != nil {
		if added.keyHash, added.isTombstone = xxh3.Hash(record.Key), record.IsTombstone; record.IsMarker {
			added.keyHash = hashRecord(record).prefix
		}
		s.markReplaced(added.keyHash, record.Offset)
	}
	for s.skippedBytes -= int64(recordBytes); s.skippedBytes < 0; {
		s.samples = append(s.samples, added)
		s.indexSample(len(s.samples) - 1)
		if len(s.samples) == maxSampleCount {
			s.doubleInterval()
		}
		// A fixed distance could match the period of a producer's keys.
		s.skippedBytes += 1 + int64(s.random.Uint64()%uint64(2*s.intervalBytes))
	}
}

func (s *Sampler) markReplaced(keyHash uint64, replacingOffset int64) {
	first, isSampled := s.liveKeys[keyHash]
	if !isSampled {
		return
	}
	delete(s.liveKeys, keyHash)
	for index := first; index < len(s.samples) && s.samples[index].offset == s.samples[first].offset; index++ {
		s.samples[index].replacingOffset = replacingOffset
	}
}

// doubleInterval keeps a random one of each two samples.
func (s *Sampler) doubleInterval() {
	keptCount := len(s.samples) / 2
	for index := range keptCount {
		s.samples[index] = s.samples[2*index+int(s.random.Uint64()%2)]
	}
	s.samples, s.intervalBytes = s.samples[:keptCount], 2*s.intervalBytes
	s.indexLiveKeys()
}

func (s *Sampler) indexLiveKeys() {
	s.liveKeys = map[uint64]int{}
	for index := range s.samples {
		s.indexSample(index)
	}
}

func (s *Sampler) indexSample(index int) {
	current := s.samples[index]
	if current.replacingOffset == noOffset && (index == 0 || s.samples[index-1].offset != current.offset) {
		s.liveKeys[current.keyHash] = index
	}
}
