package replica

import (
	"cmp"
	"errors"
	"slices"

	"pacelog/internal/raft"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// When a topic gains groups, a key maps to another group, which does not know the key's named producer.
// Before that group takes the producer's append, the previous one commits the new group count. From that entry
// on it refuses keys that were mapped with a lower count, so each producer's last append before the entry bounds
// everything that the previous mapping can have written here.

// storedAppend identifies a named producer's append, and its base offset.
type storedAppend struct {
	epoch, sequence, offset int64
	earlier                 []sequenceBound // the oldest first; immutable
}

// sequenceBound is a named producer's last append before the entry of groupCount. Its epoch is -1 if there is none.
type sequenceBound struct{ groupCount, epoch, sequence int64 }

// maxSequenceBoundCount limits the memory of storedAppend.earlier.
const maxSequenceBoundCount = 8

// excludesAppend reports that the key of next had left this group before an earlier bound, and that next follows that bound.
func (a *storedAppend) excludesAppend(next *NamedProducer) bool {
	return next.LastMappedGroupCount > 0 && slices.ContainsFunc(a.earlier, func(b sequenceBound) bool {
		return int64(next.LastMappedGroupCount) < b.groupCount && next.IsAfter(&NamedProducer{Epoch: b.epoch, Sequence: b.sequence})
	})
}

// listBounds returns the bounds of a, which may be nil, and a itself as that of groupCount.
func (a *storedAppend) listBounds(groupCount int64) []sequenceBound {
	if a == nil {
		return []sequenceBound{{groupCount: groupCount, epoch: -1}}
	}
	kept := a.earlier
	if last := len(kept) - 1; last >= 0 && kept[last].epoch == a.epoch && kept[last].sequence == a.sequence {
		kept = kept[:last] // the higher count excludes the same appends
	}
	return slices.Concat(kept[max(0, len(kept)+1-maxSequenceBoundCount):], []sequenceBound{{groupCount, a.epoch, a.sequence}})
}

func (r *Replica) getGroupCountVersion(groupCount int) Version {
	return Version{r.host.GetCatalogGeneration(), int64(groupCount)}
}

// isStaleGroupCount reports whether a key was mapped with a lower count than the leader's log has, or with one that
// may be forgotten. A count of 0 means that no key selected the group. A later generation permits a lower count only
// as far as its catalog has it.
func (r *Replica) isStaleGroupCount(groupCount int) bool {
	return groupCount != 0 && (r.getGroupCountVersion(groupCount).IsBefore(r.proposedGroupCount) ||
		int64(groupCount) < r.proposedGroupCount.Number && groupCount < r.host.GetTopicGroupCount() ||
		r.mayGroupCountBeForgotten(groupCount))
}

// isStaleMapping is isStaleGroupCount for an append, which is also refused if it relies on a bound from before a
// recovery: the previous group may have taken its key again. That includes a recovery which the catalog does not show yet.
func (r *Replica) isStaleMapping(named *NamedProducer) bool {
	if bound := named.BoundGeneration; bound != nil {
		if generation := r.host.GetCatalogGeneration(); *bound < generation || *bound == generation && r.host.MayPrecedeRecovery() {
			return true
		}
	}
	return r.isStaleGroupCount(named.GroupCount)
}

// mayGroupCountBeForgotten reports that neither a recovered catalog nor the log has groupCount in this generation. A
// request names no generation, and a forgotten count would outrank the topic's own once it was committed in this one.
func (r *Replica) mayGroupCountBeForgotten(groupCount int) bool {
	count := r.getGroupCountVersion(groupCount)
	return count.Generation > 0 && count != r.proposedGroupCount && groupCount > r.host.GetTopicGroupCount()
}

// isLowerGroupCount is isStaleGroupCount for an append without a producer, which depends on no state of a generation.
func (r *Replica) isLowerGroupCount(groupCount int) bool {
	return int64(groupCount) < r.proposedGroupCount.Number && r.isStaleGroupCount(groupCount)
}

// ProposeGroupCount does nothing unless the replica leads, and its log has an older count.
func (r *Replica) ProposeGroupCount(count Version) {
	if r.proposedGroupCount.IsBefore(count) && r.consensus.CanPropose() {
		r.proposeGroupCountEntry(count)
	}
}

// retainedGroupsTag is the field of an entryGroupCount with the leader's Host.HasRetainedGroups for the replaced count.
const retainedGroupsTag = 1

func (r *Replica) proposeGroupCountEntry(count Version) {
	var w wire.Writer
	count.encode(&w)
	w.PutBool(true) // see proposeLowerGroupCount
	if r.proposedClusterVersion >= version.Cluster5 {
		w.PutField(retainedGroupsTag, func(field *wire.Writer) { field.PutBool(r.host.HasRetainedGroups(r.proposedGroupCount)) })
	}
	r.proposedGroupCountIndex = r.consensus.Propose(raft.Entry{Kind: entryGroupCount, Data: w.Buffer})
	r.proposedGroupCount = count
}

// proposeLowerGroupCount precedes the append of named, which may be nil. If its catalog has forgotten a growth, the
// append violates the bounds of the higher count, and this entry discards them. A leader of an earlier build may omit it,
// at any cluster version, so any other appends a flag to its entryGroupCount and raft.EntryLeader.
func (r *Replica) proposeLowerGroupCount(named *NamedProducer) {
	if named != nil && named.GroupCount != 0 && int64(named.GroupCount) < r.proposedGroupCount.Number {
		r.ProposeGroupCount(r.getGroupCountVersion(named.GroupCount))
	}
}

// StartGroupCountCheck returns nil unless the log may have a forgotten count in the catalog's own generation, which a
// leader without mayGroupCountBeForgotten can have committed. The caller then confirms the catalog with the metadata
// leader, and calls finish, which replaces the count if the catalog still lacks it.
func (r *Replica) StartGroupCountCheck() (finish func(isCatalogConfirmed bool)) {
	if r.isCheckingGroupCount || !r.isGroupCountAboveCatalog() {
		return nil
	}
	checked, term := r.state.GroupCount, r.GetTerm()
	r.isCheckingGroupCount, r.hasReportedBound = true, false
	return func(isCatalogConfirmed bool) {
		r.isCheckingGroupCount = false
		// A sender may rely on the bounds for a growth that followed the confirmation.
		if !isCatalogConfirmed || r.hasReportedBound || r.GetTerm() != term || r.state.GroupCount != checked || !r.isGroupCountAboveCatalog() {
			return
		}
		// A change of both the generation and the number discards the earlier bounds on a replica of any build.
		count := r.getGroupCountVersion(r.host.GetTopicGroupCount())
		r.proposeGroupCountEntry(Version{count.Generation - 1, count.Number})
		r.proposeGroupCountEntry(count)
	}
}

// isReplacingGroupCount can hold although the newest count equals the committed one: a replaced count can return.
func (r *Replica) isReplacingGroupCount() bool {
	return r.proposedGroupCountIndex > r.consensus.GetCommitIndex()
}

func (r *Replica) isGroupCountAboveCatalog() bool {
	stored := r.state.GroupCount
	if stored.Generation == 0 || r.isReplacingGroupCount() || !r.consensus.CanPropose() {
		return false
	}
	count := r.getGroupCountVersion(r.host.GetTopicGroupCount())
	return count.Generation == stored.Generation && count.Number > 0 && count.Number < stored.Number
}

func (r *Replica) applyGroupCount(entry *raft.Entry) {
	replaced := r.state.GroupCount
	reader := wire.Reader{Buffer: entry.Data}
	r.state.GroupCount = decodeVersion(&reader)
	logsLowerCounts := reader.GetBool()
	hasRetainedGroups := func() bool { return r.host.HasRetainedGroups(replaced) }
	for tag, field := range reader.GetFields() {
		if tag == retainedGroupsTag {
			hasRetainedGroups = field.GetBool
		}
	}
	keepsBounds := replaced.Generation == r.state.GroupCount.Generation ||
		r.state.groupCountTerm == entry.Term && replaced.Number == r.state.GroupCount.Number && hasRetainedGroups()
	if !keepsBounds {
		r.discardSequenceBounds(entry)
	}
	r.state.groupCountTerm = 0
	if logsLowerCounts && r.state.GetClusterVersion() >= version.Cluster4 {
		r.state.groupCountTerm = entry.Term
	}
	for _, p := range r.producers.list {
		previous := p.beforeGroupCount
		if p.savePreviousAppend(); p.beforeGroupCount != nil && keepsBounds {
			p.beforeGroupCount.earlier = previous.listBounds(replaced.Number)
		}
	}
	r.state.noteGroupCountOffset()
}

func (r *Replica) applyLeaderChange(entry *raft.Entry) {
	s := &r.state
	changes, lastRecovery := s.LeaderChanges, s.LastRecovery.Generation
	isContiguous := s.groupCountTerm != 0 && len(changes) > 0 && changes[len(changes)-1].Term == s.groupCountTerm
	if logsLowerCounts := s.applyLeaderChange(entry); logsLowerCounts && isContiguous {
		s.groupCountTerm = entry.Term
	}
	if s.LastRecovery.Generation != lastRecovery { // a salvage may have skipped appends
		r.discardSequenceBounds(entry)
	}
}

func (p *producer) savePreviousAppend() {
	if p.key.name != "" {
		p.beforeGroupCount = &storedAppend{epoch: p.epoch, sequence: p.window[0].sequence, offset: p.window[0].offset}
	}
}

// PreviousAppend is what a group holds of a named producer from before its topic gained groups.
type PreviousAppend struct {
	Last        *NamedProducer // nil if there is none
	Offset      int64          // of Last, or of the duplicate
	IsDuplicate bool
}

// ResolvePreviousAppend compares an append whose key no longer maps to this group with those from before
// next.GroupCount. Without an error or a duplicate, no attempt of it is or will be written here. If the count is
// not committed yet, isReady is false and the caller asks again. It requires a confirmed leader.
func (r *Replica) ResolvePreviousAppend(next *NamedProducer, owner uint64) (previous PreviousAppend, isReady bool, err error) {
	if r.isStaleGroupCount(next.GroupCount) {
		return previous, true, ErrStaleGroupCount
	}
	if version := r.getGroupCountVersion(next.GroupCount); version != r.state.GroupCount || r.isReplacingGroupCount() {
		r.ProposeGroupCount(version)
		return previous, false, nil
	}
	r.hasReportedBound = true
	incoming := newProducerSequence(nil, 0, next, owner)
	p, err := r.findCommitted(incoming.key)
	switch p = r.resolveOwner(p, owner); {
	case p == nil || p.beforeGroupCount == nil:
		return previous, true, err
	case r.isReleasedTo(p, owner):
		return previous, true, r.checkReleasedName(p, &incoming, next.RecreatedUser)
	case p.owner != owner:
		return previous, true, ErrProducerOwner
	}
	last := &NamedProducer{Name: next.Name, Epoch: p.beforeGroupCount.epoch, Sequence: p.beforeGroupCount.sequence}
	previous.Last, previous.Offset = r.findLastStoredAppend(p, last.Epoch, rememberedAppend{sequence: last.Sequence, offset: p.beforeGroupCount.offset})
	retry, outcome := r.FindNamedRetry(next, owner), p.checkSequence(&incoming)
	// After a loss, the producer may have written an earlier sequence again, so its state can be before last.
	if next.IsAfter(last) || outcome == nil || next.IsAfter(previous.Last) && (retry == nil || !retry.IsDuplicate) {
		return previous, true, nil
	}
	if errors.Is(outcome.Err, ErrSequenceTooOld) && p.beforeGroupCount.excludesAppend(next) {
		return PreviousAppend{Last: last, Offset: p.beforeGroupCount.offset}, true, nil // Only other keys have overtaken next.
	}
	outcome = cmp.Or(retry, outcome)
	return PreviousAppend{Last: last, Offset: outcome.BaseOffset, IsDuplicate: outcome.IsDuplicate}, true, outcome.Err
}

func (p *producer) encodePreviousAppend(w *wire.Writer) {
	if w.PutBool(p.beforeGroupCount != nil); p.beforeGroupCount != nil {
		w.PutInt(p.beforeGroupCount.epoch)
		w.PutInt(p.beforeGroupCount.sequence)
		w.PutInt(p.beforeGroupCount.offset)
	}
}

func (p *producer) decodePreviousAppend(r *wire.Reader) {
	if r.GetBool() {
		p.beforeGroupCount = &storedAppend{epoch: r.GetInt(), sequence: r.GetInt(), offset: r.GetInt()}
	}
}

func (t *producerTable) encodePreviousAppends(w *wire.Writer) {
	for _, p := range t.list {
		p.encodePreviousAppend(w)
	}
}

func (t *producerTable) decodePreviousAppends(r *wire.Reader) {
	for _, p := range t.list {
		p.decodePreviousAppend(r)
	}
}
