package controller

import (
	"cmp"
	"encoding/json"
	"slices"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
)

// Each View.Generation has its own range of group IDs, because the groups that a recovery has forgotten may
// still have replicas.
const generationShift = 32

// skippedRecord holds a range, or exceptions to the earlier ranges. Version 0.1.0 takes the latter for an empty range.
type skippedRecord struct {
	groupRange
	Except []ids.Group `json:"except,omitempty"`
}

// AdoptTopic creates a topic from forgotten groups, in the order of its partitions. GroupCount is ignored.
type AdoptTopic struct {
	CreateTopic
	Groups []AdoptedGroup `json:"groups"`
}

// AdoptedGroup is a forgotten group and the nodes that hold it.
type AdoptedGroup struct {
	ID     ids.Group  `json:"id"`
	Voters []ids.Node `json:"voters"`
}

// DeleteForgotten deletes the replicas of forgotten groups.
type DeleteForgotten struct {
	Groups []ids.Group `json:"groups"`
}

// IsForgotten reports whether id may have been assigned by a record that a recovery of the metadata group lost.
func (c *Catalog) IsForgotten(id ids.Group, generation uint64) bool {
	return id > ids.MetadataGroup && (c.IsCreatedBefore(id, generation) || c.isSkipped(id)) && c.Groups[id] == nil && !c.IsDeleted(id)
}

// IsCreatedBefore reports whether id was assigned before the recovery that started generation.
func (c *Catalog) IsCreatedBefore(id ids.Group, generation uint64) bool {
	return id < c.getFirstGroupID(generation)
}

// getSkippedRange returns the IDs between the catalog's next one and the first of generation. It is empty once
// generation has assigned an ID.
func (c *Catalog) getSkippedRange(generation uint64) groupRange {
	return groupRange{c.NextGroup, max(c.NextGroup, c.getFirstGroupID(generation))}
}

// getFirstGroupID continues the generations of the cluster whose backup was restored.
func (c *Catalog) getFirstGroupID(generation uint64) ids.Group {
	return (c.Restore.NextGroup>>generationShift + ids.Group(generation)) << generationShift
}

func (c *Catalog) applySkipped(value []byte) error {
	var record skippedRecord
	err := json.Unmarshal(value, &record)
	c.skippedGroups = append(slices.Clip(c.skippedGroups), record.groupRange)
	c.unskippedGroups = slices.Concat(c.unskippedGroups, record.Except)
	slices.Sort(c.unskippedGroups)
	return err
}

func (c *Catalog) isSkipped(id ids.Group) bool {
	_, isException := slices.BinarySearch(c.unskippedGroups, id)
	return !isException && slices.ContainsFunc(c.skippedGroups, func(skipped groupRange) bool { return id >= skipped.Start && id < skipped.End })
}

func newSkippedRecord(skipped groupRange) batch.Record {
	return newRecord(kindSkipped, formatGroupID(skipped.Start), encodeJSON(skipped))
}

// planUnskip returns the records that take groups out of the skipped ranges. From then on, each counts as deleted
// unless it has a group record.
func planUnskip(catalog *Catalog, view View, groups []ids.Group) ([]batch.Record, *Error) {
	if len(groups) == 0 || len(groups) > MaxGroups {
		return nil, newError(CodeInvalid, "the command names %d groups, expected 1 to %d", len(groups), MaxGroups)
	}
	groups = slices.Sorted(slices.Values(groups))
	for i, id := range groups {
		if i > 0 && id == groups[i-1] {
			return nil, newError(CodeInvalid, "group ID %d is named twice", id)
		}
		if !catalog.IsForgotten(id, view.Generation) {
			return nil, newError(CodeNotFound, "group ID %d is not a forgotten group", id)
		}
	}
	var records []batch.Record
	skipped := catalog.getSkippedRange(view.Generation)
	if skipped.Start < skipped.End {
		records = append(records, newSkippedRecord(skipped), newRecord(kindNextGroup, "", encodeJSON(skipped.End)))
	}
	// An ID leaves the ranges only once, so the key is new, and compaction keeps the ranges where they are.
	return append(records, newRecord(kindSkipped, "except-"+formatGroupID(groups[0]), encodeJSON(skippedRecord{Except: groups}))), nil
}

func planAdoptTopic(catalog *Catalog, view View, command *AdoptTopic) ([]batch.Record, *Error) {
	layout := newLayout(catalog, view)
	topic, err := layout.newTopic(view, &command.CreateTopic)
	if err = cmp.Or(err, checkMissingFeatures(command.Config, nil)); err != nil {
		return nil, err
	}
	if err := layout.checkCapacity(topic, len(command.Groups)); err != nil {
		return nil, err
	}
	var records []batch.Record
	for partition, adopted := range command.Groups {
		// An initial voter without an incarnation creates no replica. Reconcile corrects the number of voters.
		group := &Group{ID: adopted.ID, Topic: topic.Name, Partition: int32(partition)}
		for _, id := range slices.Compact(slices.Sorted(slices.Values(adopted.Voters))) {
			if node := catalog.Nodes[id]; node != nil && node.State != NodeDecommissioned && len(group.InitialVoters) < maxReplicaCount {
				group.InitialVoters = append(group.InitialVoters, InitialVoter{Node: id})
			}
		}
		if len(group.InitialVoters) == 0 {
			return nil, newError(CodeConflict, "no registered node is a voter of group ID %d", adopted.ID)
		}
		topic.Groups, records = append(topic.Groups, adopted.ID), append(records, newGroupRecord(group))
	}
	unskipping, err := planUnskip(catalog, view, topic.Groups)
	return slices.Concat(records, unskipping, []batch.Record{newTopicRecord(topic)}), err
}
