package controller

import (
	"slices"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/version"
)

// Recovery is the latest recovery of a data group. The catalog has it before the recovered replica exists, so no
// two recoveries of a group share a generation.
type Recovery struct {
	Source ids.Node `json:"source"`
	// FirstTerm is above every earlier term and replica ID of the group, and at most those of the recovered replica.
	FirstTerm uint64 `json:"first_term"`
}

// RecordRecovery replaces the Recovery of a data group, unless the catalog has a term above KnownTerm.
type RecordRecovery struct {
	Recovery
	Group     ids.Group `json:"group"`
	KnownTerm uint64    `json:"known_term"` // the highest that the recovery's plan has seen
	// EndOffset is at most the first offset that the recovered group assigns.
	EndOffset int64 `json:"end_offset"`
}

// GetMinTerm returns a term that group has reached or reserved: by a recovery, or as the successor of a deleted topic.
func (c *Catalog) GetMinTerm(group *Group) uint64 {
	if topic := c.Topics[group.Topic]; topic != nil {
		return max(group.Recovery.FirstTerm, raft.GetFirstTerm(topic.Generations[group.ID]), c.GetReleasedTerm(group.Topic), topic.PreviousTerm)
	}
	return group.Recovery.FirstTerm
}

func planRecordRecovery(catalog *Catalog, command *RecordRecovery) ([]batch.Record, *Error) {
	group := catalog.Groups[command.Group]
	switch {
	case group == nil || group.ID == ids.MetadataGroup:
		return nil, newError(CodeNotFound, "no topic has the group with ID %d", command.Group)
	case catalog.GetMinTerm(group) > command.KnownTerm:
		return nil, newError(CodeConflict, "another recovery of group %s has started since this one was planned; repeat the dry run", group.GetName())
	}
	records := catalog.planClusterVersion(version.Cluster5)
	topic, isTopicChanged := *catalog.Topics[group.Topic], false
	if command.EndOffset < catalog.GetInheritedEnd(group.ID) { // or the producers at the reused offsets would count as inherited
		topic.InheritedEnds, isTopicChanged = slices.Clone(topic.InheritedEnds), true
		topic.InheritedEnds[group.Partition] = command.EndOffset
	}
	// A sole replica stays on its source. The node that has lost it may return on the bare mount point of its volume.
	if source := []ids.Node{command.Source}; len(group.Voters) == 1 {
		if !slices.Equal(group.Voters, source) {
			records = append(records, newVotersRecord(group.ID, source))
		}
		if assignment := catalog.GetAssignment(group); len(assignment) == 1 && !slices.Equal(assignment, source) {
			topic.cloneAssignments()
			delete(topic.Assignments, group.Partition)
			isTopicChanged = true
		}
	}
	if isTopicChanged {
		records = append(records, newTopicRecord(&topic))
	}
	return append(records, newRecord(kindRecovery, formatGroupID(group.ID), encodeJSON(command.Recovery))), nil
}

// omitGenerations returns t, which may be nil, without the terms and group IDs that mean nothing in another cluster.
func (t *Topic) omitGenerations() *Topic {
	if t == nil {
		return nil
	}
	topic := *t
	topic.Generations, topic.PublicationGroup, topic.FirstPublicationGroup, topic.PreviousTerm = nil, 0, 0, 0
	topic.MayHaveForgottenSuccessor = false
	return &topic
}
