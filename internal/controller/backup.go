package controller

import (
	"encoding/json"
	"iter"
	"maps"
	"slices"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
)

// restoreKey holds a RestoreState among the settings.
const restoreKey = "restore.state"

// Export is what a backup keeps of a catalog: everything that does not depend on the nodes.
type Export struct {
	Topics    []Topic           `json:"topics"` // by name
	NextGroup ids.Group         `json:"next_group"`
	Settings  map[string]string `json:"settings"`
	Users     []User            `json:"users"`
	ACLs      []ACL             `json:"acls"`
	// TypedACLs are separate, because the command line of an older release would save them as grants on everything.
	// If any ACL is a denial, it has all ACLs, the denials first, so that no grant takes effect without them.
	TypedACLs []ACL `json:"typed_acls,omitempty"`

	RevokedOwners []uint64 `json:"revoked_owners,omitempty"`
	Quotas        []Quota  `json:"quotas,omitempty"`
}

// IterateUsers decodes one user at a time, in ascending order of name.
func (c *Catalog) IterateUsers() iter.Seq[User] {
	return func(yield func(User) bool) {
		for _, name := range c.GetUserNames() {
			if !yield(*c.GetUser(name)) {
				return
			}
		}
	}
}

// BuildExportWithoutUsers shares slices and maps with the catalog. The caller streams IterateUsers.
func (c *Catalog) BuildExportWithoutUsers() Export {
	export := Export{NextGroup: c.NextGroup, Settings: map[string]string{}, Quotas: c.ListQuotas()}
	acls := c.GetACLs()
	slices.SortStableFunc(acls, func(a, b ACL) int { return toInt(b.IsDenied) - toInt(a.IsDenied) })
	for _, acl := range acls {
		if acl.IsTyped() || acls[0].IsDenied {
			export.TypedACLs = append(export.TypedACLs, acl)
		} else {
			export.ACLs = append(export.ACLs, acl)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(c.Topics)) {
		if topic := c.Topics[name]; !topic.IsHidden() {
			export.Topics = append(export.Topics, *topic.omitGenerations())
		}
	}
	for _, setting := range c.DescribeSettings() {
		if setting.IsOverride && setting.Name != MaintenanceSetting && setting.Name != RestartOwnerSetting {
			export.Settings[setting.Name] = setting.Value
		}
	}
	export.RevokedOwners = slices.Sorted(maps.Keys(c.revokedOwners))
	return export
}

// SkippedGroups are the IDs that records which a recovery of the metadata group lost may have assigned.
type SkippedGroups struct {
	Ranges []groupRange `json:"ranges,omitempty"`
	Except []ids.Group  `json:"except,omitempty"` // adopted or deleted since; sorted
}

// GetSkippedGroups shares slices with the catalog.
func (c *Catalog) GetSkippedGroups() SkippedGroups {
	return SkippedGroups{c.skippedGroups, c.unskippedGroups}
}

// HasGroup reports whether id is skipped.
func (s SkippedGroups) HasGroup(id ids.Group) bool {
	return (&Catalog{skippedGroups: s.Ranges, unskippedGroups: s.Except}).isSkipped(id)
}

// RestoreState is zero unless the cluster was started from a backup.
type RestoreState struct {
	BackupID string `json:"backup_id"`
	// NextGroup is above the IDs of the restored groups. They keep their IDs, which committed offsets refer to.
	NextGroup  ids.Group `json:"next_group"`
	IsFinished bool      `json:"is_finished"`
	// FinishMillis is when the restore finished, or 0 if release 0.3.0 finished it.
	FinishMillis int64 `json:"finish_ms,omitzero"`
}

// IsRunning reports whether a restore has begun and not finished.
func (r RestoreState) IsRunning() bool { return r.BackupID != "" && !r.IsFinished }

// HasGroup reports whether the group's initial voters start from a snapshot. None of them may create an empty replica.
func (r RestoreState) HasGroup(id ids.Group) bool { return id != ids.MetadataGroup && id < r.NextGroup }

// HasTime reports whether something that a restored group dates timeMillis may come from the backup.
func (r RestoreState) HasTime(timeMillis int64) bool {
	return r.IsRunning() || timeMillis < r.FinishMillis
}

// CheckRunning refuses a step that does not belong to the running restore.
func (r RestoreState) CheckRunning(backupID string) *Error {
	if !r.IsRunning() || r.BackupID != backupID {
		return newError(CodeConflict, "the cluster is not restoring backup %.64q", backupID)
	}
	return nil
}

func decodeRestoreState(overrides map[string]string) (state RestoreState, err error) {
	if encoded, isSet := overrides[restoreKey]; isSet {
		err = json.Unmarshal([]byte(encoded), &state)
	}
	return state, err
}

func newRestoreRecord(overrides map[string]string, state RestoreState) batch.Record {
	overrides = maps.Clone(overrides)
	overrides[restoreKey] = string(encodeJSON(state))
	return newRecord(kindSettings, "", encodeJSON(overrides))
}

// RestoreStep is one idempotent step of a restore. One field besides BackupID is set.
type RestoreStep struct {
	BackupID string         `json:"backup_id"`
	Begin    *BeginRestore  `json:"begin,omitempty"`
	Users    []User         `json:"users,omitempty"` // an existing user, who may be running the restore, stays as it is
	ACLs     []ACL          `json:"acls,omitempty"`
	Finish   *FinishRestore `json:"finish,omitempty"`
	Topic    *RestoreTopic  `json:"topic,omitempty"`

	RevokedOwners []uint64 `json:"revoked_owners,omitempty"`
	Quotas        []Quota  `json:"quotas,omitempty"` // an entity that has a quota keeps it
}

// BeginRestore places the groups of a backup in a cluster that has never had a topic.
type BeginRestore struct {
	Topics    []Topic   `json:"topics"`
	NextGroup ids.Group `json:"next_group"`
	// ReplicaCount, unless 0, replaces that of every topic. SetConfig applies to all topics but OffsetsTopic.
	ReplicaCount int               `json:"replica_count"`
	SetConfig    map[string]string `json:"set_config"`
}

// FinishRestore ends a restore, and adds the cluster settings that the new cluster has not set itself.
type FinishRestore struct {
	Settings map[string]string `json:"settings"`
}

func planRestoreStep(catalog *Catalog, view View, step *RestoreStep) ([]batch.Record, *Error) {
	state := catalog.Restore
	switch {
	case step.BackupID == "":
		return nil, newError(CodeInvalid, "backup_id is empty")
	case step.Topic != nil:
		return planRestoreTopic(catalog, view, step.BackupID, step.Topic)
	case state.BackupID == step.BackupID && step.Begin != nil:
		return nil, checkRepeatedBegin(catalog, step.Begin)
	case state.BackupID == step.BackupID && step.Finish != nil && state.IsFinished:
		return nil, nil
	case step.Begin != nil:
		return planBeginRestore(catalog, view, step.BackupID, step.Begin)
	}
	if err := state.CheckRunning(step.BackupID); err != nil {
		return nil, err
	}
	switch {
	case step.Finish != nil:
		overrides, _, err := changeOverrides(clusterOptions, "cluster", nil, step.Finish.Settings, nil)
		if err != nil {
			return nil, err
		}
		maps.Copy(overrides, recordRestoredTerms(catalog, view, catalog.GetGroupIDs()))
		state.IsFinished, state.FinishMillis = true, view.TimeMillis
		return []batch.Record{newRestoreRecord(overrides, state)}, nil
	case len(step.Quotas) > 0:
		return planAlterQuotas(catalog, slices.DeleteFunc(slices.Clone(step.Quotas), func(quota Quota) bool { return catalog.quotas[quota.Entity] != nil }))
	case len(step.RevokedOwners) > 0:
		return planRevokeOwners(catalog, step.RevokedOwners...), nil
	case len(step.Users) > 0:
		added := slices.DeleteFunc(slices.Clone(step.Users), func(user User) bool { return catalog.users[user.Name] != "" })
		return planUserRecords(catalog, &PutUsers{Users: added, Mode: PutCreate})
	}
	var records []batch.Record
	for _, acl := range step.ACLs {
		added, err := planAddACL(catalog, acl)
		if err != nil {
			return nil, err
		}
		records = append(records, added...)
	}
	return records, nil
}

// checkRepeatedBegin refuses an option that a restored topic does not meet, because a repetition changes no topic.
func checkRepeatedBegin(catalog *Catalog, command *BeginRestore) *Error {
	for _, saved := range command.Topics {
		if topic := catalog.GetTopicByID(saved.ID); topic != nil {
			if err := checkRepeatedOptions(topic, command); err != nil {
				return err
			}
		}
	}
	return nil
}

func planBeginRestore(catalog *Catalog, view View, backupID string, command *BeginRestore) ([]batch.Record, *Error) {
	switch {
	case catalog.Restore.BackupID != "":
		return nil, newError(CodeConflict, "the cluster was started from backup %s, not %.64s; restore into a new cluster",
			catalog.Restore.BackupID, backupID)
	case catalog.NextGroup > ids.MetadataGroup+1 || view.Generation > 0:
		return nil, newError(CodeConflict, "the cluster has or had topics; restore into a new cluster, before any client connects, or restore one topic with --topic")
	}
	if err := checkMissingFeatures(command.SetConfig, nil); err != nil {
		return nil, err
	}
	layout, isUsed := newLayout(catalog, view), map[ids.Group]bool{}
	state := RestoreState{BackupID: backupID, NextGroup: command.NextGroup}
	records := []batch.Record{newRestoreRecord(catalog.SettingOverrides, state)}
	var groups []*placedGroup
	for index, saved := range command.Topics {
		if index > 0 && saved.Name <= command.Topics[index-1].Name {
			return nil, newError(CodeInvalid, "topic %.260q is repeated or out of order", saved.Name)
		}
		var added []*placedGroup
		for partition, id := range saved.Groups {
			if id == 0 || !state.HasGroup(id) || isUsed[id] {
				return nil, newError(CodeInvalid, "group ID %d is repeated, or outside 2 to %d", id, command.NextGroup-1)
			}
			isUsed[id] = true
			added = append(added, &placedGroup{Group: &Group{ID: id, Topic: saved.Name, Partition: int32(partition)}})
		}
		topic, err := layout.placeRestoredTopic(view, saved, added, command)
		if err != nil {
			return nil, newError(err.Code, "topic %.260q: %s", saved.Name, err.Message)
		}
		groups, records = append(groups, added...), append(records, newTopicRecord(topic))
	}
	slices.SortFunc(groups, func(a, b *placedGroup) int { return int(a.ID) - int(b.ID) })
	replicaCount := 0
	for _, group := range groups {
		group.InitialVoters = getInitialVoters(group.servers)
		records, replicaCount = append(records, newGroupRecord(group.Group)), replicaCount+len(group.servers)
	}
	if err := layout.checkTotals(len(groups), replicaCount); err != nil {
		return nil, err
	}
	return append(records, newRecord(kindNextGroup, "", encodeJSON(command.NextGroup))), nil
}

// describeCreation returns the command that would create saved with the options of command.
func (command *BeginRestore) describeCreation(saved Topic) *CreateTopic {
	creation := &CreateTopic{Name: saved.Name, ReplicaCount: saved.ReplicaCount, Config: map[string]string{}}
	maps.Copy(creation.Config, saved.Overrides)
	if creation.IsInternal = saved.Name == OffsetsTopic; !creation.IsInternal {
		maps.Copy(creation.Config, command.SetConfig)
	} else if minimum, isSet := command.SetConfig[minInSyncReplicasSetting]; isSet && saved.Overrides[minInSyncReplicasSetting] != "" {
		creation.Config[minInSyncReplicasSetting] = minimum // the saved value may exceed a majority of fewer replicas
	}
	if _, isSet := creation.Config[CleanupPolicySetting]; !isSet && !saved.Config.Compact {
		creation.Config[CleanupPolicySetting] = "delete" // in a new topic, other settings imply compaction
	}
	if command.ReplicaCount != 0 {
		creation.ReplicaCount = command.ReplicaCount
	} else if saved.hasDefaultReplicaCount() {
		creation.ReplicaCount = -1
	}
	return creation
}

func (l *layout) placeRestoredTopic(view View, saved Topic, groups []*placedGroup, command *BeginRestore) (*Topic, *Error) {
	topic, err := l.newTopic(view, command.describeCreation(saved))
	if err != nil {
		return nil, err
	}
	topic.ID, topic.Groups, topic.PreviousGroupCounts = saved.ID, saved.Groups, saved.PreviousGroupCounts
	topic.InheritedEnds, topic.RestoredOwners = saved.InheritedEnds, saved.RestoredOwners
	if err := l.checkCapacity(topic, len(groups)); err != nil {
		return nil, err
	}
	return topic, l.placeGroups(groups, topic)
}
