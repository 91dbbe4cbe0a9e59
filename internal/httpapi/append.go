package httpapi

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"pacelog/internal/auth"
	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/memory"
	"pacelog/internal/replica"
)

// noTimestamp marks a record whose timestamp the server assigns.
const noTimestamp = -1

var appendParameters = []string{"key", "key_base64", "partition", "producer", "epoch", "sequence", "timeout_ms"}

type appendResponse struct {
	Partition   int   `json:"partition"`
	Offset      int64 `json:"offset"`
	RecordCount int   `json:"record_count"`
	IsDuplicate bool  `json:"is_duplicate"`
}

// labeledAppendResponse also names the topic to which the offset belongs.
type labeledAppendResponse struct {
	*appendResponse
	TopicID string `json:"topic_id"`
}

// appendRecord appends the request's body as one value, whatever its content type.
func (s *Server) appendRecord(w http.ResponseWriter, r *http.Request, principal *auth.Principal) *apiError {
	return s.appendBody(w, r, principal, &valueFormat)
}

// appendBatch appends the records of a JSON body atomically.
func (s *Server) appendBatch(w http.ResponseWriter, r *http.Request, principal *auth.Principal) *apiError {
	return s.appendBody(w, r, principal, &jsonFormat)
}

func (s *Server) appendBody(w http.ResponseWriter, r *http.Request, principal *auth.Principal, format *bodyFormat) *apiError {
	topic, failure := s.findTopic(r.Context(), r.PathValue("topic"), principal, auth.Produce)
	if failure != nil {
		return failure
	}
	query := parseParameters(r, appendParameters)
	key, index, producer := query.getKey(), query.getPartition(), query.getProducer()
	timeout := query.getDuration("timeout_ms", defaultTimeout, time.Millisecond)
	if query.failure != nil {
		return query.failure
	}
	if failure := s.checkQuota(controller.Produced, principal); failure != nil {
		return failure
	}
	reserved := s.newExchange(s.config.Memory.Appends, principal.Owner, w, timeout)
	defer reserved.Release()
	stopWatch := reserved.watchSocketReads(r)
	body, failure := reserved.readBody(r, format)
	stopWatch()
	if failure := cmp.Or(failure, checkPermit(r.Context())); failure != nil {
		return failure
	}
	records, failure := format.decodeRecords(body, key)
	// Every record without a key of its own repeats the key parameter.
	s.config.Quotas.Charge(getQuotaClient(controller.Produced, principal), max(len(key)+len(body), countRecordBytes(records)))
	if failure != nil {
		return failure
	}
	if failure := reserveRecords(records, len(body), reserved); failure != nil {
		return failure
	}
	if producer != nil {
		producer.Fingerprint = computeFingerprint(records)
		if principal.NameOwner != principal.Owner {
			producer.RecreatedUser = principal.Name
		}
	}
	operation := &routedOperation{topic, index, records, producer, principal.NameOwner, time.Now().Add(timeout), reserved}
	return s.runWithConfirmedRefusal(r.Context(), operation, principal, func() *apiError {
		response, failure := s.appendRecords(r.Context(), operation)
		if failure == nil {
			writeJSON(w, http.StatusOK, &labeledAppendResponse{response, formatTopicID(operation.topic)})
		}
		return failure
	})
}

func (s *Server) appendRecords(ctx context.Context, o *routedOperation) (*appendResponse, *apiError) {
	target, routingFailure := s.choosePartition(o.topic, o.index, o.records, o.producer != nil)
	// Keys that no longer share a partition may be those of a retry.
	if duplicate, failure := s.findPreviousAttempt(ctx, o, target); duplicate != nil || failure != nil {
		return duplicate, failure
	}
	if routingFailure != nil {
		routingFailure.dependsOnCatalog = routingFailure.kind == errInvalid
		return nil, routingFailure
	}
	now := time.Now().UnixMilli()
	built, failure := buildBatch(o.topic, s.node.GetGroupConfig(o.topic, target.getGroup()), o.records, now)
	if failure != nil {
		failure.dependsOnCatalog = true
		return s.findStoredAttempt(ctx, o, target, failure)
	}
	response, failure := s.runGroupRequest(ctx, o, groupRequest{kind: appendKind, batch: built, offset: now}, target)
	return &appendResponse{target.index, response.offset, len(o.records), response.isDuplicate}, failure
}

// findStoredAttempt returns refusal unless the append may have been stored while the topic's settings still allowed it.
func (s *Server) findStoredAttempt(ctx context.Context, o *routedOperation, target partition, refusal *apiError) (*appendResponse, *apiError) {
	if o.producer == nil {
		return nil, refusal
	}
	response, failure := s.runGroupRequest(ctx, o, groupRequest{kind: producerKind}, target)
	if failure != nil {
		return nil, failure
	}
	switch stored := response.producer; {
	case o.producer.IsAfter(stored):
	case stored.Epoch > o.producer.Epoch:
		return nil, convertNodeError(replica.ErrFencedEpoch, target)
	case stored.Sequence > o.producer.Sequence || response.offset < 0: // the producer's state no longer has this sequence
		return nil, convertNodeError(replica.ErrSequenceTooOld, target)
	case stored.Fingerprint == o.producer.Fingerprint:
		return &appendResponse{target.index, response.offset, len(o.records), true}, nil
	}
	return nil, refusal
}

func (p *parameters) getProducer() *replica.NamedProducer {
	hasName, hasSequence := p.values.Has("producer"), p.values.Has("sequence")
	if !hasName || !hasSequence {
		if hasName || hasSequence || p.values.Has("epoch") {
			p.fail("producer and sequence must be given together, and epoch only with them")
		}
		return nil
	}
	return &replica.NamedProducer{
		Name:     p.checkProducerName(p.values.Get("producer")),
		Epoch:    p.getInteger("epoch", 0, 0, math.MaxInt64),
		Sequence: p.getInteger("sequence", 0, 0, math.MaxInt64),
	}
}

func (p *parameters) checkProducerName(name string) string {
	if name == "" || len(name) > replica.MaxProducerNameBytes || !utf8.ValidString(name) {
		p.fail("producer is %s; expected 1 to %d bytes of UTF-8", quoteInput(name), replica.MaxProducerNameBytes)
	}
	return name
}

func countRecordBytes(records []batch.Record) (byteCount int) {
	for index := range records {
		byteCount += len(records[index].Key) + len(records[index].Value)
	}
	return byteCount
}

// reserveRecords covers records that are larger than their body, because they all repeat the key parameter.
func reserveRecords(records []batch.Record, bodyBytes int, reserved *exchange) *apiError {
	switch recordBytes := countRecordBytes(records); {
	case recordBytes <= bodyBytes:
		return nil
	case recordBytes > batch.MaxBytes:
		return newError(errTooLarge, "the keys and values have %d bytes; a batch holds at most %d", recordBytes, batch.MaxBytes)
	case !reserved.TryGrow(2 * (bodyBytes + recordBytes)): // This exceeds the upload's claim, so it may not wait.
		return convertMemoryError(memory.ErrExhausted)
	}
	return nil
}

// choosePartition returns the named partition, or else the one that all keys map to, or else a random one.
func (s *Server) choosePartition(topic *controller.Topic, index int64, records []batch.Record, hasProducer bool) (partition, *apiError) {
	if index != noPartition {
		return s.getIndexedPartition(topic, index)
	}
	mapped, failure := mapKeys(records, len(topic.Groups))
	switch {
	case failure != nil:
		return partition{}, failure
	case mapped != noPartition:
		return partition{topic, mapped}, nil
	case !hasProducer:
		return partition{topic, rand.IntN(len(topic.Groups))}, nil
	case len(topic.Groups) == 1 || slices.Contains(topic.PreviousGroupCounts, 1): // its sequences stay where they began
		return partition{topic, 0}, nil
	}
	return partition{}, newError(errInvalid, "sequences are stored per partition, so a producer needs a key or a partition")
}

// mapKeys returns the partition that all keys map to, or noPartition if no record has a key.
func mapKeys(records []batch.Record, groupCount int) (int, *apiError) {
	index := noPartition
	for recordIndex := range records {
		if key := records[recordIndex].Key; key != nil {
			mapped := mapKey(key, groupCount)
			if index != noPartition && mapped != index {
				return noPartition, newError(errInvalid, "a batch is atomic within one partition, but key %s of record %d maps to partition %d and an earlier key to %d",
					quoteInput(string(key)), recordIndex, mapped, index)
			}
			index = mapped
		}
	}
	return index, nil
}

// computeFingerprint hashes records before the server assigns timestamps. Fingerprints are stored, so
// the function cannot change.
func computeFingerprint(records []batch.Record) uint64 {
	var hash uint64
	addField := func(field []byte) {
		if field == nil {
			hash++
		}
		hash = xxh3.HashSeed(field, hash)
	}
	for _, record := range records {
		hash = xxh3.HashStringSeed("record", hash^uint64(record.Timestamp))
		addField(record.Key)
		addField(record.Value)
		for _, header := range record.Headers {
			hash = xxh3.HashStringSeed(header.Key, hash)
			addField(header.Value)
		}
	}
	return hash
}

func buildBatch(topic *controller.Topic, config *controller.TopicConfig, records []batch.Record, now int64) (batch.Batch, *apiError) {
	var assignedIndexes []int
	defer func() { // A repeated append would otherwise age beyond message.timestamp.before.max.ms.
		for _, index := range assignedIndexes {
			records[index].Timestamp = noTimestamp
		}
	}()
	lacksKey := false
	for index := range records {
		lacksKey = lacksKey || records[index].Key == nil
		if records[index].Timestamp == noTimestamp {
			records[index].Timestamp, assignedIndexes = now, append(assignedIndexes, index)
		}
	}
	built := batch.Build(records)
	if limit := min(config.MaxMessageBytes, batch.MaxBytes); len(built) > limit {
		return nil, newError(errTooLarge, "the encoded batch has %d bytes; max.message.bytes of topic %q is %d", len(built), topic.Name, limit)
	}
	if rules := config.GetRecordRules(func() time.Time { return time.UnixMilli(now) }); rules.RequiresKeys && lacksKey || rules.LimitsTimestamps {
		if _, err := rules.Validate(built); err != nil {
			failure := newError(errInvalid, "topic %q: %v", topic.Name, err)
			failure.invalidRecords, _ = errors.AsType[*batch.InvalidRecordsError](err)
			return nil, failure
		}
	}
	if config.UsesLogAppendTime {
		built.SetLogAppendTime(now)
	}
	return built, nil
}
