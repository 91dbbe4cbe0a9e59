package raft

import (
	"errors"

	"pacelog/internal/invariant"
)

// CheckInvariants verifies the order of the log's indexes and the size of the tail.
func (g *Group) CheckInvariants() error {
	tailBytes, lastIndex := 0, g.GetLastIndex()
	for i := range g.tail.entries {
		tailBytes += len(g.tail.entries[i].Data) + entryOverheadBytes
	}
	if (g.role == Leader) != (g.leader != nil) {
		return errors.New("raft: leader state must exist exactly in the Leader role")
	}
	return errors.Join(
		invariant.CheckOrder("baseIndex <= commit <= lastIndex", g.tail.baseIndex, g.commit, lastIndex),
		invariant.CheckOrder("savedIndex <= lastIndex", g.savedIndex, lastIndex),
		invariant.CheckOrder("savedCommit <= commit", g.savedCommit, g.commit),
		invariant.CheckOrder("committedMembership.Index <= membership.Index <= lastIndex",
			g.committedMembership.Index, g.membership.Index, lastIndex),
		invariant.CheckTotal("the size of the tail", g.tail.countBytes(g.tail.baseIndex, lastIndex), tailBytes),
	)
}

// CountInflightBytes returns this replica's part of link.GetInflightBytes.
func (g *Group) CountInflightBytes(link *Link) (byteCount int) {
	if g.leader == nil {
		return 0
	}
	for _, f := range g.leader.followers {
		if f.link == link {
			byteCount += f.inflightBytes
		}
	}
	return byteCount
}
