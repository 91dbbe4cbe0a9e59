package admin

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A WAL of release 0.3.0 has no previous terms, so only the deposed leader shows that the records before the lost writes were committed.
func TestRecoveryOfAnOldWALKeepsCommittedRecordsOfADeposedLeader(t *testing.T) {
	t.Parallel()
	g := newModelGroup(t)
	damaged, deposed, wiped := g.voters[0], g.voters[1], g.voters[2]
	g.commitRecord(deposed)
	g.replicateEntries(deposed, 0)
	damaged.saveEntries(g.commitIndex, nil, g.commitIndex)
	g.electLeader(deposed, damaged, 2)
	g.replicateEntries(damaged, 1)
	damaged.loseLastWrite()
	g.commitRecord(damaged)
	damaged.loseLastWrite()
	g.appendEntry(1) // never committed
	g.electLeader(damaged, wiped, 3)
	g.commitRecord(wiped)
	damaged.removePreviousTerms(0)
	require.Equal(t, modelRecords{0: 1, 1: 2, 2: 3}, recoverModel(t, damaged, deposed).termByOffset)
}
