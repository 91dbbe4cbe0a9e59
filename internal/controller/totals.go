package controller

import (
	"maps"
	"slices"

	"pacelog/internal/ids"
)

// totals holds the sums over all topics and data groups that the placement of new groups needs. Apply maintains them,
// so that a creation visits no other topic.
type totals struct {
	// These two count the topics that are not deleted; see planPurges.
	groupCount, replicaCount int

	voterCounts  map[ids.Node]int
	leaderCounts map[ids.Node]int // by first initial voter
	// offloadCounts has the offloads whose Voter is a voter of their group.
	offloadCounts map[Offload]int
}

func newTotals() totals {
	return totals{voterCounts: map[ids.Node]int{}, leaderCounts: map[ids.Node]int{}, offloadCounts: map[Offload]int{}}
}

func (t *totals) copyMaps() {
	t.voterCounts, t.leaderCounts, t.offloadCounts = maps.Clone(t.voterCounts), maps.Clone(t.leaderCounts), maps.Clone(t.offloadCounts)
}

// addTopic adds topic, which may be nil, if sign is 1, and removes it if sign is -1.
func (t *totals) addTopic(topic *Topic, sign int) {
	if topic != nil && topic.Deletion == nil {
		t.groupCount += sign * len(topic.Groups)
		t.replicaCount += sign * len(topic.Groups) * topic.ReplicaCount
	}
}

// addGroup is addTopic for a group.
func (t *totals) addGroup(group *Group, sign int) {
	if group == nil || group.ID == ids.MetadataGroup {
		return
	}
	for _, voter := range group.Voters {
		t.voterCounts[voter] += sign
	}
	if len(group.InitialVoters) > 0 {
		t.leaderCounts[group.InitialVoters[0].Node] += sign
	}
	for _, offload := range group.Offloads {
		if slices.Contains(group.Voters, offload.Voter) {
			if t.offloadCounts[offload] += sign; t.offloadCounts[offload] == 0 {
				delete(t.offloadCounts, offload)
			}
		}
	}
}

// newTopicLayout returns a layout in which the named topic can get new groups. It lists only that topic's groups, and
// has all others as counts, so it cannot plan moves.
func newTopicLayout(catalog *Catalog, view View, name string) *layout {
	l, others := newEmptyLayout(catalog, view), catalog.totals
	if topic := catalog.Topics[name]; topic != nil {
		others.copyMaps()
		for _, id := range topic.Groups {
			others.addGroup(catalog.Groups[id], -1)
		}
		l.listGroups(view, topic.Groups)
	}
	l.addUnlistedGroups(&others)
	return l
}

func (l *layout) addUnlistedGroups(unlisted *totals) {
	for _, s := range l.ring {
		s.unlistedCount = unlisted.voterCounts[s.ID]
	}
	for offload, count := range unlisted.offloadCounts {
		if voter, origin := l.servers[offload.Voter], l.servers[offload.Origin]; voter != nil && origin != nil && origin.isEligible {
			voter.offloadedCount -= count
			origin.offloadedCount += count
		}
	}
}
