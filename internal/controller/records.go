package controller

import (
	"encoding/json"
	"fmt"
	"strconv"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/wire"
)

// A record's key is "kind/name", and a null value deletes it. Group and voters records are binary, because
// a command can hold tens of thousands; the others are JSON.
//
// A group record is written once, in ID order unless it was forgotten, and moves go to a separate voters record. Compaction
// therefore never removes a live group from a prefix of the log that holds a higher NextGroup.
const (
	kindFormat    = "format"
	kindNode      = "node"
	kindProcess   = "process" // the name is a node ID
	kindTopic     = "topic"
	kindGroup     = "group"
	kindVoters    = "voters"
	kindRecovery  = "recovery" // the name is a group ID
	kindNextGroup = "next-group"
	kindSkipped   = "skipped-groups" // the name is the range's first ID, or "except-" and an ID
	kindSettings  = "settings"
	kindUser      = "user"
	kindRevoked   = "revoked-owner" // the name is an owner, in decimal
	kindReset     = "reset"         // the value is Catalog.ResetGeneration
	kindQuota     = "quota"         // the name is a QuotaEntity's JSON
	kindACL       = "acl"           // the name is the ACL's JSON
)

func newRecord(kind, name string, value []byte) batch.Record {
	return batch.Record{Key: []byte(kind + "/" + name), Value: value}
}

// encodeJSON encodes one of this package's types, none of which can fail to encode.
func encodeJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return encoded
}

func formatGroupID(group ids.Group) string { return strconv.FormatUint(uint64(group), 10) }

func newNodeRecord(node Node) batch.Record {
	return newRecord(kindNode, strconv.Itoa(int(node.ID)), encodeJSON(node))
}

func newTopicRecord(topic *Topic) batch.Record {
	return newRecord(kindTopic, topic.Name, encodeJSON(topic))
}

func newACLRecord(acl ACL, value []byte) batch.Record {
	return newRecord(kindACL, string(encodeJSON(acl)), value)
}

// tagIsRestored is a tagged field of a group record, from version.Cluster5.
const tagIsRestored = 1

func newGroupRecord(group *Group) batch.Record {
	var writer wire.Writer
	writer.PutString(group.Topic)
	writer.PutUint(uint64(group.Partition))
	writer.PutCount(len(group.InitialVoters))
	for _, initialVoter := range group.InitialVoters {
		writer.PutUint(uint64(initialVoter.Node))
		writer.PutUint(uint64(initialVoter.Incarnation))
	}
	if group.IsRestored {
		writer.PutField(tagIsRestored, func(field *wire.Writer) { field.PutUint(1) })
	}
	return newRecord(kindGroup, formatGroupID(group.ID), writer.Buffer)
}

func decodeGroup(id ids.Group, value []byte) (*Group, error) {
	reader := wire.Reader{Buffer: value}
	group := &Group{ID: id, Topic: reader.GetString(), Partition: int32(reader.GetUint())}
	for range reader.GetCount() {
		initialVoter := InitialVoter{Node: ids.Node(reader.GetUint()), Incarnation: ids.Incarnation(reader.GetUint())}
		group.InitialVoters = append(group.InitialVoters, initialVoter)
		group.Voters = append(group.Voters, initialVoter.Node)
	}
	for tag, field := range reader.GetFields() {
		if tag != tagIsRestored {
			reader.Fail()
		}
		group.IsRestored = field.GetUint() != 0
	}
	return group, reader.Err
}

func newVotersRecord(group ids.Group, voters []ids.Node, offloads ...Offload) batch.Record {
	var writer wire.Writer
	writer.PutCount(len(voters))
	for _, voter := range voters {
		writer.PutUint(uint64(voter))
	}
	for _, offload := range offloads {
		writer.PutUint(uint64(offload.Voter))
		writer.PutUint(uint64(offload.Origin))
	}
	return newRecord(kindVoters, formatGroupID(group), writer.Buffer)
}

func decodeVoters(value []byte) ([]ids.Node, []Offload, error) {
	reader := wire.Reader{Buffer: value}
	voters := make([]ids.Node, reader.GetCount())
	for i := range voters {
		voters[i] = ids.Node(reader.GetUint())
	}
	var offloads []Offload
	for reader.Err == nil && len(reader.Buffer) > 0 {
		offloads = append(offloads, Offload{ids.Node(reader.GetUint()), ids.Node(reader.GetUint())})
	}
	return voters, offloads, reader.Err
}
