package controller

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/version"
)

// A hidden topic is one that was deleted and can be undeleted, or one that is being restored. It stays in Catalog.Topics,
// so its groups are replicated, repaired and cleaned up like any others. Its name is no valid topic name, and its
// groups are sealed, so no client reaches it. journal/undelete.md has the alternatives.

// hiddenNameSeparator follows the name that a hidden topic had, or will have.
const hiddenNameSeparator = "~"

const (
	deletedNameInfix    = hiddenNameSeparator + "deleted-"
	restoringNameSuffix = hiddenNameSeparator + "restoring"
	// maxPurgedGroups ends one step of Reconcile, unless a single topic has more.
	maxPurgedGroups = 10_000
)

// TopicDeletion dates a deleted topic, in Unix milliseconds.
type TopicDeletion struct {
	DeletedMillis int64 `json:"deleted_ms"`
	PurgeMillis   int64 `json:"purge_ms"`
	// Term is the highest that the topic and its predecessors were known to have reached.
	Term uint64 `json:"term,omitzero"`
	// Generation is that of the metadata group when PurgeMillis was set.
	Generation uint64 `json:"generation,omitzero"`
	// IsClockUnconfirmed is that of the View by which PurgeMillis was set.
	IsClockUnconfirmed bool `json:"is_clock_unconfirmed,omitzero"`
	// HasSuccessor means that another topic has had the name since, and has been deleted too.
	HasSuccessor bool `json:"has_successor,omitzero"`
	// PrecedesRecovery means that a recovery of the metadata group has raised Generation.
	PrecedesRecovery bool `json:"precedes_recovery,omitzero"`
}

// DeletedTopic selects among the hidden topics that had Name, for an undeletion or a purge.
type DeletedTopic struct {
	Name string `json:"name"`
	// ID, unless zero, selects one. Otherwise an undeletion takes the last that was deleted, and a purge takes an unfinished restore, or else all.
	ID [16]byte `json:"id,omitzero"`
}

// IsHiddenName reports whether name has the form of a hidden topic's.
func IsHiddenName(name string) bool {
	_, suffix, hasSeparator := strings.Cut(name, hiddenNameSeparator)
	return hasSeparator && (strings.HasPrefix(hiddenNameSeparator+suffix, deletedNameInfix) || hiddenNameSeparator+suffix == restoringNameSuffix)
}

// IsHidden reports whether the topic is deleted or being restored.
func (t *Topic) IsHidden() bool { return t.Config.IsSealed }

// GetPublicName returns the name under which clients know, knew or will know the topic.
func (t *Topic) GetPublicName() string { return trimHiddenSuffix(t.Name) }

// trimHiddenSuffix returns the public name for a hidden topic's name, and any other name as it is.
func trimHiddenSuffix(name string) string {
	if publicName, _, _ := strings.Cut(name, hiddenNameSeparator); publicName != name && IsHiddenName(name) {
		return publicName
	}
	return name
}

// IsHiddenGroup reports whether the group belongs to a hidden topic.
func (c *Catalog) IsHiddenGroup(id ids.Group) bool {
	group := c.Groups[id]
	return group != nil && strings.Contains(group.Topic, hiddenNameSeparator)
}

// ListDeletedTopics returns the topics that can be undeleted, in the order of their deletions.
func (c *Catalog) ListDeletedTopics() (topics []*Topic) {
	topics = c.listTopics(func(topic *Topic) bool { return topic.Deletion != nil })
	slices.SortFunc(topics, func(a, b *Topic) int {
		return cmp.Or(cmp.Compare(a.Deletion.DeletedMillis, b.Deletion.DeletedMillis), cmp.Compare(a.Groups[0], b.Groups[0]))
	})
	return topics
}

// renameGroups makes the groups of an applied topic record follow its name. Their own records are never rewritten.
func (c *Catalog) renameGroups(topic *Topic) {
	isCopied := false
	for _, id := range topic.Groups {
		if group := c.Groups[id]; group != nil && group.Topic != topic.Name {
			if !isCopied {
				c.Groups, isCopied = maps.Clone(c.Groups), true
			}
			renamed := *group
			renamed.Topic, c.Groups[id] = topic.Name, &renamed
		}
	}
}

// getUndeleteMillis returns for how long the topic stays after the command, which is 0 for an immediate purge. The
// deletion of a topic erases its keys no later than a tombstone would.
func (c *Catalog) getUndeleteMillis(command *DeleteTopic) int64 {
	if !command.IsUndoable || c.ClusterVersion < version.Cluster5 {
		return 0
	}
	millis, config := c.Settings.DeletedTopicRetention.Milliseconds(), &c.Topics[command.Name].Config
	if config.Compact && config.MaxCompactionLagMillis != 0 {
		return min(millis, config.MaxCompactionLagMillis)
	}
	return millis
}

// getDeletionMillis dates a deletion after the earlier ones of that name, even if a fast clock has dated those.
func (c *Catalog) getDeletionMillis(name string, view View) int64 {
	if earlier := c.findDeletedTopics(&DeletedTopic{Name: name}); len(earlier) > 0 {
		return max(view.TimeMillis, earlier[len(earlier)-1].Deletion.DeletedMillis+1)
	}
	return view.TimeMillis
}

func newDeletedTopicRecord(topic *Topic, deletion TopicDeletion) batch.Record {
	hidden := *topic
	hidden.Name, hidden.Config.IsSealed, hidden.Deletion = topic.Name+deletedNameInfix+formatGroupID(topic.Groups[0]), true, &deletion
	return newTopicRecord(&hidden)
}

// planPublication gives a hidden topic its public name.
func planPublication(catalog *Catalog, view View, hidden *Topic) ([]batch.Record, *Error) {
	topic := *hidden
	topic.Name, topic.Config.IsSealed, topic.Deletion = hidden.GetPublicName(), false, nil
	if catalog.Topics[topic.Name] != nil {
		return nil, newError(CodeExists, "another topic %q has been created; delete it first, which can be undone too", topic.Name)
	}
	if err := catalog.CheckNameIsFree(topic.Name); err != nil {
		return nil, err
	}
	records := markPublication(catalog, view, hidden, &topic)
	return append(records, newRecord(kindTopic, hidden.Name, nil), newTopicRecord(&topic)), nil
}

func (c *Catalog) findDeletedTopics(selection *DeletedTopic) []*Topic {
	return slices.DeleteFunc(c.ListDeletedTopics(), func(topic *Topic) bool {
		return topic.GetPublicName() != selection.Name || selection.ID != [16]byte{} && selection.ID != topic.ID
	})
}

func (d *DeletedTopic) newNotFoundError() *Error {
	description := fmt.Sprintf("%.260q", d.Name)
	if d.ID != [16]byte{} {
		description += fmt.Sprintf(" with ID %x", d.ID)
	}
	return newError(CodeNotFound, "no deleted topic %s is kept; it was not deleted, or has been purged or undeleted", description)
}

func planUndeleteTopic(catalog *Catalog, view View, selection *DeletedTopic) ([]batch.Record, *Error) {
	topics := catalog.findDeletedTopics(selection)
	if len(topics) == 0 {
		return nil, selection.newNotFoundError()
	}
	return planPublication(catalog, view, topics[len(topics)-1])
}

// planPurgeTopic without an ID only abandons the restore of that name, if there is one. The deleted topics of that name
// may have records that the backup lacks.
func planPurgeTopic(catalog *Catalog, selection *DeletedTopic) (records []batch.Record, _ *Error) {
	topics := catalog.findDeletedTopics(selection)
	if restoring := catalog.Topics[selection.Name+restoringNameSuffix]; restoring != nil && selection.ID == [16]byte{} {
		topics = []*Topic{restoring}
	}
	if len(topics) == 0 {
		return nil, selection.newNotFoundError()
	}
	for _, topic := range topics {
		records = append(records, planTopicRemoval(catalog, topic)...)
	}
	return records, nil
}

// planTopicRemoval returns the records after which the nodes delete the topic's replicas.
func planTopicRemoval(catalog *Catalog, topic *Topic) []batch.Record {
	records := []batch.Record{newRecord(kindTopic, topic.Name, nil)}
	for _, group := range topic.Groups {
		records = append(records, newRecord(kindVoters, formatGroupID(group), nil), newRecord(kindGroup, formatGroupID(group), nil))
		if catalog.Groups[group].Recovery != (Recovery{}) {
			records = append(records, newRecord(kindRecovery, formatGroupID(group), nil))
		}
	}
	return records
}

// planPurgeDelays restarts the time of each topic that was deleted before a recovery of the metadata group. That may have lost
// its undeletion, and so has in effect deleted it again. It also restarts a time that one node's clock, which may be slow, has set.
func planPurgeDelays(catalog *Catalog, view View) (records []batch.Record) {
	for _, topic := range catalog.ListDeletedTopics() {
		if deletion := *topic.Deletion; !view.IsClockUnconfirmed && (deletion.Generation < view.Generation || deletion.IsClockUnconfirmed) {
			delayed := *topic
			deletion.PurgeMillis += max(0, view.TimeMillis-deletion.DeletedMillis)
			deletion.PrecedesRecovery = deletion.PrecedesRecovery || deletion.Generation < view.Generation
			deletion.Generation, deletion.IsClockUnconfirmed, delayed.Deletion = view.Generation, false, &deletion
			records = append(records, newTopicRecord(&delayed))
		}
	}
	return records
}

// planPurges removes the deleted topics whose time has passed, and the oldest ones while the cluster exceeds its limits
// on groups. Those do not count against a new topic.
func (l *layout) planPurges(view View) (records []batch.Record) {
	if delays := planPurgeDelays(l.catalog, view); len(delays) > 0 {
		return delays
	}
	groupCount, replicaCount, purgedCount := 0, 0, 0
	for _, group := range l.groups {
		if group.ID != ids.MetadataGroup {
			groupCount, replicaCount = groupCount+1, replicaCount+l.getVoterCount(group)
		}
	}
	// Dead nodes count, so that an outage purges nothing.
	maxReplicas := MaxMeanReplicasPerNode * l.stayingRackSizes.getNodeCount()
	for _, topic := range l.catalog.ListDeletedTopics() {
		isDue := !view.IsClockUnconfirmed && view.EarliestTimeMillis >= topic.Deletion.PurgeMillis
		if purgedCount < maxPurgedGroups && (isDue || groupCount > MaxGroups || replicaCount > maxReplicas) {
			records = append(records, planTopicRemoval(l.catalog, topic)...)
			groupCount, replicaCount, purgedCount = groupCount-len(topic.Groups), replicaCount-len(topic.Groups)*topic.ReplicaCount, purgedCount+len(topic.Groups)
		}
	}
	return records
}
