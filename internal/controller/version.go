package controller

import (
	"encoding/json"
	"fmt"
	"slices"
	"sort"
	"strconv"
	"strings"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
)

// maxChangeCount bounds changeLog. A version from before that many changes counts as outdated for every entity.
const maxChangeCount = 8192

// allUsersEntity overlaps the entity of every user and user prefix, existing or not.
const allUsersEntity = "users"

const grantsEntityPrefix = "grants/"

// A command without an effect deletes an ACL without a right, which no catalog holds. These members of its key are
// invalid in a real ACL.
const (
	allUsersMarker    = "~all"   // as User, names allUsersEntity or, with a Resource, its getGrantsEntity
	keepsAccessMarker = "~keeps" // as TopicPrefix, says that the command was no revocation
)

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
	isACL      bool
}

// addRecord takes the next record of the log, whose key is kind/name.
func (l *changeLog) addRecord(kind, name string, record *batch.Record) {
	if record.Offset > l.endOffset {
		l.startOffset = record.Offset
	}
	l.endOffset = record.Offset + 1
	switch kind {
	case kindACL:
		var acl ACL
		_ = json.Unmarshal([]byte(name), &acl) // applyACL reports a malformed name
		entity := getUserEntity(acl.User)
		if acl.User == allUsersMarker && acl.IsTyped() {
			entity = getGrantsEntity(acl.Resource.Name)
		} else if acl.User == allUsersMarker {
			entity = allUsersEntity
		}
		l.changes = append(l.changes, entityChange{entity, record.Offset, record.Value == nil && acl.TopicPrefix != keepsAccessMarker, true})
	case kindTopic, kindUser, kindNode, kindSettings, kindQuota:
		l.changes = append(l.changes, entityChange{kind + "/" + name, record.Offset, record.Value == nil, false})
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
	if !expected.IsInLogOf(current) || len(entities) > 0 && expected.Offset < l.startOffset {
		return true
	}
	named := newEntitySet(entities)
	return slices.ContainsFunc(l.listChangesFrom(expected.Offset), func(change entityChange) bool {
		return (change.isDeletion || !onlyDeletions) && named.hasOverlap(change.entity)
	})
}

// IsInLogOf reports whether v is a position in the log that ends at current.
func (v Version) IsInLogOf(current Version) bool {
	return v.Origin == current.Origin && v.Generation == current.Generation && v.Offset <= current.Offset
}

func (l *changeLog) listChangesFrom(offset int64) []entityChange {
	return l.changes[sort.Search(len(l.changes), func(index int) bool { return l.changes[index].offset >= offset }):]
}

func getUserEntity(name string) string { return kindUser + "/" + name }

// getGrantsEntity stands for the grants of all users on a resource name. A grant checks it, but only a removal names it.
func getGrantsEntity(resourceName string) string { return grantsEntityPrefix + resourceName }

// listEntities returns what the addition of the ACL is checked against.
func (a ACL) listEntities() []string {
	if a.IsDenied {
		return []string{getUserEntity(a.User)}
	}
	return []string{getUserEntity(a.User), getGrantsEntity(a.GetResource().Name)}
}

func isUserEntity(entity string) bool {
	return entity == allUsersEntity || strings.HasPrefix(entity, grantsEntityPrefix) || strings.HasPrefix(entity, kindUser+"/")
}

type entitySet struct {
	entities map[string]bool
	hasUser  bool
}

func newEntitySet(entities []string) entitySet {
	set := entitySet{entities: make(map[string]bool, len(entities))}
	for _, entity := range entities {
		set.entities[entity], set.hasUser = true, set.hasUser || isUserEntity(entity)
	}
	return set
}

// hasOverlap reports whether a change of entity can be a change of a member of s.
func (s entitySet) hasOverlap(entity string) bool {
	return s.entities[entity] || entity == allUsersEntity && s.hasUser || s.entities[allUsersEntity] && isUserEntity(entity)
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
	marker := keepsAccessMarker
	if c.MayRevokeAccess(command) {
		marker = ""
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
			records = append(records, newACLRecord(ACL{User: name, TopicPrefix: marker}, nil))
		}
		isNamed[entity] = true
	}
	return append(records, command.buildRemovalMarkers()...)
}

// buildRemovalMarkers returns the last records of a command that removes the access of users whom it cannot list. A
// removal of ACLs deletes only those that it does list, so the changes of other users do not outdate it in turn.
func (c *Command) buildRemovalMarkers() (markers []batch.Record) {
	switch {
	case c.ValidateOnly:
	case c.RevokeAll != nil || c.ChangeACLs != nil && c.ChangeACLs.FiltersAllUsers:
		markers = append(markers, newACLRecord(ACL{User: allUsersMarker}, nil))
	case c.ChangeACLs != nil:
		for _, name := range c.ChangeACLs.FilteredNames {
			markers = append(markers, newACLRecord(ACL{User: allUsersMarker, Resource: Resource{Type: AnyResource, Name: name}}, nil))
		}
	}
	return markers
}

// OutdatesRevokeAll reports whether the command makes the version of a pending RevokeAll outdated.
func (c *Command) OutdatesRevokeAll() bool {
	return !c.ValidateOnly && (c.ChangeACLs != nil || slices.ContainsFunc(c.listEntities(), isUserEntity))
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
			if c.ChangeACLs.IsRemoval {
				addEntity(kindUser, acl.User)
			} else {
				entities = append(entities, acl.listEntities()...)
			}
		}
		for _, name := range c.ChangeACLs.FilteredUsers {
			addEntity(kindUser, name)
		}
	case c.RevokeAll != nil: // The cutoff only rises, so the settings need no version.
		entities = append(entities, allUsersEntity)
	case c.Restore != nil:
		return c.Restore.listEntities()
	case c.AddACL != nil:
		return c.AddACL.listEntities()
	case c.RemoveACL != nil:
		addEntity(kindUser, c.RemoveACL.User)
	}
	return entities
}

// listEntities is Command.listEntities for a step of a whole cluster's restore. Its first step needs a cluster that has
// never had a topic, and so undoes nothing.
func (s *RestoreStep) listEntities() (entities []string) {
	for _, user := range s.Users {
		entities = append(entities, getUserEntity(user.Name))
	}
	for _, acl := range s.ACLs {
		entities = append(entities, acl.listEntities()...)
	}
	for _, quota := range s.Quotas {
		entities = append(entities, kindQuota+"/"+string(encodeJSON(quota.Entity)))
	}
	if s.Finish != nil {
		entities = append(entities, kindSettings+"/")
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
