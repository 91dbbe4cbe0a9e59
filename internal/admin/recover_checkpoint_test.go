package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/raft"
)

func TestRecoveryDropsAssumedBatchesThatACheckpointReplaced(t *testing.T) {
	// The checkpoint's index is below the deposed leader's lost write, or above its log.
	for _, recordCount := range []int64{1, 8} {
		g := newModelGroup(t)
		deposed, intact, wiped := g.voters[0], g.voters[1], g.voters[2]
		g.commitRecord(intact)
		g.commitIndex = 0 // only the checkpoint confirms offset 0
		for range 5 {
			g.appendEntry(1)
		}
		deposed.loseLastWrite()
		g.appendEntry(1)
		g.electLeader(intact, wiped, 2)
		expectedTerms := modelRecords{0: 1}
		for offset := range recordCount {
			g.commitRecord(wiped)
			expectedTerms[offset+1] = 2
		}
		intact.saveEntries(g.commitIndex, nil, g.commitIndex)
		leader := intact.follower
		checkpoint := &raft.Checkpoint{Index: g.commitIndex, Membership: leader.GetMembership(), State: leader.EncodeState()}
		for _, term := range leader.GetWholeHistory().Terms {
			checkpoint.TermStarts = append(checkpoint.TermStarts, term.TermStart)
		}
		deposed.follower.Step(intact.id, &raft.Message{Kind: raft.MessageCheckpoint, From: 2, To: 1, Term: 2, Checkpoint: checkpoint})
		deposed.follower.Flush()
		deposed.writes = append(deposed.writes, modelWrite{records: deposed.records})
		require.Equal(t, modelRecords{0: 1}, recoverModel(t, deposed).termByOffset, "recordCount %d", recordCount)
		require.Equal(t, expectedTerms, recoverModel(t, deposed, intact).termByOffset, "recordCount %d", recordCount)
	}
}
