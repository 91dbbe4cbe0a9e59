package replica

import (
	"math"
	"slices"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/raft"
	"pacelog/internal/storage/producerstore"
	"pacelog/internal/wire"
)

const (
	// windowLength is how many appends per producer are remembered with their offsets. It equals the most
	// that a Kafka producer keeps in flight.
	windowLength = 5
	// sequenceMask wraps Kafka sequence numbers.
	sequenceMask = math.MaxInt32
	// producerBytes is the most heap that one producer takes, apart from its name; see BenchmarkProducerMemory.
	producerBytes = 304
)

// producerKey is a Kafka producer ID, or a name with ID -1.
type producerKey struct {
	id   int64
	name string
}

// producerSequence is the producer fields of one append.
type producerSequence struct {
	key      producerKey
	owner    uint64
	epoch    int64
	sequence int64
	// check tells a retry from another append: a kafkaCheck, or a named producer's fingerprint.
	check uint64
}

func (s *producerSequence) isNamed() bool { return s.key.name != "" }

func (s *producerSequence) isIdempotent() bool { return s.key.id >= 0 || s.isNamed() }

func newProducerSequence(data batch.Batch, fingerprint batch.Fingerprint, named *NamedProducer, owner uint64) producerSequence {
	if named != nil {
		return producerSequence{producerKey{-1, named.Name}, owner, named.Epoch, named.Sequence, named.Fingerprint}
	}
	if data.IsTransactional() && data.GetBaseSequence() < 0 { // the server has written it, and never retries it
		return producerSequence{key: producerKey{id: -1}}
	}
	check := newKafkaCheck(data.GetOffsetCount(), fingerprint)
	return producerSequence{producerKey{id: data.GetProducerID()}, owner, int64(data.GetProducerEpoch()), int64(data.GetBaseSequence()), uint64(check)}
}

func encodeBatchEntry(data batch.Batch, named *NamedProducer) (raft.EntryKind, []byte) {
	if named == nil {
		return entryBatch, data
	}
	w := wire.Writer{Buffer: make([]byte, 0, len(named.Name)+32+len(data))}
	w.PutString(named.Name)
	w.PutInt(named.Epoch)
	w.PutInt(named.Sequence)
	w.PutUint(named.Fingerprint)
	return entryNamedBatch, append(w.Buffer, data...)
}

func splitBatchEntry(entry *raft.Entry) (batch.Batch, *NamedProducer) {
	if entry.Kind == entryBatch {
		return entry.Data, nil
	}
	r := wire.Reader{Buffer: entry.Data}
	named := &NamedProducer{Name: r.GetString(), Epoch: r.GetInt(), Sequence: r.GetInt(), Fingerprint: r.GetUint()}
	return r.Buffer, named
}

func decodeBatchEntry(entry *raft.Entry) (batch.Batch, producerSequence) {
	data, named := splitBatchEntry(entry)
	return data, newProducerSequence(data, batch.Fingerprint(entry.Fingerprint), named, entry.Owner)
}

type rememberedAppend struct {
	sequence int64
	check    uint64
	offset   int64
}

type producer struct {
	key      producerKey
	owner    uint64
	epoch    int64
	lastTime int64
	// sequenceCount is how many consecutive Kafka sequences this epoch has written.
	sequenceCount int64
	windowCount   int
	window        [windowLength]rememberedAppend // newest first
	// beforeGroupCount is a named producer's last append before State.GroupCount, or nil.
	beforeGroupCount *storedAppend
	// abandoned is the stored batches whose sequences a Kafka client has reused, or nil.
	abandoned *BatchList

	lastIndex uint64 // of the producer's last entry, in the leader's pending copy
}

func (p *producer) record(s *producerSequence, offset, appendTime int64) {
	if s.isNamed() && !p.isOwnedBy(s.owner) {
		p.windowCount, p.beforeGroupCount = 0, nil // the name was released
	}
	if p.epoch != s.epoch {
		p.windowCount, p.sequenceCount, p.abandoned = 0, 0, nil
	}
	if !s.isNamed() {
		p.moveToSequence(s.sequence)
		p.sequenceCount += kafkaCheck(s.check).getOffsetCount()
	}
	p.owner, p.epoch, p.lastTime = s.owner, s.epoch, appendTime
	copy(p.window[1:], p.window[:])
	p.window[0] = rememberedAppend{s.sequence, s.check, offset}
	p.windowCount = min(p.windowCount+1, windowLength)
}

// checkSequence returns nil if s is the producer's next append, and otherwise the outcome of s.
func (p *producer) checkSequence(s *producerSequence) *Outcome {
	switch {
	case !p.isOwnedBy(s.owner):
		return &Outcome{Err: ErrProducerOwner}
	case s.epoch < p.epoch:
		return &Outcome{Err: ErrFencedEpoch}
	case s.epoch > p.epoch && (s.isNamed() || s.sequence == 0):
		return nil
	case s.epoch > p.epoch:
		return &Outcome{Err: ErrSequenceGap}
	case !s.isNamed():
		return p.checkKafkaSequence(s)
	case s.sequence > p.window[0].sequence:
		return nil
	}
	switch index := p.findSequence(s.sequence); {
	case index < 0 || p.window[index].check == floorCheck:
		return &Outcome{Err: ErrSequenceTooOld}
	case p.window[index].check != s.check:
		return &Outcome{Err: ErrSequenceConflict}
	default:
		return &Outcome{BaseOffset: p.window[index].offset, IsDuplicate: true}
	}
}

// producerTable is the committed producers that are not evicted, in the order in which they entered it.
type producerTable struct {
	list      []*producer
	byKey     producerIndex
	nameBytes int
}

func (t *producerTable) getOrCreate(key producerKey) *producer {
	p := t.byKey.findProducer(key)
	if p == nil {
		p = &producer{key: key}
		t.list = append(t.list, p)
		t.byKey.addProducer(p)
		t.nameBytes += len(key.name)
	}
	return p
}

// Expiry holds the leader times before which an idle producer has expired.
type Expiry = producerstore.Expiry

func (p *producer) hasExpired(expiry Expiry) bool {
	return expiry.Covers(p.key.toStoreKey(), p.lastTime)
}

// ExpireProducers proposes to evict the producers that expiry covers. It requires CanPropose and UsesProducerStore.
func (r *Replica) ExpireProducers(expiry Expiry) {
	var bound int64
	for _, p := range r.producers.list {
		if p.hasExpired(expiry) {
			bound = max(bound, p.getLastOffset()+1)
		}
	}
	if bound > 0 {
		r.proposeEviction(bound)
	}
}

// applyExpiry replays an entry of version.Cluster2, which had no producer store.
func (r *Replica) applyExpiry(entry *raft.Entry) {
	expiry := producerstore.DecodeExpiry(&wire.Reader{Buffer: entry.Data})
	r.producers.deleteMatching(func(p *producer) bool {
		hasExpired := p.hasExpired(expiry)
		if hasExpired && mayBeIssued(p.key.id, time.UnixMilli(p.lastTime)) {
			r.state.MaxExpiredProducerID = max(r.state.MaxExpiredProducerID, p.key.id)
		}
		return hasExpired
	})
}

// deleteMatching calls isMatch once for each producer, in order.
func (t *producerTable) deleteMatching(isMatch func(*producer) bool) {
	t.list = slices.DeleteFunc(t.list, func(p *producer) bool {
		if !isMatch(p) {
			return false
		}
		t.byKey.removeProducer(p)
		t.nameBytes -= len(p.key.name)
		return true
	})
	if len(t.list) < cap(t.list)/4 {
		t.list = slices.Clone(t.list)
	}
}

// GetProducerCount returns the number of committed producers in memory.
func (r *Replica) GetProducerCount() int { return len(r.producers.list) }

// GetProducerTableBytes estimates the memory of the committed producers, which an eviction can release.
func (r *Replica) GetProducerTableBytes() int {
	return len(r.producers.list)*producerBytes + r.producers.nameBytes
}

// GetProducerBytes estimates the memory of the producers, a leader's uncommitted ones included.
func (r *Replica) GetProducerBytes() int {
	count := r.evicted.GetStatus().UnwrittenCount
	if r.consensus.GetRole() == raft.Leader {
		count += len(r.pendingProducers)
	}
	return count*producerBytes + r.GetProducerTableBytes()
}

// FindProducer returns the last committed append of a named producer and its base offset, or nil. groupCount
// is as in NamedProducer.
func (r *Replica) FindProducer(name string, owner uint64, groupCount int) (*NamedProducer, int64, error) {
	p, err := r.findCommitted(producerKey{-1, name})
	switch p = r.resolveOwner(p, owner); {
	case r.isStaleGroupCount(groupCount):
		return nil, -1, ErrStaleGroupCount
	case p == nil || r.isReleasedTo(p, owner):
		return nil, -1, err
	case p.owner != owner:
		return nil, -1, ErrProducerOwner
	}
	last, offset := r.findLastStoredAppend(p, p.epoch, p.window[0])
	return last, offset, nil
}

// findLastStoredAppend returns last, an append of p in epoch, or the latest before it that no recovery has given up. If
// p does not remember that one, the sequence is an upper bound and the offset is -1.
func (r *Replica) findLastStoredAppend(p *producer, epoch int64, last rememberedAppend) (*NamedProducer, int64) {
	// A lost sequence that was written again is in the window twice.
	for _, earlier := range p.window[:p.windowCount] {
		if epoch == p.epoch && earlier.sequence < last.sequence && last.check != floorCheck && r.isLost(last) {
			last = earlier
		}
	}
	if last.check != floorCheck && r.isLost(last) {
		if p.epoch == 0 && p.windowCount < windowLength && r.state.LastRecovery.Generation == 0 {
			return nil, -1 // the window has every append of p
		}
		last = rememberedAppend{sequence: last.sequence - 1, check: floorCheck}
	}
	if last.sequence < 0 {
		return nil, -1
	}
	if last.check == floorCheck {
		last.offset = -1
	}
	return &NamedProducer{Name: p.key.name, Epoch: epoch, Sequence: last.sequence, Fingerprint: last.check}, last.offset
}

// isReleasedTo reports whether p, which may be nil, is a revoked user's named producer, which owner may start anew.
func (r *Replica) isReleasedTo(p *producer, owner uint64) bool {
	return p != nil && p.owner != owner && p.key.name != "" && r.host.IsOwnerRevoked(p.owner) && !r.host.IsOwnerRevoked(owner)
}

// checkReleasedName returns nil if incoming may start the released name of p anew. From a re-created user, a copy of a
// remembered append is either a retry or a new event, so it can be neither written nor acknowledged.
func (r *Replica) checkReleasedName(p *producer, incoming *producerSequence, recreatedUser string) error {
	index := p.findSequence(incoming.sequence)
	isCopy := index >= 0 && p.epoch == incoming.epoch && incoming.check != 0 && p.window[index].check == incoming.check
	if isCopy && !r.isLost(p.window[index]) && r.host.IsSameUser(p.owner, recreatedUser) {
		return ErrAmbiguousRetry
	}
	return nil
}
