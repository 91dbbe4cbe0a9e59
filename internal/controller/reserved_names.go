package controller

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
)

// reservedNamePrefix starts the key of a Deletion among the settings, for the same reason as decoySecretKey.
const reservedNamePrefix = "deleted.topic/"

// Deletion reserves a deleted topic's name. Groups work without the metadata group, so one goes on acknowledging
// appends until too few of its voters are left. Clients would take those for appends to a new topic of that name.
type Deletion struct {
	Name string `json:"name"`
	// Group stands for all of the topic's groups, because one catalog entry deletes them.
	Group ids.Group `json:"group"`
	// VoterSets holds the distinct placements and memberships of its groups and those of the offsets topic, which
	// differ during a move. Each side of a joint membership is a set, because either may become the whole.
	VoterSets [][]ids.Node `json:"voter_sets"`
	// The remaining fields are zero if release 0.3.0 deleted the topic.
	TopicID [16]byte `json:"topic_id,omitzero"`
	// Incarnations identifies the data directory that held each node's voters. A node with several has 0.
	Incarnations map[ids.Node]ids.Incarnation `json:"incarnations,omitempty"`
	// Term is the highest that any of the topic's groups is known to have reached.
	Term uint64 `json:"term,omitempty"`
	// IsUndoable means that the groups stay until their purge, and are sealed instead of losing their voters.
	IsUndoable bool `json:"is_undoable,omitempty"`
	// Offset tells two undoable deletions of one topic apart. It is where the catalog ended before this one.
	Offset int64 `json:"offset,omitempty"`
}

// NewDeletion records what catalog is about to forget of an existing topic.
func NewDeletion(catalog *Catalog, view View, name string) Deletion {
	topicGroups := catalog.Topics[name].Groups
	groups := topicGroups
	// A coordinator that is cut off with a majority of its group would take the successor's commits for this topic's.
	if offsets := catalog.Topics[OffsetsTopic]; offsets != nil {
		groups = slices.Concat(topicGroups, offsets.Groups)
	}
	var sets [][]ids.Node
	for _, id := range groups {
		for _, voters := range append(listVoterSides(view.GetGroup(id)), catalog.Groups[id].Voters) {
			sets = append(sets, slices.Sorted(slices.Values(voters)))
		}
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
	var term uint64
	for _, id := range topicGroups {
		term = max(term, view.GetGroup(id).Term)
	}
	return Deletion{
		Name: name, Group: groups[0], VoterSets: slices.CompactFunc(sets, slices.Equal),
		TopicID: catalog.Topics[name].ID, Incarnations: getVoterIncarnations(catalog, view, topicGroups), Term: term,
	}
}

// BuildDeletion is NewDeletion for the command, which may keep the groups.
func (d *DeleteTopic) BuildDeletion(catalog *Catalog, view View) Deletion {
	deletion := NewDeletion(catalog, view, d.Name)
	if catalog.getUndeleteMillis(d) > 0 {
		deletion.IsUndoable, deletion.Offset = true, view.Offset
	}
	return deletion
}

func listVoterSides(view GroupView) [][]ids.Node {
	if view.Membership == nil {
		return [][]ids.Node{view.Voters}
	}
	var incoming, outgoing []ids.Node
	for _, member := range view.Membership.Members {
		if member.IsVoter {
			incoming = append(incoming, member.Node)
		}
		if member.WasVoter {
			outgoing = append(outgoing, member.Node)
		}
	}
	return [][]ids.Node{incoming, outgoing}
}

// getVoterIncarnations returns the registered incarnation for a node that is no known voter of groups.
func getVoterIncarnations(catalog *Catalog, view View, groups []ids.Group) map[ids.Node]ids.Incarnation {
	incarnations := map[ids.Node]ids.Incarnation{}
	addVoter := func(node ids.Node, incarnation ids.Incarnation) {
		if other, isKnown := incarnations[node]; isKnown && other != incarnation {
			incarnation = 0
		}
		incarnations[node] = incarnation
	}
	for _, id := range groups {
		membership := view.GetGroup(id).Membership
		if membership == nil {
			for _, voter := range catalog.Groups[id].InitialVoters {
				addVoter(voter.Node, voter.Incarnation)
			}
			continue
		}
		for _, member := range membership.Members {
			if member.CanVote() {
				addVoter(member.Node, member.Incarnation)
			}
		}
	}
	for _, id := range catalog.GetNodeIDs() {
		if _, isKnown := incarnations[id]; !isKnown {
			incarnations[id] = catalog.Nodes[id].Incarnation
		}
	}
	return incarnations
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
	return newError(CodeConflict, "a deleted topic %q may still acknowledge appends or commits of consumer offsets on nodes that have not confirmed its deletion; "+
		"start or decommission the nodes that are down to free the name", name)
}

func newReservationRecord(catalog *Catalog, deletion Deletion) batch.Record {
	overrides := maps.Clone(catalog.SettingOverrides)
	overrides[reservedNamePrefix+deletion.Name] = string(encodeJSON(deletion))
	return newRecord(kindSettings, "", encodeJSON(overrides))
}

// PlanNameRelease frees the name of a deletion that has been confirmed, but not that of a later deletion.
func PlanNameRelease(catalog *Catalog, confirmed Deletion, now time.Time) []batch.Record {
	if !slices.ContainsFunc(catalog.ListDeletions(), func(d Deletion) bool { return d.Group == confirmed.Group && d.Offset == confirmed.Offset }) {
		return nil
	}
	overrides := maps.Clone(catalog.SettingOverrides)
	delete(overrides, reservedNamePrefix+confirmed.Name)
	recordNameRelease(overrides, confirmed.Name, confirmed.Term, now)
	return []batch.Record{newRecord(kindSettings, "", encodeJSON(overrides))}
}

// IsNameReleaseRecorded reports that GetNameReleaseTime is based on a deletion of that name, and not only on evicted ones.
func (c *Catalog) IsNameReleaseRecorded(name string) bool {
	return parseReleaseValue(c.SettingOverrides, releasedNamePrefix+name) != 0
}
