package controller

import (
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
)

// RestoreEntity is the entity of every RestoreStep, whichever topics and users it changes.
const RestoreEntity = "restore/"

// Precondition keeps a delayed command from undoing a later one. The node that receives a command obtains Term and
// TicketTime from the metadata leader before it sends the command.
type Precondition struct {
	Term       uint64        `json:"term"`
	TicketTime time.Duration `json:"ticket_time"` // on the leader's monotonic clock
	// Age and StateDigest are set if the request had waited long for its ticket: how long, and the result of
	// DigestEntities when it arrived.
	Age         time.Duration `json:"age,omitempty"`
	StateDigest string        `json:"state_digest,omitempty"`
	// CatalogGeneration and CatalogOffset are the version of the catalog that StateDigest is from.
	CatalogGeneration uint64 `json:"catalog_generation,omitempty"`
	CatalogOffset     int64  `json:"catalog_offset,omitempty"`
}

// NewUnchangedRecord returns a record that advances only the catalog's offset.
func NewUnchangedRecord(catalog *Catalog) batch.Record {
	return newRecord(kindNextGroup, "", encodeJSON(catalog.NextGroup))
}

// ListEntities names what the command changes. It returns nothing for a command that is harmless at any later time.
func (c *Command) ListEntities() (entities []string) {
	addEntities := func(kind string, names ...string) {
		for _, name := range names {
			entities = append(entities, kind+"/"+name)
		}
	}
	switch {
	case c.GetTopicName() != "":
		addEntities(kindTopic, c.GetTopicName())
	case c.SetNodeState != nil:
		for _, id := range c.SetNodeState.Nodes {
			addEntities(kindNode, strconv.Itoa(int(id)))
		}
	case c.AlterSettings != nil:
		addEntities(kindSettings, append(slices.Sorted(maps.Keys(c.AlterSettings.Set)), c.AlterSettings.Unset...)...)
	case c.PutUsers != nil:
		for _, user := range c.PutUsers.Users {
			addEntities(kindUser, user.Name)
		}
	case c.DeleteUser != nil:
		addEntities(kindUser, c.DeleteUser.Name)
	case c.AddACL != nil:
		addEntities(kindUser, c.AddACL.User)
	case c.RemoveACL != nil:
		addEntities(kindUser, c.RemoveACL.User)
	case c.DeleteForgotten != nil:
		addEntities(kindSkipped, "")
	case c.Restore != nil:
		entities = append(entities, RestoreEntity)
	}
	return entities
}

// ListAttributes names the ACL of a grant, because different grants commute. Any other command is on whole entities:
// a topic's settings depend on each other, and a removal can overlap another ACL.
func (c *Command) ListAttributes() []string {
	if c.AddACL == nil {
		return nil
	}
	return []string{string(c.AddACL.Right) + "/" + c.AddACL.TopicPrefix}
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
	case c.AdoptTopic != nil:
		return c.AdoptTopic.Name
	}
	return ""
}

// DigestEntities returns a value that changes with the state of any of entities, which ListEntities has named.
func (c *Catalog) DigestEntities(entities []string) string {
	states := make([]any, len(entities))
	for index, entity := range entities {
		switch kind, name, _ := strings.Cut(entity, "/"); kind {
		case kindTopic:
			states[index] = c.Topics[name].omitGenerations()
		case kindNode:
			if id, err := strconv.Atoi(name); err == nil && c.Nodes[ids.Node(id)] != nil {
				states[index] = c.Nodes[ids.Node(id)].State
			}
		case kindSettings:
			states[index] = c.SettingOverrides[name]
		case kindUser:
			acls := slices.SortedFunc(slices.Values(c.getACLsLike(ACL{User: name})), compareACLs)
			states[index] = []any{c.users[name], acls}
		}
	}
	return digestText(string(encodeJSON(states)))
}

func digestText(text string) string {
	digest := sha256.Sum256([]byte(text))
	return hex.EncodeToString(digest[:])
}
