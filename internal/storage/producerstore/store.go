// Package producerstore keeps the producers that a replica has evicted from memory, in sorted files (runs) that
// it merges, verifies and copies from other replicas in small background jobs.
//
// Evictions are numbered by the group's log and equal on all replicas; the runs are each replica's own. A gap is
// a range of evictions that neither a run nor memory holds, so a damaged run becomes a gap by being dropped.
package producerstore

import (
	"cmp"
	"math"
	"slices"
	"time"

	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/wire"
)

// Host is the node around a store.
type Host interface {
	Now() time.Duration
	// NewNonce returns a random number.
	NewNonce() uint64
	// SubmitJob keeps the store's directory until the job is done.
	SubmitJob(job iosched.Job)
	// StartJob is SubmitJob without pacing, for the few blocks that an append waits for.
	StartJob(job iosched.Job)
	// HasDiskSpace reports whether merges and transfers may start.
	HasDiskSpace() bool
	// ListSources returns the other replicas that can be asked for runs.
	ListSources() []Source
	// HandleChange follows the end of a lookup, and a change of the runs.
	HandleChange()
	// HandleDamage follows the loss of the run at path.
	HandleDamage(path string, err error)
	// HandleError follows any other failure. The store tries again.
	HandleError(err error)
}

type run struct {
	header
	filter filter
	// verifyTime is when the run is next read whole, or 0 if it has not been since the store was opened.
	verifyTime time.Duration
}

// eviction is records that no run holds yet. They are immutable.
type eviction struct {
	segment.Range
	records []Record
	indexes map[Key]int // into records; built by the first lookup
	// isVolatile means that the WAL lacks the eviction too.
	isVolatile bool
}

// Store belongs to the loop. The zero value collects evictions, and uses the disk only after Start.
type Store struct {
	evictionCount int64
	dropped       Expiry
	unwritten     []*eviction
	runs          []*run // by range; none contains another
	gaps          []segment.Range
	lookups       map[Key]*lookup
	// retainedLookupCount is this store's part of the budget's, until lookupExpiryTime.
	retainedLookupCount int
	lookupExpiryTime    time.Duration

	host      Host
	budget    *Budget
	directory directory // each job uses a copy
	isLoaded  bool
	isClosed  bool
	background
}

// Start gives the store its directory, in which it ignores the files of others.
func (s *Store) Start(host Host, budget *Budget, fs vfs.FS, path string) {
	s.host, s.budget, s.directory = host, budget, directory{fs: fs, path: path}
	s.lookups, s.failuresByRun = map[Key]*lookup{}, map[runID]readFailures{}
}

// IsStarted reports whether Start was called.
func (s *Store) IsStarted() bool { return s.host != nil }

// Close returns the store's share of the budget. No job is submitted afterwards.
func (s *Store) Close() {
	if s.isClosed {
		return
	}
	s.isClosed = true
	s.setRetainedLookupCount(0)
	for _, held := range s.runs {
		s.budget.releaseFilter(held.filter)
	}
	if s.evictionWriter != nil {
		s.endWriter(s.evictionWriter, false)
	}
	s.endMerge(false)
	s.endTransfer(false)
	s.endVerification()
}

// SetCommitted sets how many evictions the store must hold, and which records it must no longer return.
func (s *Store) SetCommitted(evictionCount int64, dropped Expiry) {
	s.evictionCount, s.dropped = evictionCount, dropped
	clear(s.lookups)
	s.refreshGaps()
}

// AddEviction takes the records of the committed eviction with this number. isVolatile means that a replay of
// the WAL would not repeat the call.
func (s *Store) AddEviction(number int64, records []Record, isVolatile bool) {
	for i := range records {
		records[i].eviction, records[i].hash = number, records[i].computeHash()
		delete(s.lookups, records[i].Key)
	}
	added := &eviction{Range: segment.Range{Start: number, End: number + 1}, records: records, isVolatile: isVolatile}
	s.unwritten, s.evictionCount = append(s.unwritten, added), added.End
	s.refreshGaps()
}

func (s *Store) listWrittenRanges() (ranges []segment.Range) {
	for _, held := range s.runs {
		ranges = append(ranges, held.Range)
	}
	return ranges
}

// subtractRanges returns what none of removed covers of whole. It sorts removed, whose elements may overlap.
func subtractRanges(whole segment.Range, removed []segment.Range) []segment.Range {
	slices.SortFunc(removed, func(a, b segment.Range) int { return cmp.Compare(a.Start, b.Start) })
	return whole.Subtract(removed)
}

func (s *Store) refreshGaps() {
	held := s.listWrittenRanges()
	s.unwritten = slices.DeleteFunc(s.unwritten, func(e *eviction) bool { return len(subtractRanges(e.Range, held)) == 0 })
	for _, e := range s.unwritten {
		held = append(held, e.Range)
	}
	s.gaps = subtractRanges(segment.Range{End: s.evictionCount}, held)
}

// HasGaps reports whether the store lacks a committed eviction. Runs count once it has loaded them.
func (s *Store) HasGaps() bool { return len(s.gaps) > 0 }

// GetGaps returns the committed evictions that the store lacks.
func (s *Store) GetGaps() []segment.Range { return s.gaps }

// IsComplete reports whether every committed eviction is in a run or in the WAL.
func (s *Store) IsComplete() bool {
	return !s.HasGaps() && !slices.ContainsFunc(s.unwritten, func(e *eviction) bool { return e.isVolatile })
}

// Status describes a store.
type Status struct {
	// RecordCount counts a producer once for each run that holds it.
	RecordCount    int64
	UnwrittenCount int
	StoredBytes    int64
	OldestTime     int64
	// IsSettled means that each run has been verified, and has no dropped record.
	IsSettled bool
}

// GetStatus returns the current figures.
func (s *Store) GetStatus() Status {
	status := Status{OldestTime: math.MaxInt64, IsSettled: true}
	for _, held := range s.runs {
		status.RecordCount += held.recordCount
		status.StoredBytes += held.blockCount * blockBytes
		status.OldestTime = min(status.OldestTime, held.oldestTime)
		status.IsSettled = status.IsSettled && held.verifyTime != 0 && !s.mayHoldDropped(held)
	}
	for _, e := range s.unwritten {
		status.UnwrittenCount += len(e.records)
	}
	return status
}

// VisitUnwritten visits the records that no run holds, the newest first. visit does not modify them.
func (s *Store) VisitUnwritten(visit func(*Record)) {
	for _, e := range slices.Backward(s.unwritten) {
		for i := range e.records {
			visit(&e.records[i])
		}
	}
}

// EncodeUnwritten writes the evictions that the WAL must keep, or nothing if there is none.
func (s *Store) EncodeUnwritten(w *wire.Writer) {
	for _, e := range s.unwritten {
		encodeRange(w, e.Range)
		w.PutCount(len(e.records))
		for i := range e.records {
			e.records[i].encode(w)
		}
	}
}

// DecodeUnwritten reads the rest of r, which EncodeUnwritten wrote. Values alias its buffer.
func (s *Store) DecodeUnwritten(r *wire.Reader) {
	for len(r.Buffer) > 0 {
		decoded := &eviction{Range: decodeRange(r)}
		for count := r.GetCount(); count > 0 && r.Err == nil; count-- {
			decoded.records = append(decoded.records, decodeRecord(r))
		}
		s.unwritten = append(s.unwritten, decoded)
	}
	s.refreshGaps()
}

// InheritEvictions prepares a new store to take over the directory of earlier in the recovery of a group. It
// declares the gaps empty, and reports whether there was one. The returned count includes the runs that are ahead of
// the recovered log, whose numbers must not be assigned again.
func (s *Store) InheritEvictions(earlier *Store) (evictionCount int64, hasLoss bool) {
	s.unwritten = slices.Clone(earlier.unwritten)
	held := earlier.listWrittenRanges()
	for _, e := range s.unwritten {
		held = append(held, e.Range)
	}
	for _, evictions := range held {
		s.evictionCount = max(s.evictionCount, evictions.End)
	}
	s.gaps = nil
	if earlier.isLoaded {
		s.gaps = subtractRanges(segment.Range{End: s.evictionCount}, held)
	}
	hasLoss = s.HasGaps()
	s.AbandonGaps()
	return s.evictionCount, hasLoss
}

// AbandonGaps declares that the missing evictions have no records.
func (s *Store) AbandonGaps() {
	for _, gap := range s.gaps {
		s.unwritten = append(s.unwritten, &eviction{Range: gap})
	}
	s.refreshGaps()
}
