package replica

import (
	"math"

	"pacelog/internal/raft"
	"pacelog/internal/wire"
)

// BaseWriter encloses one base record of the WAL. EndBase returns the size of that record.
type BaseWriter interface {
	BeginBase(hasBatches bool) *wire.Writer
	EndBase() (recordBytes int)
}

// SaveBase writes everything that the WAL must keep for this replica, which supersedes its earlier records.
// stateBytes is about the size of the base without its batches and uncommitted entries, and always positive.
func (r *Replica) SaveBase(writer BaseWriter) (stateBytes int) {
	r.consensus.SaveHeldEntries()
	r.encodeBase(writer.BeginBase(true))
	return max(1, writer.EndBase()-r.CountUnsyncedBytes(math.MaxInt)-r.consensus.GetUncommittedBytes())
}

// SaveSyncBase is SaveBase as if the store held every committed batch. It supersedes the earlier records only once
// those batches are durable in the store. It writes the held entries, then the commit index, then the base.
func (r *Replica) SaveSyncBase(writer BaseWriter) (stateBytes int) {
	r.consensus.SaveHeldEntries()
	// A replay that skips this base must reach its commit index too. Otherwise the next process releases
	// the WAL for a lower offset, and a later replay that starts here lacks the batches in between.
	r.consensus.SaveCommit()
	r.encodeBaseWithoutBatches(writer.BeginBase(false))
	return max(1, writer.EndBase()-r.consensus.GetUncommittedBytes())
}

// encodeBase writes the consensus state, and the committed batches and evicted producers that are not durable in
// the stores.
func (r *Replica) encodeBase(w *wire.Writer) {
	r.recent.encodeUnsynced(w, r.localCoverage.coverage.Durable, r.state.LogStart)
	r.consensus.EncodeBase(w)
	r.encodeSequenceBounds(w)
	r.evicted.EncodeUnwritten(w)
}

func (r *Replica) encodeBaseWithoutBatches(w *wire.Writer) {
	new(recentBatches).encodeUnsynced(w, nil, 0)
	r.consensus.EncodeBase(w)
	r.encodeSequenceBounds(w)
	r.evicted.EncodeUnwritten(w)
}

// DecodeBase restores a replica from what SaveBase or SaveSyncBase wrote. Batches alias reader's buffer.
func DecodeBase(host Host, reader *wire.Reader) (*Replica, error) {
	r := newReplica(host)
	r.recent.decode(reader)
	var err error
	if r.consensus, err = raft.DecodeBase(host, r, reader); err != nil {
		return r, err
	}
	r.decodeSequenceBounds(reader)
	r.evicted.DecodeUnwritten(reader)
	return r, reader.Err
}
