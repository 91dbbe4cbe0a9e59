package raft

import "time"

const (
	// bypassInterval is how often a bypassing follower saves and acknowledges its commit index. It is below
	// retransmitTimeout, and bounds with maxHeldBytes what the leader's windows must cover.
	bypassInterval = 250 * time.Millisecond
	maxHeldBytes   = maxFollowerInflightBytes / 8
	// A held entry that is not known to be committed after maxHoldTime is saved, and so is every entry of the
	// next promptSavePeriod. It exceeds commitDelay, one tick and a slow commit.
	maxHoldTime      = 75 * time.Millisecond
	promptSavePeriod = time.Second
)

// bypassState belongs to a follower that keeps new entries out of its WAL, to leave the disk to backfill.
//
// It holds them in memory and does not acknowledge them. Those that commit anyway have committed without
// this replica, so a gap may cover them: it saves a checkpoint in their place, exactly as if the leader had
// sent one. The records reach the disk once, in a segment, and a crash before that leaves a gap.
type bypassState struct {
	isEnabled       bool
	skippedBytes    int64
	checkpointBytes int           // of the last state that was saved
	saveTime        time.Duration // of the last periodic save
	promptSaveUntil time.Duration
	// watchedIndex was the last index at watchTime.
	watchedIndex uint64
	watchTime    time.Duration
}

// SetWALBypass starts or ends the bypass. Status.IsComplete must be false from before the start until the
// skipped records are durable elsewhere, so that no acknowledgement is taken for a copy of them.
func (g *Group) SetWALBypass(isEnabled bool) {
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

// canHoldEntries is false until the leader has its first acknowledgement, without which it only probes.
func (g *Group) canHoldEntries() bool {
	return g.bypass.isEnabled && g.follower.acknowledgedIndex > 0 && !g.IsCommitWaiting()
}

// holdEntries takes the place of saving and acknowledging the entries through index.
func (g *Group) holdEntries(index uint64) {
	g.follower.verifiedIndex, g.tail.lastAppendTime = max(g.follower.verifiedIndex, index), g.host.Now()
	if g.tail.countBytes(g.savedIndex, g.GetLastIndex()) >= maxHeldBytes {
		g.SaveHeldEntries()
	}
}

// SaveHeldEntries makes the WAL describe the whole log. It precedes a vote, a base and a leader's checkpoint.
func (g *Group) SaveHeldEntries() {
	if !g.hasHeldEntries() {
		return
	}
	if g.skipCommittedEntries(); g.hasHeldEntries() {
		g.saveEntries(false)
	}
	g.acknowledgeSaved()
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
	for index := max(g.savedIndex, g.tail.baseIndex) + 1; index <= g.commit; index++ {
		b.skippedBytes += int64(g.tail.getEntry(index).GetStoredBytes() + entryOverheadBytes)
	}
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
	switch {
	case now-b.watchTime >= maxHoldTime:
		b.promptSaveUntil = now + promptSavePeriod
		g.SaveHeldEntries()
	case g.savedIndex < g.commit && now/bypassInterval != b.saveTime/bypassInterval:
		// The saves of all groups fall on the same tick, so they share a WAL write. Uncommitted entries stay
		// held: each run of saved entries would split the gap that a crash leaves.
		if g.skipCommittedEntries(); g.savedIndex < g.commit {
			g.saveEntries(false)
		}
		g.acknowledgeSaved()
	}
	b.saveTime = now
}
