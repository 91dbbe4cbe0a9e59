package replica

import (
	"pacelog/internal/raft"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// A transaction whose marker is in a lost range stays open, and the later records of its producer count as its own. Only
// those before every lost range certainly are.

// tagCommittedEnd, from version.Cluster6, makes an entryBegin replace the producer's open transaction. The records of that
// below the field's offset are committed, and the others pass to the new one.
const tagCommittedEnd = 1

// MayHaveLaterRecords reports whether the records of an open transaction may include some of its producer's later ones.
func (r *Replica) MayHaveLaterRecords(open *OpenTransaction) bool {
	return open.firstOffset != noOffset && len(r.state.lostRanges) > 0
}

// ProposeSplit commits the records that certainly belong to the producer's open transaction, whose commit marker is lost. Its other
// records pass to next, which must be the only one of the producer's later transactions that is not known to be
// committed, or have no ID. It requires CanPropose and MayHaveLaterRecords, and does nothing before version.Cluster6.
func (r *Replica) ProposeSplit(next Transaction) (isProposed bool) {
	if r.proposedClusterVersion < version.Cluster6 {
		return false
	}
	committedEnd := r.proposedOffset
	for _, lost := range r.state.lostRanges {
		committedEnd = min(committedEnd, lost.End)
	}
	var w wire.Writer
	next.Encode(&w)
	w.PutField(tagCommittedEnd, func(field *wire.Writer) { field.PutInt(committedEnd) })
	entry := raft.Entry{Kind: entryBegin, Data: w.Buffer}
	r.proposedTransactions.open.applyBegin(&entry)
	r.consensus.Propose(entry)
	return true
}
