package controller

import (
	"bytes"
	"slices"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
)

// Change says which of the catalog's large parts some records may have changed, so that readers can skip the others.
type Change struct {
	AffectsNodes      bool
	AffectsDeletions  bool // the result of Catalog.IsDeleted or Catalog.IsHiddenGroup
	AffectsPlacements bool // the result of Catalog.ListNodeGroups
}

// AddRecords extends the change.
func (c *Change) AddRecords(records []batch.Record) {
	for _, record := range records {
		switch kind, name, _ := bytes.Cut(record.Key, []byte("/")); string(kind) {
		case kindTopic:
			c.AffectsDeletions = c.AffectsDeletions || IsHiddenName(string(name))
		case kindNode:
			c.AffectsNodes = true
		case kindGroup:
			c.AffectsDeletions, c.AffectsPlacements = true, true
		case kindNextGroup, kindSkipped:
			c.AffectsDeletions = true
		case kindVoters:
			c.AffectsPlacements = true
		}
	}
}

// ListNodeGroups returns the groups of which node is a voter or an initial voter, in ascending order.
func (c *Catalog) ListNodeGroups(node ids.Node) (groups []ids.Group) {
	isNode := func(voter InitialVoter) bool { return voter.Node == node }
	for id, group := range c.Groups {
		if slices.Contains(group.Voters, node) || slices.ContainsFunc(group.InitialVoters, isNode) {
			groups = append(groups, id)
		}
	}
	slices.Sort(groups)
	return groups
}
