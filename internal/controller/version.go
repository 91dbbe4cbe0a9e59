package controller

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
)

// maxChangeCount bounds changeLog. A version from before that many changes counts as outdated for every entity.
const maxChangeCount = 8192

// Version is a position in the metadata log. It is current for an entity (a topic, a user with its grants, a node, or
// the cluster settings) until a later record names that entity, whether or not the entity exists.
type Version struct {
	// Origin is random, and identifies the log. It differs after a restore from a backup, or an independent recovery.
	Origin uint64 `json:"origin,string"`
	// Generation grows with each recovery of the metadata group, which reuses offsets.
	Generation uint64 `json:"generation"`
	Offset     int64  `json:"offset"`
}

const entityTagFormat = `"%x-%d-%d"`

// FormatEntityTag returns the value of an ETag header.
func (v Version) FormatEntityTag() string {
	return fmt.Sprintf(entityTagFormat, v.Origin, v.Generation, v.Offset)
}

// ParseEntityTag accepts exactly the results of FormatEntityTag.
func ParseEntityTag(tag string) (parsed Version, isValid bool) {
	_, err := fmt.Sscanf(tag, entityTagFormat, &parsed.Origin, &parsed.Generation, &parsed.Offset)
	return parsed, err == nil && parsed.FormatEntityTag() == tag
}

// GetVersion takes the generation of the catalog, and the offset at which it ends.
func (c *Catalog) GetVersion(generation uint64, endOffset int64) Version {
	current := Version{Generation: generation, Offset: endOffset}
	if metadata := c.Groups[ids.MetadataGroup]; metadata != nil && len(metadata.InitialVoters) > 0 {
		current.Origin = uint64(metadata.InitialVoters[0].Incarnation)
	}
	return current
}

// changeLog holds the entity of each recent record. It is derived from the log, and is not stored.
type changeLog struct {
	// startOffset follows the last record that is compacted, evicted, or may be about any entity.
	startOffset, endOffset int64
	changes                []entityChange // sorted by offset
	isAfterNewGroup        bool           // the last record has created a group
}

type entityChange struct {
	entity     string
	offset     int64
	isDeletion bool
}

// addRecord takes the next record of the log, whose key is kind/name.
func (l *changeLog) addRecord(kind, name string, record *batch.Record) {
	if record.Offset > l.endOffset {
		l.startOffset = record.Offset
	}
	l.endOffset = record.Offset + 1
	switch kind {
	case kindACL:
		var acl struct{ User string }
		_ = json.Unmarshal([]byte(name), &acl) // applyACL reports a malformed name
		l.changes = append(l.changes, entityChange{kindUser + "/" + acl.User, record.Offset, false})
	case kindTopic, kindUser, kindNode, kindSettings, kindQuota:
		l.changes = append(l.changes, entityChange{kind + "/" + name, record.Offset, record.Value == nil})
	case kindNextGroup:
		if !l.isAfterNewGroup { // This is how a metadata leader of release 0.4.0 records a command without an effect.
			l.startOffset = l.endOffset
		}
	}
	l.isAfterNewGroup = kind == kindGroup && record.Value != nil
	if len(l.changes) > maxChangeCount {
		l.startOffset, l.changes = max(l.startOffset, l.changes[0].offset+1), l.changes[1:]
	}
}

// mayNameSince reports whether a record that expected lacks may name, or with onlyDeletions delete, any of entities.
func (l *changeLog) mayNameSince(expected, current Version, entities []string, onlyDeletions bool) bool {
	if expected.Origin != current.Origin || expected.Generation != current.Generation || expected.Offset > current.Offset {
		return true
	}
	isNamed := map[string]bool{}
	for index := len(l.changes) - 1; index >= 0 && l.changes[index].offset >= expected.Offset; index-- {
		if change := l.changes[index]; change.isDeletion || !onlyDeletions {
			isNamed[change.entity] = true
		}
	}
	return slices.ContainsFunc(entities, func(entity string) bool { return expected.Offset < l.startOffset || isNamed[entity] })
}

// MayHaveDeletedTopic reports whether name may have belonged to another topic since expected. current is the version of c.
func (c *Catalog) MayHaveDeletedTopic(expected, current Version, name string) bool {
	return c.changeLog.mayNameSince(expected, current, []string{kindTopic + "/" + name}, true)
}

// CheckVersion refuses a command whose Version is outdated, or that breaks KeepsRecords. current is the version of c.
func (c *Catalog) CheckVersion(current Version, command *Command) *Error {
	switch expected := command.Version; {
	case command.ValidateOnly:
	case expected != nil && c.changeLog.mayNameSince(*expected, current, command.listEntities(), false):
		return newError(CodeVersionMismatch, "version %s is outdated: a later command may have named the same topic, user, node or "+
			"cluster settings; nothing was changed", expected.FormatEntityTag())
	case command.KeepsRecords && c.mayDeleteRecords(command):
		return newError(CodeVersionRequired, "this change can delete records, so it needs a version")
	}
	return nil
}

// TouchEntities extends the records that Plan has returned for command, so that they name each of its entities. A
// command without an effect thereby makes earlier versions outdated too. The added records repeat the present state.
func (c *Catalog) TouchEntities(command *Command, records []batch.Record) []batch.Record {
	var planned changeLog
	isNamed := map[string]bool{}
	for index := range records {
		kind, name, _ := strings.Cut(string(records[index].Key), "/")
		if planned.addRecord(kind, name, &records[index]); len(planned.changes) > 0 {
			isNamed[planned.changes[0].entity], planned.changes = true, planned.changes[:0]
		}
	}
	for _, entity := range command.listEntities() {
		kind, name, _ := strings.Cut(entity, "/")
		id, _ := strconv.Atoi(name) // used only for a node
		switch {
		case command.ValidateOnly || isNamed[entity]:
		case kind == kindTopic && c.Topics[name] != nil:
			records = append(records, newTopicRecord(c.Topics[name]))
		case kind == kindTopic && ValidateTopicName(name) == nil:
			records = append(records, newRecord(kindTopic, name, nil))
		case kind == kindNode && c.Nodes[ids.Node(id)] != nil:
			records = append(records, newNodeRecord(*c.Nodes[ids.Node(id)]))
		case kind == kindSettings:
			records = append(records, newRecord(kindSettings, "", encodeJSON(c.SettingOverrides)))
		case kind == kindUser && (name == "*" || ValidateUserName(strings.TrimSuffix(name, "*")) == nil):
			records = append(records, newACLRecord(ACL{User: name}, nil)) // no ACL is without a right
		}
		isNamed[entity] = true
	}
	return records
}

// listEntities names what the command changes. It returns nothing for a command that is harmless at any later time.
func (c *Command) listEntities() (entities []string) {
	addEntity := func(kind, name string) { entities = append(entities, kind+"/"+name) }
	switch {
	case c.GetTopicName() != "":
		addEntity(kindTopic, c.GetTopicName())
	case c.SetNodeState != nil:
		for _, id := range c.SetNodeState.Nodes {
			addEntity(kindNode, strconv.Itoa(int(id)))
		}
	case c.AlterSettings != nil:
		addEntity(kindSettings, "")
	case c.PutUsers != nil:
		for _, user := range c.PutUsers.Users {
			addEntity(kindUser, user.Name)
		}
	case c.DeleteUser != nil:
		addEntity(kindUser, c.DeleteUser.Name)
	case c.AlterQuotas != nil:
		for _, change := range c.AlterQuotas {
			addEntity(kindQuota, string(encodeJSON(change.Entity)))
		}
	case c.AlterCredentials != nil:
		addEntity(kindUser, c.AlterCredentials.Name)
	case c.ChangeACLs != nil:
		for _, acl := range c.ChangeACLs.ACLs {
			addEntity(kindUser, acl.User)
		}
	case c.AddACL != nil:
		addEntity(kindUser, c.AddACL.User)
	case c.RemoveACL != nil:
		addEntity(kindUser, c.RemoveACL.User)
	}
	return entities
}

// GetTopicName returns the topic that the command changes, or "".
func (c *Command) GetTopicName() string {
	switch {
	case c.CreateTopic != nil:
		return c.CreateTopic.Name
	case c.AlterTopic != nil:
		return c.AlterTopic.Name
	case c.DeleteTopic != nil:
		return c.DeleteTopic.Name
	case c.UndeleteTopic != nil:
		return c.UndeleteTopic.Name
	case c.PurgeTopic != nil:
		return c.PurgeTopic.Name
	case c.Restore != nil && c.Restore.Topic != nil:
		return c.Restore.Topic.Name
	case c.Reassign != nil:
		return c.Reassign.Name
	case c.AdoptTopic != nil:
		return c.AdoptTopic.Name
	}
	return ""
}

// mayDeleteRecords reports whether command deletes records, or lets a topic delete records that it keeps now. A limit
// counts under any policy, because a later command may add the policy that uses it.
func (c *Catalog) mayDeleteRecords(command *Command) bool {
	topic := c.Topics[command.GetTopicName()]
	if topic == nil || command.AlterTopic == nil {
		return command.DeleteForgotten != nil || command.PurgeTopic != nil || command.DeleteTopic != nil && topic != nil
	}
	altered, err := applyTopicSettings(topic, command.AlterTopic)
	if err != nil {
		return false // Plan refuses the command
	}
	isLower := func(limit, previous, unlimited int64) bool {
		return limit != unlimited && (previous == unlimited || limit < previous)
	}
	next, previous := &altered.Config, &topic.Config
	return next.Delete && !previous.Delete || next.Compact && !previous.Compact ||
		isLower(next.RetentionMillis, previous.RetentionMillis, -1) || isLower(next.RetentionBytes, previous.RetentionBytes, -1) ||
		next.CompactionRetainBytes < previous.CompactionRetainBytes || next.DeleteRetentionMillis < previous.DeleteRetentionMillis ||
		next.MinCompactionLagMillis < previous.MinCompactionLagMillis || isLower(next.MaxCompactionLagMillis, previous.MaxCompactionLagMillis, 0)
}
