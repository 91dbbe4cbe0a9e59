package kafka

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/ids"
	"pacelog/internal/node"
)

const (
	// minSessionVersion is the first version of Fetch with topic IDs, which give a session's entries a fixed size.
	minSessionVersion = 13
	// A session for fewer than minSessionPartitionCount saves less than one TCP segment each way.
	minSessionPartitionCount = 32
	maxSessionPartitionCount = 1 << 16
	// sessionPartitionBytes covers an entry, and its part of a fetch's plan, for which a small request reserves nothing.
	sessionPartitionBytes = 512

	initialSessionEpoch = 0
	finalSessionEpoch   = -1
)

// fetchSession remembers a consumer's partitions (KIP-227), so that requests and responses list only those that have
// changed. It belongs to its connection, so it needs no lock, eviction or owner check. A client that has lost it
// sends a full fetch. The zero value is no session.
type fetchSession struct {
	id, nextEpoch int32
	// entries is the order of the reads, and lacks the watched ones; see fetch_watch.go.
	// A partition that has returned records moves to the end, so that the
	// response's size limit starves none.
	entries    []*sessionEntry
	entryByKey map[sessionKey]*sessionEntry
	sessionWatch
	isFull bool // the current response must list every partition
	// requested is the reused memory of the current request's partitions, in the order of entries.
	requested []kmsg.FetchRequestTopicPartition
}

type sessionKey struct {
	topicID   [16]byte
	partition int32
}

type sessionEntry struct {
	topicID   [16]byte
	requested kmsg.FetchRequestTopicPartition
	// sent has the log start, the stable end and the log end that the client knows, if isSent.
	sent       [3]int64
	isSent     bool
	hasRecords bool
	group      ids.Group // while isWatched
	recordTime time.Time // when a response last had any
	isWatched  bool
}

func (c *connection) closeFetchSession() {
	if c.fetchSession.id != 0 {
		c.fetchSession.watch.Close()
		c.fetchSession = fetchSession{}
		c.sessionMemory.Release()
	}
}

// applyFetchSession creates, continues or closes the session. If one remains, it makes request list all its unwatched partitions.
// It returns an error code if the client must start again with a full fetch.
func (c *call) applyFetchSession(request *kmsg.FetchRequest) int16 {
	s := &c.fetchSession
	isFull := c.version < 7 || request.SessionEpoch == initialSessionEpoch || request.SessionEpoch == finalSessionEpoch
	switch {
	case isFull:
		c.closeFetchSession()
		if request.SessionEpoch != initialSessionEpoch || c.version < minSessionVersion || countFetchPartitions(request) < minSessionPartitionCount {
			return 0
		}
		*s = fetchSession{id: 1 + rand.Int32N(math.MaxInt32), entryByKey: map[sessionKey]*sessionEntry{}, sessionWatch: newSessionWatch()}
	case s.id == 0 || request.SessionID != s.id || c.version < minSessionVersion:
		c.closeFetchSession()
		return kerr.FetchSessionIDNotFound.Code
	case request.SessionEpoch != s.nextEpoch:
		c.closeFetchSession()
		return kerr.InvalidFetchSessionEpoch.Code
	}
	c.socket.LeaveLoop() // the request's size no longer bounds its work
	s.isFull, s.nextEpoch = isFull, s.nextEpoch%math.MaxInt32+1
	s.selectUnwatched(request, c.server.node.GetCatalog())
	s.updateEntries(request)
	hasRepeats := isFull && len(s.entries) != countFetchPartitions(request) // a plain fetch reports them
	if hasRepeats || len(s.entryByKey) > maxSessionPartitionCount || !c.sessionMemory.TryGrow(len(s.entryByKey)*sessionPartitionBytes) {
		if c.closeFetchSession(); !isFull {
			return kerr.FetchSessionIDNotFound.Code
		}
		return 0
	}
	s.listEntries(request)
	return 0
}

// listEntries makes request list the partitions of s.entries.
func (s *fetchSession) listEntries(request *kmsg.FetchRequest) {
	s.requested = s.requested[:0]
	for _, entry := range s.entries {
		s.requested = append(s.requested, entry.requested)
	}
	request.Topics = s.listTopics(s.entries)
}

func countFetchPartitions(request *kmsg.FetchRequest) (partitionCount int) {
	for _, topic := range request.Topics {
		partitionCount += len(topic.Partitions)
	}
	return partitionCount
}

func (s *fetchSession) updateEntries(request *kmsg.FetchRequest) {
	for _, topic := range request.ForgottenTopics {
		for _, partition := range topic.Partitions {
			delete(s.entryByKey, sessionKey{topic.TopicID, partition})
		}
	}
	if len(request.ForgottenTopics) > 0 {
		s.entries = slices.DeleteFunc(s.entries, func(entry *sessionEntry) bool {
			return s.entryByKey[sessionKey{entry.topicID, entry.requested.Partition}] == nil
		})
	}
	for _, topic := range request.Topics {
		for _, requested := range topic.Partitions {
			key := sessionKey{topic.TopicID, requested.Partition}
			entry := s.entryByKey[key]
			if entry == nil {
				entry = &sessionEntry{topicID: topic.TopicID}
				s.entryByKey[key], s.entries = entry, append(s.entries, entry)
			}
			s.endWatch(entry)
			entry.requested = requested
			entry.requested.UnknownTags = kmsg.Tags{} // they would keep the request in memory
		}
	}
}

// listTopics groups s.requested, which must match entries, into runs of one topic.
func (s *fetchSession) listTopics(entries []*sessionEntry) (topics []kmsg.FetchRequestTopic) {
	start := 0
	for index, entry := range entries {
		if index+1 == len(entries) || entries[index+1].topicID != entry.topicID {
			topics = append(topics, kmsg.FetchRequestTopic{TopicID: entry.topicID, Partitions: s.requested[start : index+1]})
			start = index + 1
		}
	}
	return topics
}

// omitUnchanged removes the partitions of which the client would learn nothing from request, and returns the matching
// part of partitions. The first always stays, because a failure notice or a leader hint needs a partition to carry it.
func (s *fetchSession) omitUnchanged(request *kmsg.FetchRequest, partitions []fetchPartition, groups []node.GroupRead) []fetchPartition {
	if s.id == 0 {
		return partitions
	}
	var listed, withRecords []*sessionEntry
	now := time.Now()
	s.requested = s.requested[:0]
	for index, entry := range s.entries {
		partition, isUnchanged := partitions[index], false
		entry.hasRecords = false
		if partition.err == nil && groups[partition.readIndex].Err == nil && partition.preferredReplica == ids.NoNode {
			read := &groups[partition.readIndex]
			position := [3]int64{read.Position.LogStart, read.Position.StableEnd, read.Position.LogEnd}
			entry.hasRecords = len(read.Chunks) > 0 || read.NextOffset > read.Offset
			isUnchanged = entry.isSent && entry.sent == position && !entry.hasRecords
			entry.sent, entry.isSent = position, index > 0 // a notice may replace the first one's position
			if read.IsWatched && index > 0 {
				s.startWatch(entry, read.Group)
			}
		} else {
			entry.isSent = false
		}
		if entry.hasRecords {
			withRecords, entry.recordTime = append(withRecords, entry), now
		}
		if s.isFull || !isUnchanged || index == 0 {
			partitions[len(listed)] = partition
			listed, s.requested = append(listed, entry), append(s.requested, entry.requested)
		}
	}
	request.Topics = s.listTopics(listed)
	s.entries = append(slices.DeleteFunc(s.entries, func(entry *sessionEntry) bool { return entry.hasRecords || entry.isWatched }), withRecords...)
	return partitions[:len(listed)]
}
