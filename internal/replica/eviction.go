package replica

import (
	"fmt"
	"slices"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/raft"
	"pacelog/internal/storage/producerstore"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// From version.Cluster3 on, the producer table holds only recent producers. An eviction entry moves the oldest to
// each replica's producer store. Before such a producer's next append, the leader logs its state in a restore
// entry, so applying an entry never reads the disk and all tables of a group stay equal.

const (
	// maxEvictionLength bounds the producers of one eviction, and so its time on the loop. It is an apply rule.
	maxEvictionLength = 2048
	// evictionSampleLength is how many producers the leader sorts to choose an eviction's bound.
	evictionSampleLength = 256
	// dropDivisor makes each drop cover an eighth of the time since the oldest stored append.
	dropDivisor = 8
)

// evictionState is the replicated state of the producer store.
type evictionState struct {
	count int64
	// bound is above the last offset of every producer that was evicted. Each eviction takes producers below it.
	bound int64
	// maxID is the highest evicted Kafka producer ID.
	maxID int64
	// groupCountOffset is where State.GroupCount was committed.
	groupCountOffset int64
	// dropped selects the evicted producers that are forgotten.
	dropped Expiry
}

func encodeEvictionState(s *State, w *wire.Writer) {
	w.PutInt(s.evictions.count)
	w.PutInt(s.evictions.bound)
	w.PutInt(s.evictions.maxID)
	w.PutInt(s.evictions.groupCountOffset)
	s.evictions.dropped.Encode(w)
}

func decodeEvictionState(s *State, r *wire.Reader) {
	s.evictions = evictionState{r.GetInt(), r.GetInt(), r.GetInt(), r.GetInt(), producerstore.DecodeExpiry(r)}
}

func (k producerKey) toStoreKey() producerstore.Key { return producerstore.Key{ID: k.id, Name: k.name} }

func (p *producer) getLastOffset() int64 { return p.window[0].offset }

// GetProducerStore returns the evicted producers. The host starts, ticks and closes it.
func (r *Replica) GetProducerStore() *producerstore.Store { return &r.evicted }

// HasEvictedProducers reports whether the producer store is in use.
func (r *Replica) HasEvictedProducers() bool { return r.state.evictions.count > 0 }

// HandleProducerStoreChange updates the replica's completeness.
func (r *Replica) HandleProducerStoreChange() {
	r.localCoverage.isStale = true
	r.RefreshGaps(nil)
}

// UsesProducerStore reports whether the leader may evict producers, which the state of version.Cluster2 cannot record.
func (r *Replica) UsesProducerStore() bool { return r.GetProposedClusterVersion() >= version.Cluster3 }

// EvictProducers proposes an eviction that leaves about three quarters of maxCount and maxBytes, if the table is above
// either. It requires CanPropose and UsesProducerStore.
func (r *Replica) EvictProducers(maxCount, maxBytes int) {
	list := r.producers.list
	limit := min(maxCount, maxBytes/(producerBytes+r.producers.nameBytes/max(len(list), 1)))
	if len(list) <= limit {
		return
	}
	var offsets []int64
	for i := 0; i < len(list); i += 1 + len(list)/evictionSampleLength {
		offsets = append(offsets, list[i].getLastOffset())
	}
	slices.Sort(offsets)
	evictedCount := min(len(list)-limit*3/4, maxEvictionLength)
	r.proposeEviction(offsets[(evictedCount-1)*len(offsets)/len(list)] + 1)
}

// proposeEviction does nothing while the previous eviction is uncommitted.
func (r *Replica) proposeEviction(bound int64) {
	if r.proposedEviction.index > r.consensus.GetCommitIndex() {
		return
	}
	number := r.state.evictions.count
	for _, entry := range r.consensus.GetUncommittedEntries() {
		if entry.Kind == entryEviction {
			number++
		}
	}
	var w wire.Writer
	w.PutInt(number)
	w.PutInt(bound)
	entry := raft.Entry{Kind: entryEviction, Data: w.Buffer}
	entry.Index = r.consensus.Propose(entry)
	r.noteProposedEviction(&entry)
}

// proposedEviction is the last eviction in the leader's log.
type proposedEviction struct {
	index uint64
	bound int64
}

func decodeEviction(entry *raft.Entry) (number, bound int64) {
	reader := wire.Reader{Buffer: entry.Data}
	return reader.GetInt(), reader.GetInt()
}

func (r *Replica) noteProposedEviction(entry *raft.Entry) {
	_, bound := decodeEviction(entry)
	r.proposedEviction = proposedEviction{entry.Index, max(r.proposedEviction.bound, bound)}
}

func (r *Replica) applyEviction(entry *raft.Entry) {
	number, bound := decodeEviction(entry)
	isVolatile := r.bypass.isEnabled || r.consensus != nil && r.consensus.IsCopyOptional(entry.Index)
	r.moveToStore(number, bound, entry.Term, nil, isVolatile)
}

// moveToStore gives each record the generation of term, unless scanned shows a later one for its last append.
func (r *Replica) moveToStore(number, bound int64, term uint64, scanned generationStarts, isVolatile bool) {
	state := &r.state.evictions
	var records []producerstore.Record
	var values wire.Writer
	r.producers.deleteMatching(func(p *producer) bool {
		if p.getLastOffset() >= bound || len(records) == maxEvictionLength {
			return false
		}
		start := len(values.Buffer)
		value := *p
		value.key, value.lastTime = producerKey{}, 0 // the record has them
		value.encodeWhole(&values, r.state.usesTaggedFields(), r.state.getStoredBounds(p))
		records = append(records, producerstore.Record{
			Key: p.key.toStoreKey(), Time: p.lastTime, Offset: p.getLastOffset(), Value: values.Buffer[start:],
			Generation: max(raft.GetGeneration(term), scanned.findGeneration(p.getLastOffset())),
		})
		state.maxID = max(state.maxID, p.key.id)
		return true
	})
	state.count, state.bound = number+1, max(state.bound, bound)
	r.evicted.AddEviction(number, records, isVolatile)
	r.localCoverage.isStale = true
}

func (s *State) noteGroupCountOffset() {
	if s.GetClusterVersion() >= version.Cluster3 {
		s.evictions.groupCountOffset = s.NextOffset
	}
}

// updatePreviousAppend applies a group count that was committed while p was not in the table.
func (r *Replica) updatePreviousAppend(p *producer, bounds storedBounds) {
	if p.getLastOffset() < r.state.evictions.groupCountOffset {
		p.savePreviousAppend()
	}
	if p.beforeGroupCount != nil && bounds.origin == r.state.boundsOrigin {
		p.beforeGroupCount.earlier = bounds.list
	}
}

func decodeEvicted(record *producerstore.Record) (*producer, storedBounds, error) {
	reader := wire.Reader{Buffer: record.Value}
	p, bounds := decodeWholeProducer(&reader)
	if reader.Err != nil {
		return nil, bounds, fmt.Errorf("%w: the record of producer %v: %w", ErrProducerUnavailable, record.Key, reader.Err)
	}
	p.key, p.lastTime = producerKey{record.ID, record.Name}, record.Time
	return &p, bounds, nil
}

// MayLoadProducer reports whether Deduplicate could need the producer store for the append of data.
func (r *Replica) MayLoadProducer(data batch.Batch, named *NamedProducer) bool {
	if !r.HasEvictedProducers() {
		return false
	}
	incoming := newProducerSequence(data, 0, named, 0)
	return incoming.isIdempotent() && r.pendingProducers[incoming.key] == nil && r.producers.byKey.findProducer(incoming.key) == nil &&
		incoming.key.id <= r.state.evictions.maxID
}

// findCommitted returns the committed state of a producer, or nil. The caller does not modify it. The error is
// ErrProducerLoading or ErrProducerUnavailable.
func (r *Replica) findCommitted(key producerKey) (*producer, error) {
	if p := r.producers.byKey.findProducer(key); p != nil || !r.HasEvictedProducers() || key.id > r.state.evictions.maxID {
		return p, nil
	}
	record, err := r.evicted.FindRecord(key.toStoreKey())
	if record == nil {
		return nil, err
	}
	return r.decodeCommitted(record)
}

// decodeCommitted returns the part of record that the log still has, or nil.
func (r *Replica) decodeCommitted(record *producerstore.Record) (*producer, error) {
	p, bounds, err := decodeEvicted(record)
	if err != nil {
		return nil, err
	}
	// A file can outlive the appends that it describes, and a retry of those is no duplicate.
	p.truncateWindow(r.getGenerationEnd(record.Generation))
	if p.windowCount == 0 {
		return nil, nil
	}
	r.updatePreviousAppend(p, bounds)
	return p, nil
}

// proposeRestore precedes the next append of known. It logs that state if the table may lack it by then, or with
// hasNewOwner, because the append of another owner would discard the remembered ones.
func (r *Replica) proposeRestore(known *producer, hasNewOwner bool) {
	if known == nil || known.getLastOffset() >= r.proposedEviction.bound && !hasNewOwner {
		return
	}
	var bounds storedBounds
	if known.lastIndex == 0 { // a pending copy may predate the committed group count
		bounds = r.state.getStoredBounds(known)
	}
	r.proposeProducerState(known, bounds)
}

func (r *Replica) proposeProducerState(known *producer, bounds storedBounds) {
	var w wire.Writer
	known.encodeWhole(&w, r.proposedClusterVersion >= version.Cluster5, bounds)
	entry := raft.Entry{Kind: entryRestore, Data: w.Buffer}
	entry.Index = r.consensus.Propose(entry)
	r.noteProposedRestore(&entry)
}

func (r *Replica) noteProposedRestore(entry *raft.Entry) {
	restored, _ := decodeWholeProducer(&wire.Reader{Buffer: entry.Data})
	restored.lastIndex = entry.Index
	r.pendingProducers[restored.key] = &restored
}

func isWellFormedRestore(entry *raft.Entry) bool {
	reader := wire.Reader{Buffer: entry.Data}
	restored, _ := decodeWholeProducer(&reader)
	return reader.Err == nil && len(restored.key.name) <= MaxProducerNameBytes
}

func (r *Replica) applyRestore(entry *raft.Entry) {
	restored, bounds := decodeWholeProducer(&wire.Reader{Buffer: entry.Data})
	r.updatePreviousAppend(&restored, bounds)
	*r.producers.getOrCreate(restored.key) = restored
	r.evicted.ReleaseLookup(restored.key.toStoreKey())
	r.releasePending(restored.key, entry.Index)
}

// DropProducers proposes to forget the oldest evicted producers that expiry covers, if the store is above maxBytes.
// now is in Unix milliseconds. It requires CanPropose.
func (r *Replica) DropProducers(maxBytes, now int64, expiry Expiry) {
	status, dropped := r.evicted.GetStatus(), r.state.evictions.dropped
	if status.StoredBytes <= maxBytes || !status.IsSettled {
		return
	}
	// A drop rewrites the store, so it waits until a whole step has expired.
	advance := func(droppedBefore, expiredBefore int64) int64 {
		oldest := max(status.OldestTime, droppedBefore)
		if next := oldest + 1 + (now-oldest)/dropDivisor; next <= expiredBefore {
			return max(next, droppedBefore)
		}
		return droppedBefore
	}
	next := Expiry{
		KafkaBefore: advance(dropped.KafkaBefore, min(expiry.KafkaBefore, now-minDropAge.Milliseconds())),
		NamedBefore: advance(dropped.NamedBefore, expiry.NamedBefore),
	}
	if next != dropped {
		var w wire.Writer
		next.Encode(&w)
		r.consensus.Propose(raft.Entry{Kind: entryDrop, Data: w.Buffer})
	}
}

func (r *Replica) applyDrop(entry *raft.Entry) {
	state, next := &r.state.evictions, producerstore.DecodeExpiry(&wire.Reader{Buffer: entry.Data})
	if next.KafkaBefore > state.dropped.KafkaBefore {
		r.permitResuming(time.UnixMilli(next.KafkaBefore))
	}
	if entry.Time != 0 { // from AbandonProducers
		r.permitResuming(time.UnixMilli(entry.Time))
		r.state.LastRecovery.Offset = max(r.state.LastRecovery.Offset, state.bound)
	}
	state.mergeDropped(next)
	r.evicted.SetCommitted(state.count, state.dropped)
}

func (s *evictionState) mergeDropped(other Expiry) {
	s.dropped.KafkaBefore = max(s.dropped.KafkaBefore, other.KafkaBefore)
	s.dropped.NamedBefore = max(s.dropped.NamedBefore, other.NamedBefore)
}

// permitResuming makes MayHaveExpired true for the evicted Kafka producers whose ID was issued by issueTime.
func (r *Replica) permitResuming(issueTime time.Time) {
	maxID := min(r.state.evictions.maxID, NewProducerID(issueTime.Add(maxIssueSkew), -1))
	r.state.MaxExpiredProducerID = max(r.state.MaxExpiredProducerID, maxID)
}
