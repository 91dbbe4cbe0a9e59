package controller

import (
	"bytes"
	"slices"
	"strconv"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
)

// Change says which of the catalog's large parts some records may have changed, so that readers can skip the others.
type Change struct {
	AffectsNodes     bool
	AffectsDeletions bool // the result of Catalog.IsDeleted or Catalog.IsHiddenGroup
	AffectsAllGroups bool
	// Groups has, unless AffectsAllGroups is set, each group whose placement, topic or deletion may have changed, in
	// ascending order.
	Groups []ids.Group
}

// NewCompleteChange returns the change between two unrelated catalogs.
func NewCompleteChange() Change {
	return Change{AffectsNodes: true, AffectsDeletions: true, AffectsAllGroups: true}
}

// AddRecords extends the change by records, which have turned previous into next.
func (c *Change) AddRecords(records []batch.Record, previous, next *Catalog) {
	groups := slices.Clip(c.Groups)
	// A compacted log can skip any number of IDs.
	isComplete := c.AffectsAllGroups || next.NextGroup-previous.NextGroup > MaxGroups ||
		next.Settings != previous.Settings || next.Restore != previous.Restore
	for id := previous.NextGroup; id < next.NextGroup && !isComplete; id++ {
		groups = append(groups, id)
	}
	for _, record := range records {
		switch kind, name, _ := bytes.Cut(record.Key, []byte("/")); string(kind) {
		case kindNode:
			c.AffectsNodes, isComplete = true, true
		case kindTopic:
			for _, topic := range []*Topic{previous.Topics[string(name)], next.Topics[string(name)]} {
				if isComplete = isComplete || len(groups) > 2*MaxGroups; topic != nil && !isComplete {
					groups = append(groups, topic.Groups...)
				}
			}
		case kindGroup, kindVoters, kindRecovery:
			id, _ := strconv.ParseUint(string(name), 10, 63) // Apply has accepted the name
			groups = append(groups, ids.Group(id))
		case kindSettings, kindNextGroup, kindProcess, kindUser, kindACL, kindQuota, kindRevoked:
		default:
			isComplete = true
		}
	}
	if isComplete {
		c.AffectsDeletions, c.AffectsAllGroups, c.Groups = true, true, nil
		return
	}
	slices.Sort(groups)
	c.Groups = slices.Compact(groups)
	c.AffectsDeletions = c.AffectsDeletions || slices.ContainsFunc(c.Groups, func(id ids.Group) bool {
		return next.IsDeleted(id) != previous.IsDeleted(id) || next.IsHiddenGroup(id) != previous.IsHiddenGroup(id)
	})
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
