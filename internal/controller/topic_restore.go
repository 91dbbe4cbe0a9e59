package controller

import (
	"maps"
	"slices"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/version"
)

// TopicRestore is one topic of a backup. A topic that was restored into a running cluster keeps it as its origin.
type TopicRestore struct {
	BackupID string   `json:"backup_id"`
	SourceID [16]byte `json:"source_id"`
}

// RestoreTopic is a step that restores one topic into a running cluster, with a new ID and new groups. The topic is
// hidden from the first step until the one with IsFinish.
type RestoreTopic struct {
	Name     string `json:"name"`
	Source   Topic  `json:"source"`
	IsFinish bool   `json:"is_finish,omitempty"`
	// EndOffsets holds the end of each partition in the backup.
	EndOffsets []int64 `json:"end_offsets,omitempty"`
	// ReplicaCount and SetConfig are as in BeginRestore.
	ReplicaCount int               `json:"replica_count"`
	SetConfig    map[string]string `json:"set_config"`
}

// IsRestoredGroup reports whether the group's initial voters start from a snapshot. None of them may create an empty replica.
func (c *Catalog) IsRestoredGroup(id ids.Group) bool {
	return c.Restore.HasGroup(id) || c.Groups[id] != nil && c.Groups[id].IsRestored
}

// GetInheritedEnd returns the group's entry of Topic.InheritedEnds, or 0.
func (c *Catalog) GetInheritedEnd(id ids.Group) int64 {
	if group := c.Groups[id]; group != nil {
		if topic := c.Topics[group.Topic]; topic != nil && int(group.Partition) < len(topic.InheritedEnds) {
			return topic.InheritedEnds[group.Partition]
		}
	}
	return 0
}

// GetRestoringBackup returns the ID of the backup from which the group is being restored now, or "".
func (c *Catalog) GetRestoringBackup(id ids.Group) string {
	if c.Restore.IsRunning() && c.Restore.HasGroup(id) {
		return c.Restore.BackupID
	}
	if group := c.Groups[id]; group != nil && group.IsRestored {
		if topic := c.Topics[group.Topic]; topic != nil && topic.IsRestoring() {
			return topic.Restore.BackupID
		}
	}
	return ""
}

// IsGroupOfRestoringTopic reports whether the group belongs to a topic that is being restored into a running cluster.
// It has no leader until its upload has ended, and no client waits for it.
func (c *Catalog) IsGroupOfRestoringTopic(id ids.Group) bool {
	return c.GetRestoringBackup(id) != "" && c.IsHiddenGroup(id)
}

// IsRestoring reports whether the topic is hidden until its restore finishes.
func (t *Topic) IsRestoring() bool { return t.IsHidden() && t.Deletion == nil }

// FindRestoredTopic returns the topic that the steps with backupID and step have created, hidden or not, or nil.
func (c *Catalog) FindRestoredTopic(backupID string, step *RestoreTopic) *Topic {
	for _, name := range []string{step.Name + restoringNameSuffix, step.Name} {
		if topic := c.Topics[name]; topic != nil && topic.Restore != nil && *topic.Restore == (TopicRestore{backupID, step.Source.ID}) {
			return topic
		}
	}
	return nil
}

func planRestoreTopic(catalog *Catalog, view View, backupID string, step *RestoreTopic) ([]batch.Record, *Error) {
	if err := catalog.CheckClusterVersion(version.Cluster5, "a restore of one topic"); err != nil {
		return nil, err
	}
	options := &BeginRestore{Topics: []Topic{step.Source}, ReplicaCount: step.ReplicaCount, SetConfig: step.SetConfig}
	switch topic := catalog.FindRestoredTopic(backupID, step); {
	case topic != nil && step.IsFinish && topic.IsRestoring():
		records, err := planPublication(catalog, view, topic)
		if err != nil {
			return nil, err
		}
		return append(records, newRecord(kindSettings, "", encodeJSON(recordRestoredTerms(catalog, view, topic.Groups)))), nil
	case topic != nil:
		return nil, checkRepeatedOptions(topic, options)
	case step.IsFinish:
		return nil, newError(CodeConflict, "the restore of topic %.260q was purged before it finished; repeat the command", step.Name)
	case IsInternalTopic(step.Name) || IsInternalTopic(step.Source.Name):
		return nil, newError(CodeInvalidTopic, "an internal topic can be restored only with the whole cluster")
	case catalog.Topics[step.Name] != nil:
		return nil, newError(CodeExists, "topic %q already exists; delete it, or restore under another name with --as", step.Name)
	case catalog.Topics[step.Name+restoringNameSuffix] != nil:
		return nil, newError(CodeConflict, "another restore of topic %q has not finished; repeat that one, or abandon it with pacelog topic purge", step.Name)
	case len(step.Source.Groups) == 0:
		return nil, newError(CodeInvalidPartitions, "the source topic has no groups")
	}
	if err := checkMissingFeatures(step.SetConfig, nil); err != nil {
		return nil, err
	}
	l, source := newLayout(catalog, view), step.Source
	source.Name = step.Name
	topic, err := l.newTopic(view, options.describeCreation(source))
	if err != nil {
		return nil, err
	}
	topic.Name, topic.Config.IsSealed = step.Name+restoringNameSuffix, true
	topic.Restore, topic.PreviousGroupCounts = &TopicRestore{backupID, source.ID}, source.PreviousGroupCounts
	topic.PreviousTerm, topic.RestoredOwners = catalog.GetReleasedTerm(step.Name), source.RestoredOwners
	if topic.InheritedEnds = source.InheritedEnds; step.Name != step.Source.Name {
		topic.InheritedEnds = step.EndOffsets
	}
	records, err := l.addGroups(topic, len(source.Groups), nil)
	return append(records, newTopicRecord(topic)), err
}

// checkRepeatedOptions refuses an option of command that the restored topic does not meet.
func checkRepeatedOptions(topic *Topic, command *BeginRestore) *Error {
	const advice = "and a repeated restore changes no topic; give the options of the first run or none, and then alter the topics"
	isDefault := command.ReplicaCount == -1 && topic.hasDefaultReplicaCount()
	if command.ReplicaCount != 0 && !isDefault && roundReplicaCount(command.ReplicaCount) != topic.ReplicaCount {
		return newError(CodeConflict, "topic %q has replica count %d, not %d, %s", topic.GetPublicName(), topic.ReplicaCount, command.ReplicaCount, advice)
	}
	for _, name := range slices.Sorted(maps.Keys(command.SetConfig)) {
		if value, isSet := topic.Overrides[name]; topic.Name != OffsetsTopic && (!isSet || value != command.SetConfig[name]) {
			return newError(CodeConflict, "topic %q does not have the setting %.80s=%.80q, %s", topic.GetPublicName(), name, command.SetConfig[name], advice)
		}
	}
	return nil
}
