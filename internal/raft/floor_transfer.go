package raft

import "pacelog/internal/wire"

// A replica can reach its vote floor without a leader, by copying the log of the voter that sets it. That is safe because
// the result is a prefix of some leader's log, ends after the log that it replaces, and is acknowledged to nobody.

// EncodeFloorRequest writes the request for ServeFloorRequest.
func (g *Group) EncodeFloorRequest(w *wire.Writer) {
	for _, field := range [...]uint64{uint64(g.self.ID), g.commit, g.GetLastTerm(), g.GetLastIndex()} {
		w.PutUint(field)
	}
}

// ServeFloorRequest returns the next entries or the checkpoint for a member with a shorter log, or nil.
func (g *Group) ServeFloorRequest(r *wire.Reader) *Message {
	requester, commit, end := ReplicaID(r.GetUint()), r.GetUint(), LogEnd{r.GetUint(), r.GetUint()}
	protectedEnd := g.GetProtectedEnd()
	if r.Err != nil || g.membership.HasRemoved(requester) || !protectedEnd.IsAfter(end) {
		return nil
	}
	message := &Message{Kind: MessageAppend, From: g.self.ID, To: requester, Term: g.term, Index: commit}
	if end.Index <= protectedEnd.Index && g.GetTermAt(end.Index) == end.Term {
		message.Index = end.Index
	}
	if message.Index < g.tail.baseIndex {
		message.Kind, message.Checkpoint = MessageCheckpoint, g.buildCheckpoint()
		return message
	}
	message.LogTerm = g.GetTermAt(message.Index)
	for index := message.Index; index < protectedEnd.Index && g.tail.countBytes(message.Index, index) < maxMessageBytes; index++ {
		entry := *g.tail.getEntry(index + 1)
		entry.compressed = compressedData{} // the requester has no dictionary of this replica
		message.Entries = append(message.Entries, entry)
	}
	return message
}

// ApplyFloorReply saves a result of ServeFloorRequest, unless it is outdated.
func (g *Group) ApplyFloorReply(message *Message) {
	message.Term = max(message.Term, g.term)
	if !g.HasVoteFloor() || g.role != Follower || g.hasLiveLeader() || message.To != g.self.ID ||
		g.committedMembership.HasRemoved(message.From) || g.ContradictsCommitted(message) {
		return
	}
	g.SaveHeldEntries()
	if message.Kind == MessageCheckpoint {
		g.AbstainThrough(message.Term)
		g.storeCheckpoint(message.Checkpoint)
		return
	}
	entries := message.Entries
	if len(entries) == 0 || message.Index > g.GetLastIndex() || message.Index > g.commit && g.GetTermAt(message.Index) != message.LogTerm {
		return
	}
	last := entries[len(entries)-1]
	if !(LogEnd{last.Term, last.Index}).IsAfter(g.GetLogEnd()) || !g.areWellFormed(entries) {
		return
	}
	if message.Index < g.GetLastIndex() { // the leader of the current term may count on entries that are replaced
		message.Term = max(message.Term, g.term+1)
	}
	g.AbstainThrough(message.Term)
	g.mergeEntries(entries)
	g.saveEntries(false)
}
