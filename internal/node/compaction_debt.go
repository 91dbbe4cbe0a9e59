package node

import "pacelog/internal/storage/compaction"

const (
	minCompactionBytes = 256 << 10
	// A pass covers at most the largest of the allowance, passSeconds of the group's appends, and
	// passSnapshotFactor times the snapshot, which each pass may have to rewrite.
	passSeconds        = 5
	passSnapshotFactor = 16
	// At urgentDebt, the I/O scheduler guarantees compaction the rate of the WAL.
	urgentDebt = 0.5
	// overloadPressure is between the backlogs that admission holds in a flood and in a common overload.
	overloadPressure  = 0.4
	overloadStepCount = 2
)

// getCompactionSlack returns by how much the uncompacted log exceeds retainBytes before a pass starts.
func getCompactionSlack(retainBytes int64) int64 { return max(retainBytes/5, minCompactionBytes) }

// getMaxExcessBytes returns by how much it may exceed retainBytes before the leader refuses appends.
func (g *group) getMaxExcessBytes(retainBytes int64) int64 {
	return retainBytes/4 + g.node.limits.compactionAllowanceBytes
}

// getMaxPassBytes keeps passes short. Only its end shortens the log, so a pass that is larger than the room below
// the bound must outrun the appends, and their rate alternates between a high and a low one.
func (g *group) getMaxPassBytes() int64 {
	snapshotBytes := g.GetCoverage().RawBytes - g.GetCoverage().UncompactedBytes
	return max(g.node.limits.compactionAllowanceBytes, passSeconds*int64(g.byteRate.perSecond), passSnapshotFactor*snapshotBytes)
}

// getBytesAfterPass returns what the next pass leaves uncompacted. That is always within the bound.
func (g *group) getBytesAfterPass(retainBytes int64) int64 {
	excess := min(g.GetCoverage().UncompactedBytes-retainBytes, g.getMaxExcessBytes(retainBytes))
	return retainBytes + max(0, excess-g.getMaxPassBytes())
}

// getCompactionDebt is 0 for the uncompacted log that a prompt pass leaves, and 1 at the leader's bound.
func (g *group) getCompactionDebt() float64 { return g.getDebtAfterReading(0) }

// getDebtAfterReading credits a short pass with the rawBytes that it has read, so that it runs at a steady rate.
func (g *group) getDebtAfterReading(rawBytes int64) float64 {
	if g.config == nil || !g.config.Compact || len(g.GetGaps()) > 0 {
		return 0
	}
	retainBytes := g.config.CompactionRetainBytes
	excess := g.GetCoverage().UncompactedBytes - retainBytes
	if excess <= 0 {
		return 0
	}
	usualExcess := max(0, getCompactionSlack(retainBytes)-g.getMaxPassBytes())
	excess -= min(rawBytes, usualExcess, g.getMaxPassBytes())
	return max(0, min(1, float64(excess-usualExcess)/float64(g.getMaxExcessBytes(retainBytes)-usualExcess)))
}

// getCompactionStepCount lets compaction reach its guaranteed rate in an overload, where each of its jobs waits
// in a long disk queue.
func (n *Node) getCompactionStepCount() int {
	if n.maintenance.maxDebt > urgentDebt && n.leading.health.Pressure > overloadPressure {
		return overloadStepCount
	}
	return 1
}

// isOverFollowerBound reports that a follower is behind the committed compaction point, with more than three times
// the retained size plus twice the allowance. A catch-up stays below that: it adds the leader's log to an old one.
// A full disk has its own rules, under which the records in flight must arrive.
func (g *group) isOverFollowerBound() bool {
	return g.exceedsCatchUpBound() && g.ledTerm == 0 && !g.node.disk.isFull() && compaction.IsNeeded(g.GetCoverage(), g.getCompactionTarget())
}

func (g *group) exceedsCatchUpBound() bool {
	return g.config != nil && g.config.Compact &&
		(g.GetCoverage().UncompactedBytes-2*g.node.limits.compactionAllowanceBytes)/3 > g.config.CompactionRetainBytes
}

// isAtLeaderBound reports that appends must wait for compaction. A leader with a gap cannot compact, and may
// still be catching up, so it has a follower's bound.
func (g *group) isAtLeaderBound() bool {
	if len(g.GetGaps()) > 0 {
		return g.exceedsCatchUpBound()
	}
	return g.getCompactionDebt() >= 1
}

func (g *group) isCompactionBlocked() bool {
	return g.hasGapBelow(g.getCompactionTarget().CompactionPoint)
}

// mustDropRecords never makes commits wait for a gap, which may have no source.
func (g *group) mustDropRecords() bool {
	return g.isOverFollowerBound() && (!g.isCompactionBlocked() || !g.isPartOfEveryQuorum())
}

func (g *group) mustPauseBackfill() bool { return g.isOverFollowerBound() && !g.isCompactionBlocked() }
