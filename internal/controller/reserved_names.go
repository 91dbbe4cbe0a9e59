package controller

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/version"
)

// reservedNamePrefix starts the key of a Deletion among the settings, for the same reason as decoySecretKey.
const reservedNamePrefix = "deleted.topic/"

// Deletion reserves a deleted topic's name. Groups work without the metadata group, so one goes on acknowledging
// appends until too few of its voters are left. Clients would take those for appends to a new topic of that name.
type Deletion struct {
	Name string `json:"name"`
	// Group stands for all of the topic's groups, because one catalog entry deletes them.
	Group ids.Group `json:"group"`
	// VoterSets holds the distinct placements and memberships of the groups, which differ during a move.
	VoterSets [][]ids.Node `json:"voter_sets"`
}

// NewDeletion records what catalog is about to forget of an existing topic.
func NewDeletion(catalog *Catalog, view View, name string) Deletion {
	groups := catalog.Topics[name].Groups
	var sets [][]ids.Node
	for _, id := range groups {
		sets = append(sets, slices.Sorted(slices.Values(catalog.Groups[id].Voters)), slices.Sorted(slices.Values(view.GetGroup(id).Voters)))
	}
	// Without a current announcement, a group may be at any of its earlier placements, which the catalog does not keep.
	isMembershipUnknown := func(id ids.Group) bool {
		announced := view.GetGroup(id)
		return len(announced.Voters) == 0 || announced.Leader == ids.NoNode && catalog.Groups[id].IsMoving(announced)
	}
	if slices.ContainsFunc(groups, isMembershipUnknown) {
		for _, id := range slices.Sorted(maps.Keys(catalog.Nodes)) {
			sets = append(sets, []ids.Node{id})
		}
	}
	sets = slices.DeleteFunc(sets, func(voters []ids.Node) bool { return len(voters) == 0 })
	slices.SortFunc(sets, slices.Compare)
	return Deletion{Name: name, Group: groups[0], VoterSets: slices.CompactFunc(sets, slices.Equal)}
}

// ListDeletions returns the deletions whose names are still reserved, by name.
func (c *Catalog) ListDeletions() (deletions []Deletion) {
	for _, key := range slices.Sorted(maps.Keys(c.SettingOverrides)) {
		if name, isReserved := strings.CutPrefix(key, reservedNamePrefix); isReserved && c.FindDeletion(name) != nil {
			deletions = append(deletions, *c.FindDeletion(name))
		}
	}
	return deletions
}

// FindDeletion returns the unconfirmed deletion of the topic that had name, or nil.
func (c *Catalog) FindDeletion(name string) *Deletion {
	var deletion Deletion
	if json.Unmarshal([]byte(c.SettingOverrides[reservedNamePrefix+name]), &deletion) != nil {
		return nil
	}
	return &deletion
}

// CheckNameIsFree refuses the name of a topic whose deletion is not confirmed.
func (c *Catalog) CheckNameIsFree(name string) *Error {
	if _, isReserved := c.SettingOverrides[reservedNamePrefix+name]; !isReserved {
		return nil
	}
	return newError(CodeConflict, "a deleted topic %q may still acknowledge appends on nodes that have not confirmed its deletion; "+
		"start or decommission the nodes that are down to free the name", name)
}

func newReservationRecord(catalog *Catalog, deletion Deletion) batch.Record {
	overrides := maps.Clone(catalog.SettingOverrides)
	overrides[reservedNamePrefix+deletion.Name] = string(encodeJSON(deletion))
	return newRecord(kindSettings, "", encodeJSON(overrides))
}

// PlanNameRelease frees the name of a deletion that has been confirmed, but not that of a later deletion.
func PlanNameRelease(catalog *Catalog, confirmed Deletion, now time.Time) []batch.Record {
	if !slices.ContainsFunc(catalog.ListDeletions(), func(d Deletion) bool { return d.Group == confirmed.Group }) {
		return nil
	}
	overrides := maps.Clone(catalog.SettingOverrides)
	delete(overrides, reservedNamePrefix+confirmed.Name)
	if catalog.ClusterVersion >= version.Cluster3 {
		recordNameRelease(overrides, confirmed.Name, now)
	}
	return []batch.Record{newRecord(kindSettings, "", encodeJSON(overrides))}
}
