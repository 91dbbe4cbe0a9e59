package replica

import (
	"pacelog/internal/batch"
	"pacelog/internal/delta"
	"pacelog/internal/largebatch"
	"pacelog/internal/raft"
	"pacelog/internal/version"
)

// Draft is the part of a batch's compression that precedes its proposal. The zero Draft fits no batch.
type Draft struct {
	small delta.Draft
	large *largebatch.Draft
}

// Wait must follow PrepareDraft, before the draft is used or its batch is modified.
func (d Draft) Wait() { d.large.Wait() }

// NeedsWait reports that Wait may block. The result does not depend on the progress of the encoding.
func (d Draft) NeedsWait() bool { return d.large != nil }

// PrepareDraft starts to compress a batch for its proposal. Any goroutine may call it. It may block for a batch of
// largebatch.MinBytes or more.
func (r *Replica) PrepareDraft(data batch.Batch) Draft {
	return Draft{r.consensus.PrepareDraft(data), r.drafter.StartDraft(data)}
}

// proposeWithDraft proposes a batch's entry in the best encoding that the cluster version allows, and returns its index.
func (r *Replica) proposeWithDraft(entry raft.Entry, draft Draft) uint64 {
	// The catalog is small, and mixes the secrets of all users.
	if r.proposedClusterVersion < version.Cluster3 || !r.host.CanFillDisk() {
		return r.consensus.Propose(entry)
	}
	if r.proposedClusterVersion >= version.Cluster5 {
		r.drafter.SetEnabled(true)
		if encoded := draft.large.Encode(entry.Data); encoded != nil {
			return r.consensus.ProposeColumnar(entry, encoded)
		}
	}
	return r.consensus.ProposeCompressed(entry, draft.small)
}
