package httpapi

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"pacelog/internal/auth"
	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/node"
	"pacelog/internal/version"
)

var latestParameters = []string{"key", "key_base64", "partition", "partitioner", "topic_id", "encoding", "timeout_ms"}

// getLatestRecord returns the newest committed record of a key.
func (s *Server) getLatestRecord(w http.ResponseWriter, r *http.Request, principal *auth.Principal) *apiError {
	topic, failure := s.findTopic(r.Context(), r.PathValue("topic"), principal, auth.Consume)
	if failure != nil {
		return failure
	}
	if failure := s.checkQuota(controller.Fetched, principal); failure != nil {
		return failure
	}
	query := parseParameters(r, latestParameters)
	key, requestedIndex, expectedTopicID := query.getKey(), query.getPartition(), query.getTopicID()
	partitioner := query.getChoice("partitioner", anyPartitioner, murmur2Partitioner, crc32Partitioner)
	c := &cursor{
		isUncommitted: true, // The index names a committed record, which may follow an open transaction.
		server:        s, consistency: node.Linearizable, timeout: query.getDuration("timeout_ms", defaultTimeout, time.Millisecond),
		forceBase64: query.getChoice("encoding", "auto", "base64") == "base64", filter: recordFilter{minTimestamp: math.MinInt64, maxTimestamp: math.MaxInt64},
	}
	switch {
	case query.failure != nil:
		return query.failure
	case key == nil:
		return newError(errInvalid, "give key or key_base64")
	case requestedIndex != noPartition && partitioner != anyPartitioner:
		return newError(errInvalid, "give partition or partitioner, not both")
	}
	if failure := s.requireClusterVersion(r.Context(), version.Cluster5, "the lookup of a key"); failure != nil {
		return failure
	}
	c.memory = s.newExchange(s.config.Memory.Responses, principal.Owner, w, c.timeout)
	c.memory.isMultiplexed = r.ProtoMajor > 1
	defer c.memory.Release()
	searchTopic := func() (latestRecord, *apiError) {
		if topic.Config.RefusesKeyLookups {
			return latestRecord{}, newError(errInvalid, "topic %q has %s=false", topic.Name, controller.KeyLookupSetting)
		}
		if requestedIndex == noPartition {
			return c.searchPartitions(r.Context(), topic, key, partitioner)
		}
		var failure *apiError
		if c.target, failure = s.getIndexedPartition(topic, requestedIndex); failure != nil {
			return latestRecord{}, failure
		}
		return c.readLatestRecord(r.Context(), key)
	}
	// A growth that this node has missed would hide the key's newest partition. That is rare, so the search does not wait for the check.
	var confirmed *controller.Topic
	var topicFailure *apiError
	var confirmation sync.WaitGroup
	confirmTopic := s.confirmTopic
	if requestedIndex == noPartition {
		confirmTopic = s.confirmPartitionCount
	}
	confirmation.Go(func() {
		if confirmed, topicFailure = confirmTopic(r.Context(), topic); topicFailure == nil {
			confirmed, topicFailure = s.findExpectedTopic(confirmed, expectedTopicID)
		}
	})
	found, failure := searchTopic()
	if confirmation.Wait(); topicFailure != nil {
		return topicFailure
	}
	if confirmed.ID != topic.ID || len(confirmed.Groups) != len(topic.Groups) || confirmed.Config.RefusesKeyLookups != topic.Config.RefusesKeyLookups {
		topic = confirmed
		found, failure = searchTopic()
	}
	if failure != nil {
		return failure
	}
	if !found.hasRecord || found.isTombstone {
		return newError(errUnknownKey, "key %s has no value in topic %q", quoteInput(string(key)), topic.Name)
	}
	body := fmt.Appendf(found.body, `,"topic_id":%q,"partition":%d}`+"\n", formatTopicID(topic), c.target.index)
	s.config.Quotas.Charge(getQuotaClient(controller.Fetched, principal), len(body))
	writeJSONHeader(w, http.StatusOK)
	_ = c.memory.sendBody(w, body) // An error means that the client is gone.
	return nil
}

// searchPartitions reads every partition in which partitioner has put key, and leaves c.target at that of the result.
func (c *cursor) searchPartitions(ctx context.Context, topic *controller.Topic, key []byte, partitioner string) (found latestRecord, failure *apiError) {
	if len(key) == 0 && partitioner != murmur2Partitioner { // librdkafka chooses a random partition for it.
		return c.scanPartitions(ctx, topic, key, nil)
	}
	placements := listKeyPlacements(topic, key, partitioner)
	var candidates []keyCandidate
	for _, index := range listKeyPartitions(placements) {
		c.target = partition{topic, index}
		if found, failure = c.readLatestRecord(ctx, key); failure != nil {
			return latestRecord{}, failure
		}
		candidates = append(candidates, keyCandidate{index, found.keyState})
	}
	indexes := listNewestPartitions(placements, candidates)
	if len(indexes) == 1 && partitioner == anyPartitioner && len(candidates) < len(topic.Groups) {
		newest := candidates[slices.IndexFunc(candidates, func(candidate keyCandidate) bool { return candidate.index == indexes[0] })]
		if failure := c.checkUnmappedPartitions(ctx, topic, key, candidates, newest); failure != nil {
			return latestRecord{}, failure
		}
	}
	switch {
	case len(indexes) == 0:
		return c.scanPartitions(ctx, topic, key, candidates)
	case len(indexes) > 1:
		remedy := "partition (--group)"
		if partitioner == anyPartitioner {
			remedy = "the producers' partitioner (--partitioner), which is crc32 for librdkafka and murmur2 for Java, franz-go and pacelog, or " + remedy
		}
		return latestRecord{}, newError(errAmbiguousKey, "key %s of topic %q may have its newest record in any of the partitions %v; give %s",
			quoteInput(string(key)), topic.Name, indexes, remedy)
	case indexes[0] != c.target.index: // The reservation covers only the last body.
		c.target = partition{topic, indexes[0]}
		return c.readLatestRecord(ctx, key)
	}
	return found, nil
}

// latestRecord is the result of a lookup in one partition.
type latestRecord struct {
	keyState
	body        []byte // an open JSON object
	isTombstone bool
}

func (c *cursor) findKeyOffset(ctx context.Context, key []byte, isOptional bool) (groupResponse, *apiError) {
	if failure := c.memory.reserveBytes(0); failure != nil {
		return groupResponse{}, failure
	}
	request := groupRequest{kind: keyKind, batch: key}
	if isOptional {
		request.offset = optionalKeyQuery
	}
	return c.runRequest(ctx, request)
}

// getAbsentKeyState describes a partition that has answered a lookup with response, and has no record of the key.
func getAbsentKeyState(response *groupResponse) keyState {
	state := keyState{
		mayHaveRemoved:  response.offset != noKeyOffset || response.position.LogStart > 0 || response.position.CompactionPoint > 0,
		timestampMillis: noRemovalTime,
	}
	if response.removalTimeMillis != nil {
		state.timestampMillis = *response.removalTimeMillis
	}
	return state
}

func (c *cursor) readLatestRecord(ctx context.Context, key []byte) (found latestRecord, failure *apiError) {
	// Compaction or retention can remove the record between the lookup and the read. If the next lookup has no newer one,
	// the key is gone.
	removedOffset, deadline := int64(noKeyOffset), time.Now().Add(c.timeout)
	for isFirst := true; ; isFirst = false {
		response, failure := c.findKeyOffset(ctx, key, false)
		if failure != nil || response.offset == noKeyOffset || response.offset == removedOffset {
			return latestRecord{keyState: getAbsentKeyState(&response)}, failure
		}
		isRead, hasOtherKey := false, false
		// Within the lookup's term the offset names one record, so the first read does not confirm the leader again.
		c.isOptimistic, c.nextOffset = isFirst, response.offset
		var label pageLabel
		found.body, label, failure = c.readPage(ctx, `{"record":`, pageLimits{maxRecords: 1, maxBytes: 1}, func(buffer []byte, record *batch.Record) []byte {
			isRead, hasOtherKey, found.isTombstone = record.Offset == response.offset, !bytes.Equal(record.Key, key), record.Value == nil
			found.keyState = keyState{hasRecord: true, timestampMillis: record.Timestamp}
			return appendRecordJSON(buffer, record, c.forceBase64)
		})
		c.isOptimistic = false
		switch {
		case isFirst && (failure != nil || !isRead || label.Term != response.position.Term || label.Node != response.node):
		case failure != nil && failure.kind != errOffsetOutOfRange:
			return latestRecord{}, failure
		case isRead && hasOtherKey:
			return latestRecord{}, newError(errInternal, "the key at offset %d of partition %d has the same 63-bit hash; transfer the leadership to rebuild the index", response.offset, c.target.index)
		case isRead && failure == nil:
			return found, nil
		case time.Now().After(deadline):
			return latestRecord{}, newError(errUnavailable, "the record at offset %d of topic %q partition %d was removed during the lookup; retry", response.offset, c.target.topic.Name, c.target.index)
		case failure != nil || c.nextOffset > response.offset:
			removedOffset = response.offset
		}
	}
}
