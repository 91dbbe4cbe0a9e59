package controller

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"strconv"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
)

// Limits on groups. Each replica costs memory and a directory on its node.
const (
	MaxGroups              = 100_000
	MaxMeanReplicasPerNode = 25_000
)

const defaultReplicaCount = 3

func planCreateTopic(catalog *Catalog, view View, command *CreateTopic) ([]batch.Record, *Error) {
	layout := newTopicLayout(catalog, view, command.Name)
	topic, err := layout.newTopic(view, command)
	if err = cmp.Or(err, checkMissingFeatures(command.Config, nil)); err != nil {
		return nil, err
	}
	groupCount := command.GroupCount
	if groupCount == -1 {
		groupCount = 1
	}
	records, err := layout.addGroups(topic, groupCount, command.Assignments)
	return append(records, newTopicRecord(topic)), err
}

// newTopic returns the topic that command describes, without groups.
func (l *layout) newTopic(view View, command *CreateTopic) (*Topic, *Error) {
	if err := ValidateTopicName(command.Name); err != nil {
		return nil, err
	}
	if l.catalog.Topics[command.Name] != nil {
		return nil, newError(CodeExists, "topic %q already exists", command.Name)
	}
	if err := l.catalog.CheckNameIsFree(command.Name); err != nil {
		return nil, err
	}
	if err := l.catalog.checkTopicSettingVersions(command.Config); err != nil {
		return nil, err
	}
	if IsInternalTopic(command.Name) && !command.IsInternal {
		return nil, newError(CodeInvalidTopic, "topic %q is internal; the server creates it when a client first needs it", command.Name)
	}
	topic := &Topic{Name: command.Name, ReplicaCount: command.ReplicaCount, IsReplicaCountDefault: new(command.ReplicaCount == -1)}
	if topic.ReplicaCount == -1 {
		// Dead nodes count: an outage must not make a topic unreplicated by default.
		topic.ReplicaCount = defaultReplicaCount
		if l.stayingRackSizes.getNodeCount() < defaultReplicaCount {
			topic.ReplicaCount = 1
		}
	}
	if err := topic.changeConfig(getImpliedConfig(command.Config), command.Config, nil); err != nil {
		return nil, err
	}
	binary.BigEndian.PutUint64(topic.ID[:], view.NewRandom())
	binary.BigEndian.PutUint64(topic.ID[8:], view.NewRandom())
	return topic, nil
}

// getImpliedConfig returns the defaults that depend on the other settings of a whole configuration.
func getImpliedConfig(config map[string]string) map[string]string {
	if _, isSet := config[CompactionRetainBytesSetting]; isSet {
		return map[string]string{CleanupPolicySetting: "compact"}
	}
	return nil
}

// NewUnknownTopicError refuses a command on a topic that does not exist.
func NewUnknownTopicError(name string) *Error {
	return newError(CodeNotFound, "topic %.260q does not exist", name)
}

func planAlterTopic(catalog *Catalog, view View, command *AlterTopic) ([]batch.Record, *Error) {
	if err := catalog.CheckNameIsFree(command.Name); err != nil {
		return nil, err
	}
	previous := catalog.Topics[command.Name]
	if previous == nil || previous.IsHidden() {
		return nil, NewUnknownTopicError(command.Name)
	}
	topic, err := applyTopicSettings(previous, command)
	if err = cmp.Or(err, catalog.checkTopicSettingVersions(topic.Overrides)); err != nil {
		return nil, err
	}
	isResized := command.GroupCount != 0 && command.GroupCount != len(previous.Groups)
	if IsInternalTopic(topic.Name) && (isResized || topic.Config.Compact != previous.Config.Compact || topic.Config.Delete != previous.Config.Delete) {
		return nil, newError(CodeInvalidTopic, "topic %q is internal; its group count and cleanup policy are fixed", topic.Name)
	}
	var records []batch.Record
	switch {
	case isResized:
		topic.PreviousGroupCounts = append(slices.Clip(previous.PreviousGroupCounts), len(previous.Groups))
		records, err = newTopicLayout(catalog, view, topic.Name).addGroups(&topic, command.GroupCount, command.Assignments)
	case topic.ReplicaCount != previous.ReplicaCount:
		err = newEmptyLayout(catalog, view).checkCapacity(&topic, len(topic.Groups))
	case maps.Equal(topic.Overrides, previous.Overrides) && topic.awaitsReplicas() == previous.awaitsReplicas() &&
		len(topic.Assignments) == len(previous.Assignments):
		return nil, nil
	}
	return append(records, newTopicRecord(&topic)), err
}

// applyTopicSettings returns previous with the replica count and the settings of command.
func applyTopicSettings(previous *Topic, command *AlterTopic) (Topic, *Error) {
	topic := *previous
	if command.ReplicaCount != 0 {
		topic.ReplicaCount, topic.IsReplicaCountDefault = command.ReplicaCount, new(false)
	}
	if command.ClearsAssignments || roundReplicaCount(topic.ReplicaCount) != previous.ReplicaCount {
		topic.Assignments = nil
	}
	overrides := previous.Overrides
	if command.ReplaceConfig {
		overrides = nil
		if previous.Config.Compact {
			overrides = getImpliedConfig(command.SetConfig)
		}
	}
	config, err := command.resolveListChanges(previous)
	if err != nil {
		return topic, err
	}
	err = cmp.Or(topic.changeConfig(overrides, config, command.UnsetConfig), checkMissingFeatures(config, previous.Overrides))
	return topic, err
}

// awaitsReplicas reports whether the topic is unreplicated only because the cluster was too small for the default.
func (t *Topic) awaitsReplicas() bool {
	return t.hasDefaultReplicaCount() && t.ReplicaCount < defaultReplicaCount
}

func (t *Topic) hasDefaultReplicaCount() bool {
	if t.IsReplicaCountDefault != nil {
		return *t.IsReplicaCountDefault
	}
	return t.Name == OffsetsTopic
}

// planDefaultReplicaCount gives one such topic the default once the cluster can hold it.
func (l *layout) planDefaultReplicaCount() []batch.Record {
	for _, topic := range l.catalog.listTopics((*Topic).awaitsReplicas) {
		grown := *topic
		if grown.ReplicaCount = defaultReplicaCount; l.checkCapacity(&grown, len(grown.Groups)) == nil {
			return []batch.Record{newTopicRecord(&grown)}
		}
	}
	return nil
}

func planDeleteTopic(catalog *Catalog, view View, command DeleteTopic) ([]batch.Record, *Error) {
	name := command.Name
	topic := catalog.Topics[name]
	if topic == nil || topic.IsHidden() {
		return nil, NewUnknownTopicError(name)
	}
	if command.ID != [16]byte{} && command.ID != topic.ID {
		return nil, newError(CodeNotFound, "topic %q was not deleted: it has been created again, and its ID is %x, not %x", name, topic.ID, command.ID)
	}
	if IsInternalTopic(name) {
		return nil, newError(CodeInvalidTopic, "topic %q is internal and cannot be deleted", name)
	}
	reserved := command.BuildDeletion(catalog, view)
	records := append([]batch.Record{newReservationRecord(catalog, reserved)}, markPredecessors(catalog, name)...)
	if millis := catalog.getUndeleteMillis(&command); millis > 0 {
		deletion := TopicDeletion{
			DeletedMillis: catalog.getDeletionMillis(name, view), PurgeMillis: view.TimeMillis + millis, IsClockUnconfirmed: view.IsClockUnconfirmed,
			Term: max(reserved.Term, catalog.GetReleasedTerm(name)), Generation: view.Generation,
		}
		return append(records, newRecord(kindTopic, name, nil), newDeletedTopicRecord(topic, deletion)), nil
	}
	return append(records, planTopicRemoval(catalog, topic)...), nil
}

// changeConfig sets Overrides and Config, and checks them against ReplicaCount, which it rounds up.
func (t *Topic) changeConfig(overrides, set map[string]string, unset []string) (err *Error) {
	t.ReplicaCount = roundReplicaCount(t.ReplicaCount)
	if t.ReplicaCount != 1 && t.ReplicaCount != 3 && t.ReplicaCount != maxReplicaCount {
		return newError(CodeInvalidReplicaCount, "replica count %d is not from 1 to 5", t.ReplicaCount)
	}
	if t.Overrides, t.Config, err = changeOverrides(topicOptions, "topic", overrides, set, unset); err != nil {
		return err
	}
	if minLag, maxLag := t.Config.MinCompactionLagMillis, t.Config.MaxCompactionLagMillis; maxLag != 0 && minLag > maxLag {
		return newError(CodeInvalidConfig, "topic setting %s=%d exceeds %s=%d", MinCompactionLagSetting, minLag, MaxCompactionLagSetting, maxLag)
	}
	majority := t.ReplicaCount/2 + 1
	if minimum, err := strconv.Atoi(t.Overrides[minInSyncReplicasSetting]); err == nil && minimum > majority {
		return newError(CodeInvalidConfig, "topic setting %s=%d is not supported: an append waits for a majority, which is %d of %d replicas",
			minInSyncReplicasSetting, minimum, majority, t.ReplicaCount)
	}
	return nil
}

// roundReplicaCount raises an even count, which tolerates no more failures than the odd count below it.
func roundReplicaCount(count int) int {
	if count == 2 || count == 4 {
		return count + 1
	}
	return count
}

// checkCapacity refuses a topic that the cluster cannot hold with groupCount groups.
func (l *layout) checkCapacity(topic *Topic, groupCount int) *Error {
	if err := l.rackSizes.checkReplicaCount(topic.ReplicaCount); err != nil {
		return err
	}
	if groupCount < 1 || groupCount > MaxGroups {
		return newError(CodeInvalidPartitions, "group count %d must be from 1 to %d", groupCount, MaxGroups)
	}
	if groupCount < len(topic.Groups) {
		return newError(CodeInvalidPartitions, "topic %q has %d groups and cannot shrink to %d", topic.Name, len(topic.Groups), groupCount)
	}
	others := l.catalog.totals
	others.addTopic(l.catalog.Topics[topic.Name], -1)
	return l.checkTotals(others.groupCount+groupCount, others.replicaCount+groupCount*topic.ReplicaCount)
}

func (l *layout) checkTotals(totalGroups, totalReplicas int) *Error {
	if nodeCount := l.rackSizes.getNodeCount(); totalGroups > MaxGroups || totalReplicas > MaxMeanReplicasPerNode*nodeCount {
		return newError(CodeInvalidPartitions, "%d groups with %d replicas on %d nodes would exceed the limit of %d groups, or of %d replicas per node",
			totalGroups, totalReplicas, nodeCount, MaxGroups, MaxMeanReplicasPerNode)
	}
	return nil
}

// addGroups grows topic to groupCount groups, and returns the new groups' records. assignments may be nil.
func (l *layout) addGroups(topic *Topic, groupCount int, assignments [][]ids.Node) ([]batch.Record, *Error) {
	if err := l.checkCapacity(topic, groupCount); err != nil {
		return nil, err
	}
	groups := make([]*placedGroup, groupCount-len(topic.Groups))
	topic.Groups = slices.Clone(topic.Groups)
	skipped := l.catalog.getSkippedRange(l.generation)
	firstID := skipped.End
	for i := range groups {
		id := firstID + ids.Group(i)
		groups[i] = &placedGroup{Group: &Group{ID: id, Topic: topic.Name, Partition: int32(len(topic.Groups)), IsRestored: topic.IsRestoring()}}
		topic.Groups = append(topic.Groups, id)
	}
	if assignments != nil {
		if err := l.assignGroups(groups, topic, assignments); err != nil {
			return nil, err
		}
	} else if err := l.placeGroups(groups, topic); err != nil {
		return nil, err
	}
	records := make([]batch.Record, 0, len(groups)+3)
	if skipped.Start < skipped.End {
		records = append(records, newSkippedRecord(skipped))
	}
	for _, group := range groups {
		group.InitialVoters = getInitialVoters(group.servers)
		records = append(records, newGroupRecord(group.Group))
	}
	return append(records, newRecord(kindNextGroup, "", encodeJSON(firstID+ids.Group(len(groups))))), nil
}
