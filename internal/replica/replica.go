// Package replica is one group on one node: it assigns offsets, deduplicates producers, keeps the
// replicated state and the committed batches that are not yet durable in segments, and knows its gaps.
package replica

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/largebatch"
	"pacelog/internal/raft"
	"pacelog/internal/storage/producerstore"
	"pacelog/internal/storage/segment"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// Host is the node around a replica.
type Host interface {
	raft.Host
	GetWallTime() time.Time
	// GetAppendTime returns the time from which a new batch's age counts. It is never before GetWallTime.
	GetAppendTime() time.Time
	// GetCatalogGeneration returns Version.Generation of the node's catalog.
	GetCatalogGeneration() uint64
	// MayPrecedeRecovery reports that the node takes part in a recovery of the metadata group which that catalog lacks.
	MayPrecedeRecovery() bool
	// GetTopicGroupCount returns the number of groups of the replica's topic in that catalog, or 0 if it is unknown.
	GetTopicGroupCount() int
	// HasRetainedGroups reports whether that topic has count.Number groups from count.Generation or earlier.
	HasRetainedGroups(count Version) bool
	// GetPredecessorEndTime returns the time, in Unix milliseconds, until which an earlier group of the same topic
	// name and partition may have acknowledged appends, or 0.
	GetPredecessorEndTime() int64
	// ReserveProducerMemory admits a new producer, or returns an error that wraps ErrProducerMemory.
	ReserveProducerMemory(byteCount int) error
	// IsOwnerRevoked reports whether the producer names of owner are known to be released, which is final.
	IsOwnerRevoked(owner uint64) bool
	// IsSameUser reports whether revokedOwner belonged to an earlier user called name, a NamedProducer.RecreatedUser.
	IsSameUser(revokedOwner uint64, name string) bool
	// GetCurrentOwner translates the owner of a named producer whose last append, at offset, may be from another cluster.
	GetCurrentOwner(stored uint64, offset int64) uint64
}

// Replica belongs to the node's loop.
type Replica struct {
	consensus     *raft.Group
	drafter       largebatch.Drafter // enabled from a proposal until the next leader's first entry
	host          Host
	state         State
	producers     producerTable
	evicted       producerstore.Store
	recent        recentBatches
	localCoverage localCoverage
	bypass        walBypass
	salvage       salvageState
	// firstUnappliedOffset is nil unless a salvage or AdoptStoredRecords has skipped entries.
	firstUnappliedOffset *int64
	// snapshotVersion lacks its Generation.
	snapshotVersion SnapshotVersion
	// minDurableIndex is raft.Group.GetMinDurableIndex as of the last applied retention entry that has it, or 0.
	minDurableIndex uint64
	// hasReportedBound means that ResolvePreviousAppend has answered since the last StartGroupCountCheck.
	isCheckingGroupCount, hasReportedBound bool

	// Leader only: the log's end, the newest values in it, and the producers with entries above the commit index.
	proposedOffset          int64
	proposedSettings        Settings
	proposedGroupCount      Version
	proposedGroupCountIndex uint64
	proposedPlacement       Placement
	proposedTimeFloors      []segment.TimeFloor
	proposedClusterVersion  version.Cluster
	proposedEviction        proposedEviction
	proposedTransactions    proposedTransactions
	pendingProducers        map[producerKey]*producer
	waiters                 []waiter
}

// pendingProducerPool recycles the elements of pendingProducers, of which most appends need one.
var pendingProducerPool = sync.Pool{New: func() any { return new(producer) }}

// New returns the replica self at checkpoint. The caller saves it with SaveBase before anything else.
func New(host Host, self raft.Member, checkpoint *raft.Checkpoint) (*Replica, error) {
	r := newReplica(host)
	var err error
	r.consensus, err = raft.NewGroup(host, r, self, checkpoint)
	return r, err
}

func newReplica(host Host) *Replica {
	return &Replica{host: host, localCoverage: localCoverage{coverage: &segment.Coverage{}}}
}

// NewFirstCheckpoint returns the checkpoint of an empty log.
func NewFirstCheckpoint(membership *raft.Membership) *raft.Checkpoint {
	empty := Replica{state: State{MaxExpiredProducerID: -1}}
	return &raft.Checkpoint{Membership: membership, State: empty.EncodeState()}
}

// GetState returns the replicated state at the commit index. The caller does not modify it.
func (r *Replica) GetState() *State { return &r.state }

// IsWellFormed implements raft.StateMachine. The leader has validated the records themselves.
func (r *Replica) IsWellFormed(entry *raft.Entry) bool {
	if entry.Kind == entryRestore {
		return isWellFormedRestore(entry)
	}
	if !isBatchKind(entry.Kind) {
		return entry.Kind >= raft.EntryLeader && entry.Kind < entryKindEnd
	}
	data, named := splitBatchEntry(entry)
	if named != nil && len(named.Name) > MaxProducerNameBytes {
		return false
	}
	return len(data) >= batch.HeaderBytes && data.GetSize() == len(data) && data.GetOffsetCount() > 0
}

// Apply implements raft.StateMachine.
func (r *Replica) Apply(entry *raft.Entry) int64 {
	switch entry.Kind {
	case entryBatch, entryNamedBatch:
		r.applyBatch(entry)
	case entryRetention, entryTaggedRetention:
		r.applyRetention(entry)
	case entryExpiry:
		r.applyExpiry(entry)
	case entrySettings:
		r.state.Settings.applyEntry(entry)
	case entryPlacement:
		r.state.Placement = decodePlacement(&wire.Reader{Buffer: entry.Data})
	case entryTimeFloors:
		r.state.decodeTimeFloors(&wire.Reader{Buffer: entry.Data})
	case entryGroupCount:
		r.applyGroupCount(entry)
	case entryClusterVersion:
		r.applyClusterVersion(entry)
	case entryEviction:
		r.applyEviction(entry)
	case entryRestore:
		r.applyRestore(entry)
	case entryLoss:
		r.state.addLostRanges(decodeRanges(&wire.Reader{Buffer: entry.Data}))
	case entryDrop:
		r.applyDrop(entry)
	case entryBegin:
		r.applyBegin(entry)
	case raft.EntryLeader:
		r.drafter.SetEnabled(false)
		r.applyLeaderChange(entry)
	case raft.EntryMembership: // consensus applies it
	default:
		panic(fmt.Sprintf("replica: entry %d has kind %d, which Apply does not handle", entry.Index, entry.Kind))
	}
	return r.state.NextOffset
}

func (r *Replica) applyBatch(entry *raft.Entry) {
	data, incoming := decodeBatchEntry(entry)
	if incoming.isIdempotent() {
		p := r.producers.getOrCreate(incoming.key)
		p.record(&incoming, data.GetBaseOffset(), entry.Time)
		r.noteNamedAppend(p)
		r.releasePending(incoming.key, entry.Index)
	}
	if data.IsTransactional() {
		r.state.applyTransactionalBatch(data)
		r.salvage.noteTransactionalBatch(data)
	}
	r.recent.add(segment.Batch{
		Data: data, AppendTime: entry.Time, DigestBefore: r.state.Digest, Location: getBatchLocation(entry), Columnar: entry.GetColumnar(),
	})
	r.markIfOptional(entry.Index)
	r.state.NextOffset, r.state.Digest = data.GetNextOffset(), data.ExtendDigest(r.state.Digest)
}

func (r *Replica) releasePending(key producerKey, appliedIndex uint64) {
	if pending := r.pendingProducers[key]; pending != nil && pending.lastIndex <= appliedIndex {
		delete(r.pendingProducers, key)
		pendingProducerPool.Put(pending)
	}
}

// NewLeaderEntry implements raft.StateMachine. The new leader's uncommitted entries will commit, so
// offsets and deduplication continue from them.
func (r *Replica) NewLeaderEntry(cause raft.Cause) raft.Entry {
	r.proposedOffset, r.pendingProducers = r.state.NextOffset, map[producerKey]*producer{}
	r.proposedSettings, r.proposedGroupCount, r.proposedPlacement = r.state.Settings, r.state.GroupCount, r.state.Placement
	r.proposedTimeFloors, r.proposedGroupCountIndex = r.state.TimeFloors, 0
	r.proposedClusterVersion = r.state.GetClusterVersion()
	r.proposedEviction = proposedEviction{bound: r.state.evictions.bound}
	r.resetProposedTransactions()
	entries := r.consensus.GetUncommittedEntries()
	for i := range entries {
		switch entry := &entries[i]; entry.Kind {
		case entrySettings:
			r.proposedSettings.applyEntry(entry)
		case entryPlacement:
			r.proposedPlacement = decodePlacement(&wire.Reader{Buffer: entry.Data})
		case entryClusterVersion:
			r.proposedClusterVersion = decodeClusterVersion(entry)
		case entryGroupCount:
			r.proposedGroupCount, r.proposedGroupCountIndex = decodeVersion(&wire.Reader{Buffer: entry.Data}), entry.Index
		case entryEviction:
			r.noteProposedEviction(entry)
		case entryRestore:
			r.noteProposedRestore(entry)
		case entryBegin:
			r.proposedTransactions.applyBegin(entry)
		case entryBatch, entryNamedBatch:
			data, incoming := decodeBatchEntry(entry)
			r.recordPending(data, &incoming, entry.Index)
		}
	}
	var w wire.Writer
	w.PutInt(int64(r.consensus.GetSelf().Node))
	w.PutString(cause.Reason)
	w.PutString(cause.Detail)
	if r.proposedGroupCount.Number != 0 {
		w.PutBool(true) // see proposeLowerGroupCount
	}
	return raft.Entry{Kind: raft.EntryLeader, Time: r.host.GetWallTime().UnixMilli(), Data: w.Buffer}
}

func (r *Replica) recordPending(data batch.Batch, incoming *producerSequence, index uint64) {
	r.proposedOffset = data.GetNextOffset()
	if data.IsTransactional() {
		r.proposedTransactions.addBatch(data)
	}
	if !incoming.isIdempotent() {
		return
	}
	pending := r.pendingProducers[incoming.key]
	if pending == nil {
		pending = pendingProducerPool.Get().(*producer)
		*pending = producer{key: incoming.key}
		if committed := r.producers.byKey.findProducer(incoming.key); committed != nil {
			*pending = *committed
		}
		r.pendingProducers[incoming.key] = pending
	}
	pending.record(incoming, data.GetBaseOffset(), 0)
	pending.lastIndex = index
}

func isBatchKind(kind raft.EntryKind) bool { return kind == entryBatch || kind == entryNamedBatch }

// HasRecords reports whether any of entries holds a record batch.
func HasRecords(entries []raft.Entry) bool {
	return slices.ContainsFunc(entries, func(entry raft.Entry) bool { return isBatchKind(entry.Kind) })
}

// GetBatch returns the record batch of entry, or nil for a control entry.
func GetBatch(entry *raft.Entry) batch.Batch {
	if !isBatchKind(entry.Kind) {
		return nil
	}
	data, _ := decodeBatchEntry(entry)
	return data
}
