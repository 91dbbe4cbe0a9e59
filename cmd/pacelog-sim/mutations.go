package main

// mutation is a planted bug. It exists only in the overlay that the mutate command builds.
type mutation struct {
	name  string
	edits []edit
}

// edit replaces the one occurrence of original in a package under internal/. Each edit of a mutation is in another file.
type edit struct{ packagePath, original, replacement string }

var ignoreWitness = edit{"node", "if p.witness.contradicts(", "if false && p.witness.contradicts("}

var mutations = []mutation{
	{"acknowledge-before-fsync", []edit{{"raft", "if g.lastWrite <= g.syncedSequence {", "if g.lastWrite <= g.syncedSequence || message.Kind == MessageAppendReply {"}}},
	{"release-wal-before-segment-sync", []edit{{"replica", "encodeUnsynced(w, r.holdings.coverage.Durable,", "encodeUnsynced(w, r.holdings.coverage.Written,"}}},
	{"acknowledge-held-entries", []edit{{"raft", "g.follower.verifiedIndex, g.tail.lastAppendTime = max(g.follower.verifiedIndex, index), g.host.Now()",
		"g.send(g.follower.leaderNode, Message{Kind: MessageAppendReply, To: g.follower.leaderID, Index: index, Status: g.status})"}}},
	{"complete-with-skipped-batches", []edit{{"replica", " && !r.HasSkippedBatches(),", ","}}},
	{"sync-base-without-commit-index", []edit{{"node", "g.Raft.SaveCommit()\n\tg.flushing.basePin", "g.flushing.basePin"}}},
	{"vote-with-wiped-disk", []edit{ignoreWitness, {"node", "ids.Incarnation(n.random.Uint64()|1)", "1"}}},
	{"vote-with-rolled-back-disk", []edit{ignoreWitness}},
	{"vote-with-restored-copy", []edit{{"node", "isCopy: fileID != newest.fileID || len(markers) > 1", "isCopy: false"}}},
	{"vote-below-the-floor", []edit{{"node", "g.Raft.LowerVoteFloor(longest.logEnd)", "g.Raft.LowerVoteFloor(raft.LogEnd{})"}}},
	{"forget-confirmed-twin", []edit{{"node", "confirmed = p.previousWitness", "confirmed = witness{}"}}},
	{"introduce-only-once", []edit{{"node", "!p.acceptsUs || p.lastHeard == 0 ||", "!p.acceptsUs ||"}}},
	{"commit-unverified-entries", []edit{{"raft", "index <= f.verifiedIndex || g.GetTermAt(index) == message.Term", "true"}}},
	{"vote-for-shorter-log", []edit{{"raft", " && e.Index > other.Index", " && false"}}},
	{"vote-twice-in-a-term", []edit{{"raft", "if g.vote != 0 && g.vote != message.From {", "if false {"}}},
	{"checkpoint-without-producers", []edit{{"replica", "r.state, r.producers = state, producers", "r.state, _ = state, producers"}}},
	{"skip-producer-restore", []edit{{"replica", "r.proposeRestore(known)", ""}}},
	{"complete-without-evicted-producers", []edit{{"replica", " && r.evicted.IsComplete()", ""}}},
	{"ignore-gap-in-evicted-producers", []edit{{"replica", "r.evicted.SetCommitted(state.evictions.count, ", "r.evicted.SetCommitted(0, "}}},
	{"base-without-unwritten-evictions", []edit{{"replica", "r.evicted.DecodeUnwritten(reader)", ""}}},
	{"forget-uncommitted-producers", []edit{{"replica", "r.recordPending(data, &stamp, entry.Index)", "r.proposedOffset, _ = data.GetNextOffset(), stamp"}}},
	{"compare-only-record-counts", []edit{{"replica", "if c.getFingerprint() == 0 || other.getFingerprint() == 0 {", "if true {"}}},
	{"refuse-producers-of-a-deleted-topic", []edit{{"replica", "return lossTime != 0 && ", "return false && "}}},
	{"skip-sequences-without-a-resend", []edit{{"replica", "if !p.IsResend {", "if false {"}}},
	{"accept-stale-group-count", []edit{{"replica", "p.Named != nil && r.isStaleGroupCount(p.Named.GroupCount)", "false"}}},
	{"acknowledge-replaced-entry", []edit{{"replica", "case w.index <= commit && term == w.term:", "case w.index <= commit:"}}},
	{"read-without-read-index", []edit{{"node", " && g.Raft.ConfirmRound(g.node.rounds.started) >= first.round:", ":"}}},
	{"read-before-first-commit", []edit{{"node", "g.Raft.IsEstablishedLeader() && g.Raft.ConfirmRound", "g.Raft.ConfirmRound"}}},
	{"read-confirmed-by-live-node", []edit{{"raft", "case f.epoch == f.link.Epoch && f.epoch != 0:", "case f.epoch != 0:"}}},
	{"leader-reports-applied-index", []edit{{"node", "if !isLeader {", "if true {"}}},
	{"label-with-checkpoint-index", []edit{{"replica", "return h.indexBeforeGap, offset", "return r.Raft.GetCommitIndex(), offset"}}},
	{"understate-applied-index", []edit{{"replica", "return r.Raft.GetCommitIndex(), offset", "return r.Raft.GetCommitIndex() / 2, offset"}}},
	{"retain-too-little", []edit{{"node", "store.FindOffsetBySize, config.RetentionBytes)", "store.FindOffsetBySize, config.RetentionBytes*9/10)"}}},
	{"expire-too-early", []edit{{"node", "store.FindOffsetByAge, now-config.RetentionMillis)", "store.FindOffsetByAge, now-config.RetentionMillis*9/10)"}}},
	{"date-by-own-clock", []edit{{"node", "return g.node.getClusterTime().latest", "return g.node.getWallTime()"}}},
	{"validate-by-stale-catalog", []edit{{"node", "n.newerConfigs.Store(g.id, new(g.settings.Config))", ""}}},
	{"hide-failed-appends", []edit{{"node", "r.group.recordAppendFailure(outcome.Err)", ""}}},
	{"hide-stalled-commits", []edit{{"node", "g.recordAppendFailure(errCommitStalled)", ""}}},
	{"hide-leader-behind-broken-link", []edit{{"node", "view, isKnown := published.views[group]", "view, isKnown := direct, false"}}},
	{"confirm-settings-before-storing", []edit{{"node", "n.distributeSettings(&command, propagationDeadline, done)", "_ = propagationDeadline\ndone(nil)"}}},
	{"label-before-compaction", []edit{{"node", "current.CompactionPoint > part.Position.LogEnd &&", "false &&"}}},
	{"discard-unverified-suffix", []edit{{"raft", "prefix := min(g.GetLastIndex(), checkpoint.Index)", "prefix := g.commit"}}},
	{"read-incomplete-snapshot", []edit{{"replica", "return r.holdings.coverage.GetReadableEnd(heldEnd)", "return heldEnd"}}},
	{"purge-without-all-members", []edit{{"node", " || compactedThrough < state.PurgeCandidate {", " {"}}},
	{"leave-joint-without-gap", []edit{{"raft", "return f.heldIndex", "return g.GetLastIndex()"}}},
	{"count-leader-with-gap", []edit{{"raft", "case f.isSelf && g.status.IsComplete:", "case f.isSelf:"}}},
	{"ready-with-lost-voter", []edit{{"node", " && !n.hasLostVoter(id)", ""}}},
	{"backfill-from-removed-replica", []edit{{"catchup", " && replica.CanServeAs(replicaID)", ""}}},
	{"read-from-stale-replica", []edit{{"node", " || !g.isCurrentReplica()", ""}}},
	{"read-at-once-after-pause", []edit{{"node", "check.isOpen, check.startTime = true,", "check.isOpen, check.startTime = false,"}}},
	{"drop-tail-at-restart", []edit{{"node", "n.registerGroup(r.groups[id])", "r.groups[id].Raft.DropTail()\n\t\tn.registerGroup(r.groups[id])"},
		{"raft", "// EncodeBase writes", "func (g *Group) DropTail() { g.truncateFrom(g.commit + 1) }\n\n// EncodeBase writes"}}},
	{"skip-uncommitted-entries", []edit{{"raft", "Index: min(f.verifiedIndex, g.savedIndex),", "Index: f.verifiedIndex,"}}},
	{"never-hold-back-follower", []edit{{"raft", "isHeldBack := f.fallOutCount >= 2 &&", "isHeldBack := false &&"}}},
	{"hold-back-follower-forever", []edit{{"raft", "if isHeldBack && f.status.LogStart >= g.status.LogStart &&", "if isHeldBack &&"}}},
	{"transfer-within-a-minute", []edit{{"node", "g.Raft.GetLeaderAge() >= leadership.MinLeaderAge", "g.Raft.GetLeaderAge() >= leadership.MinLeaderAge/6"}}},
	{"take-max-timestamp-from-header", []edit{{"storage/segment", "\treturn data.VisitRecords(func(record *batch.Record) bool {",
		"if t.isForMaximum { t.minTimestamp = data.GetMaxTimestamp() }; return data.VisitRecords(func(record *batch.Record) bool {"}}},
	{"decompress-in-compaction", []edit{{"batch", "if !b.IsCompressed() {\n\t\treturn destination, nil", "if true {\n\t\treturn destination, nil"}}},
	{"end-read-at-compacted-range", []edit{{"node", "r.hasEmptyRange || read.bytes == 0", "false"}}},
	{"recover-without-lost-state", []edit{{"replica", "r.mergeState(state)", "_ = state"}}},
	{"keep-unfillable-gap", []edit{{"node", "g.abandonRanges(request.LostRanges, ", "g.abandonRanges(nil, "}}},
	{"keep-the-whole-tail", []edit{{"raft", "\tt.dropThrough(index)\n", "\t_ = index\n"}}},
	{"lose-callbacks-of-removed-replica", []edit{{"node", "g.ExpireWaiters(math.MaxInt64)", "_ = math.MaxInt64"}}},
}
