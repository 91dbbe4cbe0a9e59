package controller

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/version"
)

// NewCatalog returns the catalog before any record, with default settings.
func NewCatalog() *Catalog {
	catalog := &Catalog{
		Nodes: map[ids.Node]*Node{}, Topics: map[string]*Topic{}, Groups: map[ids.Group]*Group{},
		SettingOverrides: map[string]string{}, NextGroup: ids.MetadataGroup + 1, ClusterVersion: version.OldestCluster,
		topicsByID: map[[16]byte]*Topic{}, users: map[string]string{}, exactACLs: map[string][]ACL{},
		quotas: map[QuotaEntity]map[Direction]float64{}, revokedOwners: map[uint64]bool{}, processes: map[ids.Node]Process{},
		totals: newTotals(),
	}
	if err := parseOptions(clusterOptions, "cluster", nil, &catalog.Settings); err != nil {
		panic(err)
	}
	return catalog
}

// Apply returns the catalog after records, which may be any run of the log, compacted or not. It does
// not modify c or keep the records' slices. Until the compaction point has been applied, a group may lack
// its topic or its nodes, and may have its initial voters as Voters.
func (c *Catalog) Apply(records []batch.Record) (*Catalog, error) {
	return c.ApplySharingUsers(records, c)
}

// ApplySharingUsers is Apply, except that a user whose record is identical in other shares its memory.
func (c *Catalog) ApplySharingUsers(records []batch.Record, other *Catalog) (*Catalog, error) {
	draft := c.NewDraft()
	if err := draft.applyRecords(records, other); err != nil {
		return nil, err
	}
	return &draft.Catalog, nil
}

// Draft is a catalog that changes in place, so that many runs of records copy each map only once.
type Draft struct {
	Catalog
	copiedKinds map[string]bool
}

// NewDraft returns a draft that starts as c, and never modifies it.
func (c *Catalog) NewDraft() *Draft {
	draft := &Draft{Catalog: *c, copiedKinds: map[string]bool{}}
	draft.changeLog.changes = slices.Clip(c.changeLog.changes)
	return draft
}

// AddRecords is Catalog.Apply in place. After an error, the draft is unusable.
func (d *Draft) AddRecords(records []batch.Record) error { return d.applyRecords(records, &d.Catalog) }

func (d *Draft) applyRecords(records []batch.Record, other *Catalog) error {
	for _, record := range records {
		kind, name, _ := strings.Cut(string(record.Key), "/")
		if !d.copiedKinds[kind] {
			d.copiedKinds[kind] = true
			d.copyMaps(kind)
		}
		if err := d.applyRecord(kind, name, record.Value, other); err != nil {
			return fmt.Errorf("catalog record %.300q at offset %d: %w", record.Key, record.Offset, err)
		}
		d.changeLog.addRecord(kind, name, &record)
	}
	return nil
}

// copyMaps stops sharing the maps that records of kind change. The others cost nothing, however large.
func (c *Catalog) copyMaps(kind string) {
	switch kind {
	case kindNode:
		c.Nodes = maps.Clone(c.Nodes)
	case kindProcess:
		c.processes = maps.Clone(c.processes)
	case kindTopic:
		c.Topics, c.topicsByID = maps.Clone(c.Topics), maps.Clone(c.topicsByID)
	case kindGroup, kindVoters, kindRecovery:
		c.Groups = maps.Clone(c.Groups)
		c.totals.copyMaps()
	case kindUser:
		c.users = maps.Clone(c.users)
		c.UserVersion++
	case kindQuota:
		c.quotas = maps.Clone(c.quotas)
	case kindRevoked:
		c.revokedOwners = maps.Clone(c.revokedOwners)
	case kindACL:
		c.exactACLs = maps.Clone(c.exactACLs)
		c.UserVersion++
	}
}

func (c *Catalog) applyRecord(kind, name string, value []byte, other *Catalog) error {
	switch kind {
	case kindFormat:
		return c.applyFormat(value)
	case kindNode:
		node := &Node{}
		err := json.Unmarshal(value, node)
		c.Nodes[node.ID] = node
		return err
	case kindProcess:
		return c.applyProcess(value)
	case kindTopic:
		return c.applyTopic(name, value)
	case kindGroup, kindVoters, kindRecovery:
		return c.applyGroup(kind, name, value)
	case kindNextGroup:
		var nextGroup ids.Group
		err := json.Unmarshal(value, &nextGroup)
		c.NextGroup = max(c.NextGroup, nextGroup)
		return err
	case kindReset:
		return json.Unmarshal(value, &c.ResetGeneration)
	case kindSkipped:
		return c.applySkipped(value)
	case kindSettings:
		return c.applySettings(value)
	case kindUser:
		if value == nil {
			delete(c.users, name)
		} else {
			encoded := other.users[name]
			if encoded != string(value) {
				encoded = string(value)
			}
			c.users[name] = encoded
		}
		return nil
	case kindQuota:
		return c.applyQuota(name, value)
	case kindRevoked:
		return c.applyRevokedOwner(name)
	case kindACL:
		return c.applyACL(name, value != nil)
	}
	return errors.New("unknown record kind; a newer version wrote it")
}

func (c *Catalog) applyTopic(name string, value []byte) error {
	if previous := c.Topics[name]; previous != nil {
		delete(c.Topics, name)
		c.totals.addTopic(previous, -1)
		if c.topicsByID[previous.ID] == previous {
			delete(c.topicsByID, previous.ID)
		}
	}
	if value == nil {
		return nil
	}
	topic := &Topic{}
	err := json.Unmarshal(value, topic)
	if c.Topics[name] = topic; !topic.IsHidden() {
		c.topicsByID[topic.ID] = topic
	}
	c.totals.addTopic(topic, 1)
	c.renameGroups(topic)
	return err
}

func (c *Catalog) applyGroup(kind, name string, value []byte) error {
	number, err := strconv.ParseUint(name, 10, 63)
	if err != nil {
		return err
	}
	id := ids.Group(number)
	c.totals.addGroup(c.Groups[id], -1)
	switch {
	case kind == kindGroup && value == nil:
		delete(c.Groups, id)
	case kind == kindGroup:
		c.Groups[id], err = decodeGroup(id, value)
		c.NextGroup = max(c.NextGroup, id+1)
	case value == nil || c.Groups[id] == nil:
	case kind == kindRecovery:
		recovered := *c.Groups[id]
		err = json.Unmarshal(value, &recovered.Recovery)
		c.Groups[id] = &recovered
	default:
		moved := *c.Groups[id]
		moved.Voters, moved.Offloads, err = decodeVoters(value)
		c.Groups[id] = &moved
	}
	c.totals.addGroup(c.Groups[id], 1)
	return err
}

// applySettings ignores names that it does not know, which a newer version may have set.
func (c *Catalog) applySettings(value []byte) error {
	c.SettingOverrides = map[string]string{}
	if err := json.Unmarshal(value, &c.SettingOverrides); err != nil {
		return err
	}
	if err := parseOptions(clusterOptions, "cluster", c.SettingOverrides, &c.Settings); err != nil {
		return err
	}
	var err error
	c.Restore, err = decodeRestoreState(c.SettingOverrides)
	return err
}

func (c *Catalog) applyACL(name string, isPresent bool) error {
	var acl ACL
	if err := json.Unmarshal([]byte(name), &acl); err != nil {
		return err
	}
	acls := slices.DeleteFunc(slices.Clone(c.getACLsLike(acl)), func(other ACL) bool { return other == acl })
	if isPresent {
		acls = append(acls, acl)
	}
	switch {
	case acl.hasUserPrefix():
		c.prefixACLs = acls
	case len(acls) == 0:
		delete(c.exactACLs, acl.User)
	default:
		c.exactACLs[acl.User] = acls
	}
	return nil
}
