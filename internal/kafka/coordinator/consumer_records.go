package coordinator

import (
	"bytes"
	"context"
	"encoding/json"
	"maps"
	"reflect"
	"slices"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/batch"
)

// These formats need version.Cluster5. The epochs are a tagged field of a classic record without members, so one record
// decides a consumer group's protocol, and a migration replaces it atomically.
const (
	epochsTag        = 10_001
	memberKeyVersion = 10_001 // Kafka's tools skip the key versions that they do not know
)

type storedEpochs struct {
	// Epoch rises with each change of the members, their subscriptions or TopicsHash.
	Epoch           int32  `json:"epoch"`
	AssignmentEpoch int32  `json:"assignment_epoch"` // the Epoch of the members' targets
	Assignor        string `json:"assignor,omitempty"`
	TopicsHash      uint64 `json:"topics_hash"` // of the subscribed topics' IDs and partition counts
}

// memberSettings is what a member has declared. Its slices are sorted and immutable.
type memberSettings struct {
	InstanceID             *string  `json:"instance_id,omitempty"`
	RackID                 *string  `json:"rack_id,omitempty"`
	ClientID               string   `json:"client_id"`
	ClientHost             string   `json:"client_host"`
	SessionTimeoutMillis   int32    `json:"session_timeout_ms"`
	RebalanceTimeoutMillis int32    `json:"rebalance_timeout_ms"`
	Topics                 []string `json:"topics,omitempty"`
	Regex                  string   `json:"regex,omitempty"`
	RegexTopics            []string `json:"regex_topics,omitempty"` // the matches that the member's user may describe
	Assignor               string   `json:"assignor,omitempty"`
	// ClassicProtocols is set, in the member's order of preference, if it uses JoinGroup and SyncGroup.
	ClassicProtocols []classicProtocol `json:"classic_protocols,omitempty"`
}

type classicProtocol struct {
	Name     string `json:"name"`
	Metadata []byte `json:"metadata"`
}

type storedMember struct {
	memberSettings
	Epoch int32 `json:"epoch"`
	// PreviousEpoch is the one that the member still has if it missed the response with Epoch.
	PreviousEpoch int32 `json:"previous_epoch"`
	// MinCommitEpoch is the first epoch since which the member has released no partition.
	MinCommitEpoch int32      `json:"min_commit_epoch"`
	Assigned       assignment `json:"assigned,omitempty"`
	Revoking       assignment `json:"revoking,omitempty"` // still owned, until the member reports otherwise
	Target         assignment `json:"target,omitempty"`
}

func (settings *memberSettings) isEqual(other *memberSettings) bool {
	return reflect.DeepEqual(settings, other)
}

func (settings *memberSettings) countBytes() int {
	const stringHeaderBytes = 16
	return memberOverheadBytes + len(encodeJSON(settings)) + stringHeaderBytes*(len(settings.Topics)+len(settings.RegexTopics))
}

func encodeJSON(value any) []byte {
	data, err := json.Marshal(value)
	if err != nil {
		panic(err) // the stored types have no member that can fail
	}
	return data
}

func encodeMemberKey(groupID, memberID string) []byte {
	return kbin.AppendString(kbin.AppendString(kbin.AppendInt16(nil, memberKeyVersion), groupID), memberID)
}

// encodeMemberTombstones returns nil for a classic consumer group.
func (g *group) encodeMemberTombstones() (records []batch.Record) {
	if g.consumers != nil {
		for memberID := range g.consumers.members {
			records = append(records, batch.Record{Key: encodeMemberKey(g.id, memberID)})
		}
	}
	return records
}

func (p *offsetsPartition) replayMember(record *batch.Record) error {
	reader := kbin.Reader{Src: record.Key[2:]}
	groupID, memberID := reader.String(), reader.String()
	if err := reader.Complete(); err != nil {
		return err
	}
	g := p.ensureGroup(groupID)
	if g.consumers != nil && g.consumers.members[memberID] != nil {
		g.consumers.unindexMember(g.consumers.members[memberID])
	}
	if record.Value == nil {
		return nil
	}
	m := &consumerMember{id: memberID}
	if err := json.Unmarshal(record.Value, &m.storedMember); err != nil {
		return err
	}
	g.ensureConsumers().indexMember(m)
	return nil
}

// replayEpochs sets the consumer group's protocol by the tags of its record.
func (g *group) replayEpochs(tags *kmsg.Tags) error {
	var epochs []byte
	tags.Each(func(tag uint32, data []byte) {
		if tag == epochsTag {
			epochs = bytes.Clone(data)
		}
	})
	if epochs == nil {
		g.dropConsumers()
		return nil
	}
	return json.Unmarshal(epochs, &g.ensureConsumers().storedEpochs)
}

// stateWriter stores the changes of a consumerMembership. It has one write in flight, with every change so far, so the
// log always holds a state that memory once had. A response waits until the state that it shows is committed.
type stateWriter struct {
	// dirtyMemberIDs is nil if no change waits for a write. Otherwise it counts as a pending write of the group.
	dirtyMemberIDs map[string]bool
	isWriting      bool
	// These receive the code of the write in flight, and of the next one.
	currentWaiters, nextWaiters []chan int16
}

func (w *stateWriter) isCommitted() bool { return w.dirtyMemberIDs == nil && !w.isWriting }

// markDirty adds the epochs, and the given members or their removal, to the next write.
func (c *consumerMembership) markDirty(memberIDs ...string) {
	if c.dirtyMemberIDs == nil {
		c.dirtyMemberIDs = map[string]bool{}
		c.group.pendingWriteCount++
	}
	for _, memberID := range memberIDs {
		c.dirtyMemberIDs[memberID] = true
	}
}

// flushState starts a write unless one is in flight. After a failure, the next request or tick repeats it.
func (c *consumerMembership) flushState() {
	g := c.group
	if c.dirtyMemberIDs == nil {
		return
	}
	if g.setState(stateStable); len(c.members) == 0 {
		g.setState(stateEmpty)
	}
	if c.isWriting {
		return
	}
	value := kmsg.GroupMetadataValue{
		Version: groupValueVersion, ProtocolType: consumerProtocolType, Generation: c.Epoch, CurrentStateTimestamp: g.stateTime.UnixMilli(),
	}
	value.UnknownTags.Set(epochsTag, encodeJSON(c.storedEpochs))
	g.formerMembers.setTag(&value.UnknownTags)
	records, memberIDs := []batch.Record{{Key: encodeGroupKey(g.id), Value: value.AppendTo(nil)}}, slices.Sorted(maps.Keys(c.dirtyMemberIDs))
	for _, memberID := range memberIDs {
		record := batch.Record{Key: encodeMemberKey(g.id, memberID)}
		if m := c.members[memberID]; m != nil {
			record.Value = encodeJSON(&m.storedMember)
		}
		records = append(records, record)
	}
	g.isStored = true
	g.pendingWriteCount--
	c.stateWriter = stateWriter{isWriting: true, currentWaiters: c.nextWaiters}
	g.write(records, func(code int16) {
		waiters := c.currentWaiters
		if c.isWriting, c.currentWaiters = false, nil; code == 0 {
			c.flushState()
		} else {
			c.markDirty(memberIDs...)
			waiters, c.nextWaiters = append(waiters, c.nextWaiters...), nil
		}
		for _, waiter := range waiters {
			waiter <- code
		}
	})
}

// commitAndUnlock releases the mutex, and returns code once the state of a consumer group is committed, or another
// error code. It only confirms a refusal if g is nil or classic.
func (p *offsetsPartition) commitAndUnlock(ctx context.Context, g *group, code int16) int16 {
	var codes chan int16
	if g != nil && g.consumers != nil && !g.consumers.isCommitted() {
		c := g.consumers
		codes = make(chan int16, 1)
		if c.dirtyMemberIDs != nil {
			c.nextWaiters = append(c.nextWaiters, codes)
		} else {
			c.currentWaiters = append(c.currentWaiters, codes)
		}
		c.flushState()
	}
	p.mutex.Unlock()
	if codes != nil {
		if writeCode := p.awaitWrite(ctx, codes); writeCode != 0 {
			return writeCode
		}
	}
	return p.confirmRefusal(ctx, code)
}
