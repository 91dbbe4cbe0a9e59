package group

import (
	"errors"
	"fmt"

	"pacelog/internal/invariant"
	"pacelog/internal/raft"
)

// CheckInvariants verifies each replica, and compares walBaseBytes, the WAL's total, with their bases.
func (t *Table) CheckInvariants(walBaseBytes int64) error {
	var baseBytes int64
	for _, g := range t.ListGroups() {
		if err := g.CheckInvariants(); err != nil {
			return fmt.Errorf("group %d: %w", g.ID, err)
		}
		baseBytes += int64(g.baseBytes)
	}
	return errors.Join(
		invariant.CheckTotal("the length of Table.groups", len(t.groups), len(t.ListGroups())),
		invariant.CheckTotal("walwriter.baseBytes", walBaseBytes, baseBytes),
	)
}

// CheckLinkInvariants compares link.GetInflightBytes with the followers of all leaders.
func (t *Table) CheckLinkInvariants(link *raft.Link) error {
	inflightBytes := 0
	for _, g := range t.ListGroups() {
		inflightBytes += g.CountInflightBytes(link)
	}
	return invariant.CheckTotal("Link.InflightBytes", link.GetInflightBytes(), inflightBytes)
}
