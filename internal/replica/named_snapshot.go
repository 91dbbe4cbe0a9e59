package replica

import (
	"pacelog/internal/raft"
	"pacelog/internal/wire"
)

// Stored batches do not name their producer. A snapshot of the producers therefore becomes durable before the segments
// with a named append do, so a recovery without a WAL knows who wrote the records that it keeps. Nothing else reads it.
// A Kafka producer needs the snapshot only once retention or compaction may remove one of its remembered batches.

// SnapshotVersion identifies the content of a snapshot that the log cannot replace.
type SnapshotVersion struct {
	Generation uint64
	// NamedEnd is above the base offset of the last named append that the table has held, and RemovedEnd above that
	// of the last remembered Kafka batch that may be removed.
	NamedEnd, RemovedEnd int64
}

// GetNamedSnapshotVersion changes whenever the snapshot has to be replaced. It is zero if none is needed.
func (r *Replica) GetNamedSnapshotVersion() SnapshotVersion {
	current := r.snapshotVersion
	current.Generation = raft.GetGeneration(r.GetTermAt(r.GetCommitIndex()))
	return current
}

func (r *Replica) noteNamedAppend(p *producer) {
	if p.key.name != "" {
		r.snapshotVersion.NamedEnd = max(r.snapshotVersion.NamedEnd, p.getLastOffset()+1)
	}
}

// noteRemovedBatches follows a change of the log start or the compaction point.
func (r *Replica) noteRemovedBatches() {
	for _, p := range r.producers.list {
		for _, stored := range p.window[:p.windowCount] {
			if p.key.name == "" && stored.offset < max(r.state.LogStart, r.state.CompactionPoint) {
				r.snapshotVersion.RemovedEnd = max(r.snapshotVersion.RemovedEnd, stored.offset+1)
			}
		}
	}
}

// snapshotEvictionsTag marks the evictions, without which the loss of the last producer files would go unnoticed. Earlier
// releases ignore the field.
const snapshotEvictionsTag = 1

// EncodeNamedSnapshot returns the committed producers that no producer file holds.
func (r *Replica) EncodeNamedSnapshot() []byte {
	var producers producerTable
	producers.addUnwrittenProducers(&r.evicted)
	for _, p := range r.producers.list {
		*producers.getOrCreate(p.key) = *p
	}
	var w wire.Writer
	history := r.GetRecentHistory()
	history.Encode(&w)
	if producers.encode(&w, r.state.usesTaggedFields()); r.state.usesTaggedFields() {
		w.PutField(producerFieldsTag, producers.encodeFields)
	}
	if r.HasEvictedProducers() {
		w.PutField(snapshotEvictionsTag, func(w *wire.Writer) { encodeEvictionState(&r.state, w) })
	}
	return w.Buffer
}

// GetNamedSnapshotEnd returns the offset below which snapshot, from the replica's own directory, has every named append.
func (r *Replica) GetNamedSnapshotEnd(snapshot []byte) int64 {
	reader := wire.Reader{Buffer: snapshot}
	history := DecodeRecentHistory(&reader)
	if reader.Err != nil || history.getGeneration() != raft.GetGeneration(r.GetLastTerm()) {
		return 0
	}
	return history.EndOffset
}

// AddNamedSnapshot adds the appends of snapshot that belong to the log of request, and that its replica may lack.
// isOwn means that the snapshot is from that replica's directory, and then it may raise request.Generation.
func (s SharedState) AddNamedSnapshot(snapshot []byte, request *StateRequest, isOwn bool) {
	reader := wire.Reader{Buffer: snapshot}
	history, producers := DecodeRecentHistory(&reader), decodeProducerTable(&reader)
	if isOwn {
		request.Generation = max(request.Generation, s.replica.state.LastRecovery.Generation, history.getGeneration())
	}
	// A recovery reuses offsets.
	if reader.Err != nil || history.getGeneration() != max(request.Generation, request.History.getGeneration()) {
		return
	}
	if isOwn && s.scan != nil && len(s.scan.generations) == 0 { // retention has removed every batch
		s.scan.generations.addStart(history.getGeneration(), 0)
	}
	sharedEnd := request.findSharedEnd(&history, history.EndOffset)
	if isOwn { // A store outlasts only the recoveries from itself, so the generation identifies the log.
		sharedEnd = history.EndOffset
	}
	for tag, field := range reader.GetFields() {
		if tag == producerFieldsTag {
			producers.decodeFields(field)
		} else if tag == snapshotEvictionsTag && isOwn {
			decodeEvictionState(&s.replica.state, field)
		}
	}
	for _, p := range producers.list {
		if p.truncateWindow(sharedEnd); p.windowCount > 0 && p.getLastOffset() >= request.FirstUnappliedOffset {
			known := s.replica.producers.getOrCreate(p.key)
			p.beforeGroupCount = known.beforeGroupCount
			*known = mergeProducers(*known, *p)
		}
	}
}
