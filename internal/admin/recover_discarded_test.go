package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/replica"
	"pacelog/internal/storage/segment"
)

func (v *modelVoter) buildSurvivor(t *testing.T) survivor {
	result := survivor{report: new(buildCopyReport(v.salvageWAL(t, true)))}
	result.Node = v.id
	return result
}

// The salvage has forgotten the producer of the discarded batch, so its retry would be written again.
func TestSourceFillsNoGapWithItsOwnDiscardedBatch(t *testing.T) {
	g := newModelGroup(t)
	source, wiped := g.voters[1], g.voters[2]
	g.commitRecord(source)
	g.electLeader(source, wiped, 2)
	source.loseLastWrite()
	for _, isLost := range []bool{true, false, true} {
		g.commitRecord(wiped)
		source.writes[len(source.writes)-1].isLost = isLost
	}
	g.electLeader(source, wiped, 3)
	g.commitRecord(wiped)
	survivors := []survivor{source.buildSurvivor(t)}
	require.Equal(t, []segment.Range{{End: 1}}, survivors[0].report.History.DiscardedRanges)
	fills, _, _ := planFills(survivors[0], survivors, "")
	require.Empty(t, fills)
}

// Release 0.3.0 reports neither a lost election nor skipped entries, so its earlier term seems to reach LastIndex.
func TestSourceOfAnOlderReleaseTakesNoDiscardedBatchOfADeposedLeader(t *testing.T) {
	g := newModelGroup(t)
	deposed, source, wiped := g.voters[0], g.voters[1], g.voters[2]
	g.commitRecord(source)
	g.appendEntry(1) // never committed
	g.electLeader(source, wiped, 2)
	source.loseLastWrite()
	g.commitRecord(deposed)
	source.loseLastWrite()
	deposed.loseLastWrite()
	g.commitRecord(deposed)
	deposed.loseLastWrite() // it repeats the previous terms
	g.commitRecord(deposed)
	survivors := []survivor{source.buildSurvivor(t), deposed.buildSurvivor(t)}
	require.Equal(t, []segment.Range{{Start: 1, End: 2}}, survivors[1].report.History.DiscardedRanges)
	history := survivors[0].report.History
	*history = replica.History{Terms: survivors[1].report.History.Terms[:1], LastIndex: history.LastIndex, EndOffset: history.EndOffset}
	_, _, lost := planFills(survivors[0], survivors, "")
	require.Equal(t, []segment.Range{{End: 2}}, lost)
}
