package raft

import (
	"cmp"

	"pacelog/internal/ids"
)

// RackFunc returns a node's rack.
type RackFunc func(ids.Node) string

// rackCounts counts voters by rack.
type rackCounts map[string]int

func countVoterRacks(members []Member, getRack RackFunc) rackCounts {
	counts := rackCounts{}
	for _, member := range members {
		if member.IsVoter {
			counts[getRack(member.Node)]++
		}
	}
	return counts
}

// getRackRisk rates the loss of a rack: -1 leaves a majority, 0 leaves half of the voters, and 1 can lose
// committed entries.
func getRackRisk(rackVoterCount, voterCount int) int {
	return cmp.Compare(2*rackVoterCount, voterCount)
}

// getMaxRisk returns the risk of the largest rack.
func (r rackCounts) getMaxRisk() int {
	maxCount, voterCount := 0, 0
	for _, count := range r {
		maxCount, voterCount = max(maxCount, count), voterCount+count
	}
	return getRackRisk(maxCount, voterCount)
}
