package coordinator

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
)

// The records have Kafka's versioned formats, so tools that read the offsets topic understand them.
const (
	offsetKeyVersion   = 1
	groupKeyVersion    = 2
	offsetValueVersion = 4
	groupValueVersion  = 4
	// logGroupTag is a tagged field, unknown to Kafka, with the log group that an offset refers to, or the lowest
	// checkedGroupEnd of a consumer group's members.
	logGroupTag = 10_000
	// unreleasedTopicsTag is a tagged field of a member with its unreleasedTopics, separated by commas.
	unreleasedTopicsTag = 10_003
	// formerMembersTag is a tagged field of a consumer group with the JSON of its formerMembers.
	formerMembersTag = 10_004
)

var errBadRecord = errors.New("unreadable record in the offsets topic")

func setLogGroupTag(tags *kmsg.Tags, id ids.Group) {
	tags.Set(logGroupTag, binary.BigEndian.AppendUint64(nil, uint64(id)))
}

// getLogGroupTag returns 0 if the field is absent.
func getLogGroupTag(tags *kmsg.Tags) (id ids.Group) {
	tags.Each(func(tag uint32, data []byte) {
		if tag == logGroupTag && len(data) == 8 {
			id = ids.Group(binary.BigEndian.Uint64(data))
		}
	})
	return id
}

func encodeOffsetKey(groupID string, key topicPartition) []byte {
	return (&kmsg.OffsetCommitKey{Version: offsetKeyVersion, Group: groupID, Topic: key.topic, Partition: key.partition}).AppendTo(nil)
}

func encodeOffset(groupID string, key topicPartition, offset committedOffset) batch.Record {
	value := kmsg.OffsetCommitValue{
		Version: offsetValueVersion, Offset: offset.offset, LeaderEpoch: offset.leaderEpoch,
		Metadata: offset.metadata, CommitTimestamp: offset.commitMillis,
	}
	setLogGroupTag(&value.UnknownTags, offset.logGroup)
	return batch.Record{Key: encodeOffsetKey(groupID, key), Value: value.AppendTo(nil)}
}

func encodeGroupKey(groupID string) []byte {
	return (&kmsg.GroupMetadataKey{Version: groupKeyVersion, Group: groupID}).AppendTo(nil)
}

// storeState writes the generation, the members and their assignments.
func (g *group) storeState(finish func(code int16)) {
	value := kmsg.GroupMetadataValue{
		Version: groupValueVersion, ProtocolType: g.protocolType, Generation: g.generation,
		CurrentStateTimestamp: g.stateTime.UnixMilli(),
	}
	if len(g.members) > 0 {
		value.Protocol, value.Leader = new(g.protocol), new(g.leaderID)
	}
	checkedGroupEnd := g.partition.node.GetCatalog().NextGroup
	for _, m := range g.listMembers() {
		checkedGroupEnd = min(checkedGroupEnd, m.checkedGroupEnd)
		value.Members = append(value.Members, kmsg.GroupMetadataValueMember{
			MemberID: m.id, InstanceID: m.instanceID, ClientID: m.client.ID, ClientHost: m.client.Host,
			RebalanceTimeoutMillis: int32(m.rebalanceTimeout.Milliseconds()), SessionTimeoutMillis: int32(m.sessionTimeout.Milliseconds()),
			Subscription: m.getMetadata(g.protocol), Assignment: m.assignment,
		})
		if len(m.unreleasedTopics) > 0 {
			value.Members[len(value.Members)-1].UnknownTags.Set(unreleasedTopicsTag, []byte(strings.Join(m.unreleasedTopics, ",")))
		}
	}
	g.formerMembers.setTag(&value.UnknownTags)
	setLogGroupTag(&value.UnknownTags, checkedGroupEnd)
	g.writeState(&value, finish)
}

func (g *group) writeState(value *kmsg.GroupMetadataValue, finish func(code int16)) {
	g.isStored = true
	g.pendingStateCount++
	g.write([]batch.Record{{Key: encodeGroupKey(g.id), Value: value.AppendTo(nil)}}, func(code int16) {
		if g.pendingStateCount--; code == 0 {
			g.setStoredState(value)
		}
		finish(code)
		g.flushIDWrites()
	})
}

func (p *offsetsPartition) replayRecord(record *batch.Record) error {
	if len(record.Key) < 2 {
		return fmt.Errorf("key has %d bytes", len(record.Key))
	}
	switch version := binary.BigEndian.Uint16(record.Key); version {
	case offsetKeyVersion:
		return p.replayOffset(record)
	case groupKeyVersion:
		return p.replayGroup(record)
	case memberKeyVersion:
		return p.replayMember(record)
	default:
		return fmt.Errorf("key has the unknown version %d", version)
	}
}

func (p *offsetsPartition) replayOffset(record *batch.Record) error {
	g, key, offset, err := p.decodeOffset(record)
	switch {
	case err != nil:
	case record.Value == nil:
		g.deleteOffset(key)
	default:
		g.setOffset(key, offset, record.Offset)
	}
	return err
}

// decodeOffset returns the zero offset for a tombstone.
func (p *offsetsPartition) decodeOffset(record *batch.Record) (g *group, partition topicPartition, offset committedOffset, err error) {
	var key kmsg.OffsetCommitKey
	var value kmsg.OffsetCommitValue
	if err = key.ReadFrom(record.Key); err == nil && record.Value != nil {
		err = value.ReadFrom(record.Value)
		offset = committedOffset{
			offset: value.Offset, leaderEpoch: value.LeaderEpoch, metadata: value.Metadata, commitMillis: value.CommitTimestamp,
			logGroup: getLogGroupTag(&value.UnknownTags), recordOffset: record.Offset,
		}
		if err == nil && offset.logGroup == 0 {
			err = errors.New("committed offset names no log group")
		}
	}
	if err != nil {
		return nil, partition, offset, err
	}
	return p.ensureGroup(key.Group), topicPartition{key.Topic, key.Partition}, offset, nil
}

// decodeState copies each subscription and assignment, so that none keeps the others in memory.
func decodeState(record *batch.Record) (value kmsg.GroupMetadataValue, err error) {
	if record.Value != nil {
		err = value.ReadFrom(record.Value)
	}
	for index := range value.Members {
		stored := &value.Members[index]
		stored.Subscription, stored.Assignment = bytes.Clone(stored.Subscription), bytes.Clone(stored.Assignment)
	}
	return value, err
}

func (p *offsetsPartition) replayGroup(record *batch.Record) error {
	var key kmsg.GroupMetadataKey
	if err := key.ReadFrom(record.Key); err != nil {
		return err
	}
	value, err := decodeState(record)
	if err != nil {
		return err
	}
	g := p.ensureGroup(key.Group)
	for _, m := range g.members {
		g.dropMember(m)
	}
	g.isStored, g.state, g.stateTime = record.Value != nil, stateEmpty, time.UnixMilli(value.CurrentStateTimestamp)
	g.setStoredState(&value)
	if g.formerMembers, err = decodeFormerMembers(&value); err != nil {
		return err
	}
	g.protocolType, g.generation, g.protocol, g.leaderID = value.ProtocolType, value.Generation, "", ""
	if err := g.replayEpochs(&value.UnknownTags); err != nil || value.Protocol == nil || value.Leader == nil {
		return err
	}
	g.state, g.protocol, g.leaderID = stateStable, *value.Protocol, *value.Leader
	for _, stored := range value.Members {
		m := &member{
			id: stored.MemberID, instanceID: stored.InstanceID, client: Client{ID: stored.ClientID, Host: stored.ClientHost},
			rebalanceTimeout: time.Duration(stored.RebalanceTimeoutMillis) * time.Millisecond,
			sessionTimeout:   time.Duration(stored.SessionTimeoutMillis) * time.Millisecond,
			protocols:        []kmsg.JoinGroupRequestProtocol{{Name: g.protocol, Metadata: stored.Subscription}},
			assignment:       stored.Assignment, hasUnknownProtocols: true, checkedGroupEnd: getLogGroupTag(&value.UnknownTags),
		}
		stored.UnknownTags.Each(func(tag uint32, data []byte) {
			if tag == unreleasedTopicsTag {
				m.unreleasedTopics = strings.Split(string(data), ",")
			}
		})
		if m.checkedGroupEnd == 0 { // Release 0.4.0 stored only the time of the assignment.
			m.checkedGroupEnd = cmp.Or(g.findFirstSuccessor(m, 0, value.CurrentStateTimestamp), p.node.GetCatalog().NextGroup)
		}
		g.putMember(m)
	}
	if g.shouldEvictSubscriptions() {
		g.evictSubscriptions(record.Offset)
	}
	return nil
}
