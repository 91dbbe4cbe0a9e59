package replica

import (
	"pacelog/internal/raft"
	"pacelog/internal/wire"
)

// Stored batches do not name their producer. A snapshot of the named producers therefore becomes durable before the
// segments do, so a recovery without a WAL knows who wrote the records that it keeps. Nothing else reads it.

// GetNamedSnapshotVersion changes whenever the snapshot has to be replaced. It is zero if none is needed.
func (r *Replica) GetNamedSnapshotVersion() Version {
	return Version{raft.GetGeneration(r.GetTermAt(r.GetCommitIndex())), r.namedEndOffset}
}

func (r *Replica) noteNamedAppend(p *producer) {
	if p.key.name != "" {
		r.namedEndOffset = max(r.namedEndOffset, p.getLastOffset()+1)
	}
}

// snapshotEvictionsTag marks the evictions, without which the loss of the last producer files would go unnoticed. Earlier
// releases ignore the field.
const snapshotEvictionsTag = 1

// EncodeNamedSnapshot returns the committed named producers that no producer file holds.
func (r *Replica) EncodeNamedSnapshot() []byte {
	var unwritten, named producerTable
	unwritten.addUnwrittenProducers(&r.evicted)
	for _, list := range [][]*producer{unwritten.list, r.producers.list} { // the decoder keeps the last state of a name
		for _, p := range list {
			if p.key.name != "" {
				named.list = append(named.list, p)
			}
		}
	}
	var w wire.Writer
	history := r.GetRecentHistory()
	history.Encode(&w)
	if named.encode(&w, r.state.usesTaggedFields()); r.state.usesTaggedFields() {
		w.PutField(producerFieldsTag, named.encodeFields)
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
	history, named := DecodeRecentHistory(&reader), decodeProducerTable(&reader)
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
			named.decodeFields(field)
		} else if tag == snapshotEvictionsTag && isOwn {
			decodeEvictionState(&s.replica.state, field)
		}
	}
	for _, p := range named.list {
		if p.truncateWindow(sharedEnd); p.windowCount > 0 && p.getLastOffset() >= request.FirstUnappliedOffset {
			known := s.replica.producers.getOrCreate(p.key)
			p.beforeGroupCount = known.beforeGroupCount
			*known = mergeProducers(*known, *p)
		}
	}
}
