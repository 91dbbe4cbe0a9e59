package raft

import "time"

const (
	// A held entry that is not known to be committed after maxHoldTime is saved, and so is every entry of the
	// next promptSavePeriod. It exceeds a commit at the default latency target, commitDelay, and a tick on each side.
	maxHoldTime      = 125 * time.Millisecond
	promptSavePeriod = time.Second
)

// bypassState belongs to a follower that keeps new entries out of its WAL, to leave the disk to backfill.
//
// It holds them in memory, and acknowledges each only once it has committed without this replica. Such an
// acknowledgement decides no commit. It only opens the leader's window, so it needs no write: a crash returns the replica
// to its last saved entry, as if it had been offline since. Before it next saves anything, it saves a checkpoint in place
// of the skipped entries, exactly as if the leader had sent one. The records reach the disk once, in a segment.
type bypassState struct {
	isEnabled bool
	// skippedIndex is the last committed entry that was acknowledged or passed over without a write.
	skippedIndex    uint64
	skippedBytes    int64
	checkpointBytes int // of the last state that was saved
	promptSaveUntil time.Duration
	// watchedIndex was the last index at watchTime.
	watchedIndex uint64
	watchTime    time.Duration
}

// SetWALBypass starts or ends the bypass. Status.IsComplete must be false from before the start until the
// skipped records are durable elsewhere, so that no acknowledgement is taken for a copy of them.
func (g *Group) SetWALBypass(isEnabled bool) {
	g.host.MarkDirty()
	if g.bypass.isEnabled = isEnabled; !isEnabled {
		g.SaveHeldEntries()
	}
}

// GetSkippedBytes returns the total stored size of the committed entries that the WAL was not given.
func (g *Group) GetSkippedBytes() int64 { return g.bypass.skippedBytes }

// IsCommitWaiting reports that a held entry has recently failed to commit without this replica.
func (g *Group) IsCommitWaiting() bool { return g.host.Now() < g.bypass.promptSaveUntil }

func (g *Group) hasHeldEntries() bool {
	return (g.role != Leader || g.IsDiskless()) && g.savedIndex < g.GetLastIndex()
}

// canHoldEntries is false until the leader has its first acknowledgement, without which it only probes. Only saved
// entries reach a vote floor.
func (g *Group) canHoldEntries() bool {
	return g.bypass.isEnabled && g.follower.acknowledgedIndex > 0 && !g.IsCommitWaiting() && !g.HasVoteFloor()
}

// holdEntries takes the place of saving the entries through index.
func (g *Group) holdEntries(index uint64) {
	g.follower.verifiedIndex, g.tail.lastAppendTime = max(g.follower.verifiedIndex, index), g.host.Now()
	g.markCommittedAsSkipped()
	g.acknowledge(index)
}

// getAcknowledgeableIndex returns the index through which every entry is either saved or known to be committed.
func (g *Group) getAcknowledgeableIndex() uint64 { return max(g.savedIndex, g.bypass.skippedIndex) }

func (g *Group) markCommittedAsSkipped() {
	b := &g.bypass
	for index := max(g.getAcknowledgeableIndex(), g.tail.baseIndex) + 1; index <= g.commit; index++ {
		b.skippedBytes += int64(g.tail.getEntry(index).GetStoredBytes() + entryOverheadBytes)
	}
	b.skippedIndex = g.commit
}

// SaveHeldEntries makes the WAL describe the whole log. It precedes a vote, a base and a leader's checkpoint.
func (g *Group) SaveHeldEntries() {
	if !g.hasHeldEntries() {
		return
	}
	g.skipCommittedEntries()
	g.saveRemainingEntries()
	g.acknowledgeSaved()
}

// saveRemainingEntries saves the entries that the WAL lacks, after a checkpoint if the tail has dropped some of them.
func (g *Group) saveRemainingEntries() {
	if g.savedIndex < g.tail.baseIndex {
		g.skipCommittedEntries()
	}
	if g.hasHeldEntries() {
		g.saveEntries(false)
	}
}

// skipCommittedEntries saves a checkpoint in place of the held entries that have committed, unless that
// would save little and the tail still has them.
func (g *Group) skipCommittedEntries() {
	b, size := &g.bypass, g.tail.countBytes(g.savedIndex, g.commit)
	if size <= 2*b.checkpointBytes && g.savedIndex >= g.tail.baseIndex {
		return
	}
	checkpoint := g.buildCheckpoint()
	g.saveCheckpoint(checkpoint)
	g.markCommittedAsSkipped()
	g.savedIndex, g.savedCommit, b.checkpointBytes = g.commit, g.commit, len(checkpoint.State)
}

func (g *Group) acknowledgeSaved() {
	if g.hasLiveLeader() && g.follower.verifiedIndex > 0 {
		g.acknowledge(g.follower.verifiedIndex)
	}
}

func (g *Group) tickBypass(now time.Duration) {
	b := &g.bypass
	if b.watchedIndex <= max(g.commit, g.savedIndex) || !g.hasHeldEntries() {
		b.watchedIndex, b.watchTime = g.GetLastIndex(), now
	}
	if now-b.watchTime >= maxHoldTime {
		b.promptSaveUntil = now + promptSavePeriod
		g.SaveHeldEntries()
	}
}
