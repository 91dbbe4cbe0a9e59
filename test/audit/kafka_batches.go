package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"log"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"
)

var errNoResponse = errors.New("a request with acks=0 has no response")

// batchProducer builds its own Produce requests, because clients hide their batches, sequences and attempts.
type batchProducer struct {
	*workload
	client     *kgo.Client
	broker     *kgo.Broker
	brokerNode *node
	pickCount  int
	group      Group
	producerID int64 // -1 without idempotence.
}

func (w *workload) newBatchProducer(group Group, extra ...kgo.Opt) *batchProducer {
	return w.newBatchProducerAs(auditLogin, group, extra...)
}

func (w *workload) newBatchProducerAs(user login, group Group, extra ...kgo.Opt) *batchProducer {
	versions := kversion.Stable()
	versions.SetMaxKeyVersion(kmsg.Produce.Int16(), 12) // The last with topic names.
	p := &batchProducer{workload: w, client: w.newKafkaClientAs(user, append(extra, kgo.DisableIdempotentWrite(), kgo.MaxVersions(versions))...), group: group, producerID: -1}
	p.pickBroker()
	return p
}

// pickBroker takes the shuffled seeds in turn, so that one round reaches the leader.
func (p *batchProducer) pickBroker() {
	brokers := p.client.SeedBrokers()
	index := p.pickCount % len(brokers)
	address := p.client.OptValue(kgo.SeedBrokers).([]string)[index]
	p.broker = brokers[index]
	p.brokerNode = p.nodes[slices.IndexFunc(p.nodes, func(n *node) bool { return n.getAddress(kafkaPort) == address })]
	p.pickCount++
}

func (p *batchProducer) requestProducerID() {
	isIssued := waitUntil(recoveryTimeout, func() bool {
		response, err := kmsg.NewPtrInitProducerIDRequest().RequestWith(p.readContext, p.broker)
		if err != nil || response.ErrorCode != 0 {
			p.pickBroker()
			return false
		}
		p.producerID = response.ProducerID
		return true
	})
	p.history.addAssertion(promiseKafkaProducer, "a producer ID is issued", true, isIssued)
}

func encodeBatch(producerID int64, sequence int32, records []kmsg.Record) []byte {
	const lengthEnd, checksumStart, checksumEnd = 12, 17, 21
	now := time.Now().UnixMilli() // Like sarama and KafkaJS, each attempt has a new time and leader epoch 0.
	batch := kmsg.RecordBatch{Magic: 2, FirstTimestamp: now, MaxTimestamp: now, ProducerID: producerID,
		FirstSequence: sequence, NumRecords: int32(len(records)), LastOffsetDelta: int32(len(records) - 1)}
	if producerID < 0 {
		batch.ProducerEpoch, batch.FirstSequence = -1, -1
	}
	for i, record := range records {
		record.OffsetDelta = int32(i)
		record.Length = int32(len(record.AppendTo(nil)) - 1) // A length of 0 takes one byte.
		batch.Records = record.AppendTo(batch.Records)
	}
	encoded := batch.AppendTo(nil)
	binary.BigEndian.PutUint32(encoded[lengthEnd-4:], uint32(len(encoded)-lengthEnd))
	binary.BigEndian.PutUint32(encoded[checksumStart:], crc32.Checksum(encoded[checksumEnd:], crc32.MakeTable(crc32.Castagnoli)))
	return encoded
}

// errBatchRemoved is an unknown outcome that no further attempt resolves.
var errBatchRemoved = fmt.Errorf("the stored batch was removed: %w", kerr.UnknownServerError)

// sendEncoded sends one request. After an error, the next one goes to another node.
func (p *batchProducer) sendEncoded(batch []byte) (offset int64, err error) {
	request := kmsg.NewPtrProduceRequest() // The client sets its acks.
	request.TimeoutMillis = 1000
	request.Topics = []kmsg.ProduceRequestTopic{{Topic: p.group.Topic, Partitions: []kmsg.ProduceRequestTopicPartition{{Partition: p.group.Partition, Records: batch}}}}
	response, err := request.RequestWith(p.readContext, p.broker)
	if err == nil && len(response.Topics) == 0 {
		err = errNoResponse
	} else if err == nil {
		result := response.Topics[0].Partitions[0]
		if err = kerr.ErrorForCode(result.ErrorCode); err == nil {
			return result.BaseOffset, nil
		}
		if errors.Is(err, kerr.UnknownServerError) && result.ErrorMessage != nil && strings.Contains(*result.ErrorMessage, "retention or compaction has removed") {
			err = errBatchRemoved
		}
	}
	p.pickBroker()
	return -1, err
}

func (p *batchProducer) sendBatch(sequence int32, batch []Record) (offset int64, err error) {
	var records []kmsg.Record
	for _, record := range batch {
		encoded := kmsg.Record{Key: []byte(record.Key), Headers: []kmsg.Header{{Key: "id", Value: []byte(record.ID)}}}
		if !record.IsTombstone {
			encoded.Value = []byte(buildValue(record.ID))
		}
		records = append(records, encoded)
	}
	return p.sendEncoded(encodeBatch(p.producerID, sequence, records))
}

// sendAttempt sends and records one attempt. Every error code but REQUEST_TIMED_OUT and errBatchRemoved means that it wrote nothing.
func (p *batchProducer) sendAttempt(attempt Append) (offset int64, err error) {
	start := p.history.getTime()
	offset, err = p.sendBatch(int32(attempt.Sequence), attempt.Records)
	attempt.Interval, attempt.Outcome, attempt.Offset = p.history.endInterval(start), outcomeUnknown, offset
	if _, isRefused := errors.AsType[*kerr.Error](err); isRefused && !errors.Is(err, kerr.RequestTimedOut) && !errors.Is(err, errBatchRemoved) {
		attempt.Outcome = outcomeUnwritten
	} else if err == nil {
		attempt.Outcome = outcomeAcknowledged
	}
	p.addAppend(attempt)
	return offset, err
}

// repeatUntilFinal calls send until it succeeds or returns an error code that is not retriable.
func (p *batchProducer) repeatUntilFinal(send func() (int64, error)) (offset int64, err error) {
	for {
		offset, err = send()
		code, isCode := errors.AsType[*kerr.Error](err)
		if err == nil || isCode && !code.Retriable || !sleepUnlessDone(p.readContext, 30*time.Millisecond) {
			return offset, err
		}
	}
}

func (p *batchProducer) retryAttempt(attempt Append) (offset int64, err error) {
	return p.repeatUntilFinal(func() (int64, error) { return p.sendAttempt(attempt) })
}

// runAnonymousBatchProducer sends each batch once, without a producer ID.
func (w *workload) runAnonymousBatchProducer(name string, group Group, acks kgo.Acks) {
	p := w.newBatchProducer(group, kgo.RequiredAcks(acks))
	defer p.client.Close()
	for index := int64(0); sleepUnlessDone(w.writeContext, 80*time.Millisecond); {
		_, _ = p.sendAttempt(Append{Group: group, Client: name, Records: buildBatch(name, &index)}) // The history has the outcome.
	}
}

// runIdempotentBatchProducer appends with retries, repeats recent and old batches, and skips sequences.
func (w *workload) runIdempotentBatchProducer(name string, group Group) {
	const rememberedCount = 5
	p := w.newBatchProducer(group)
	defer p.client.Close()
	p.requestProducerID()
	var stored []Append
	for index, refusedIndex := int64(0), int64(0); sleepUnlessDone(w.writeContext, 150*time.Millisecond); {
		attempt := Append{Group: group, Client: name, IsOrdered: true, Sequence: index}
		attempt.Records = buildBatch(name, &index)
		var err error
		attempt.Offset, err = p.retryAttempt(attempt)
		w.history.addAssertion(promiseKafkaProducer, name+" next sequence", nil, err)
		stored = append(stored, attempt)
		switch age := rand.N(4 * rememberedCount); {
		case age < min(len(stored), 2*rememberedCount):
			repeated := stored[len(stored)-1-age]
			expected := []any{repeated.Offset, nil}
			if age >= rememberedCount {
				expected = []any{-1, kerr.DuplicateSequenceNumber}
			}
			var receiver *node
			var processID int64
			offset, err := p.repeatUntilFinal(func() (int64, error) {
				receiver, processID = p.brokerNode, p.brokerNode.processID.Load()
				return p.sendAttempt(repeated)
			})
			if age >= rememberedCount && errors.Is(err, errBatchRemoved) {
				w.requireMissingRecord(repeated, receiver, processID)
				w.requireDeletedOrCompacted(repeated)
				break
			}
			w.history.addAssertion(promiseKafkaProducer, "retry of "+repeated.Records[0].ID, expected, []any{offset, err})
		case age == 2*rememberedCount+1 && len(stored) > age:
			other := Append{Group: group, Client: name, Sequence: stored[len(stored)-age].Sequence, Records: buildBatch(name+"-refused", &refusedIndex)[:1]}
			receiver := p.brokerNode
			wasPreviousRelease := receiver.isPreviousRelease.Load()
			_, err := p.sendAttempt(other)
			w.history.addAssertion(promiseKafkaProducer, name+" other records at an old sequence are accepted", false, err == nil)
			switch {
			case wasPreviousRelease || receiver.isPreviousRelease.Load():
				w.previousReleaseConflictCount.Add(1)
			case errors.Is(err, kerr.OutOfOrderSequenceNumber):
				w.foundConflictCount.Add(1)
			case errors.Is(err, kerr.DuplicateSequenceNumber):
				w.missedConflictCount.Add(1)
			}
		case age == 2*rememberedCount:
			_, err := p.sendAttempt(Append{Group: group, Client: name, Sequence: index + 1<<20, Records: buildBatch(name+"-refused", &refusedIndex)})
			w.history.addAssertion(promiseKafkaProducer, name+" sequence gap is accepted or called out of order", false,
				err == nil || errors.Is(err, kerr.OutOfOrderSequenceNumber))
		}
	}
}

// requireConflictDetection permits no false duplicate, except from the previous release.
func (w *workload) requireConflictDetection() {
	foundCount, missedCount := w.foundConflictCount.Load(), w.missedConflictCount.Load()
	subject := fmt.Sprintf("other records at an old sequence: %d out of order, %d called duplicates, %d sent to the previous release",
		foundCount, missedCount, w.previousReleaseConflictCount.Load())
	log.Print(subject)
	w.history.addAssertion(promiseKafkaProducer, subject, true, missedCount == 0)
}

// requireMissingRecord checks that the process that refused a retry of stored lacks one of its records. Another replica
// may not have compacted yet, nor may this one after a crash.
func (w *workload) requireMissingRecord(stored Append, receiver *node, processID int64) {
	read := Read{Group: stored.Group, Client: "http-page", From: stored.Offset}
	page, isRead := w.readPage(receiver, read, fmt.Sprint("&limit=", len(stored.Records)))
	if !isRead || page.Node != receiver.id || receiver.processID.Load() != processID {
		return
	}
	endOffset := stored.Offset + int64(len(stored.Records))
	keptCount := len(slices.DeleteFunc(slices.Clone(page.Records), func(record Record) bool { return record.Offset >= endOffset }))
	subject := fmt.Sprintf("refused retry of %s: node %d has %d of its %d records", stored.Records[0].ID, receiver.id, keptCount, len(stored.Records))
	log.Print(subject)
	w.history.addAssertion(promiseKafkaProducer, subject, true, keptCount < len(stored.Records))
}

// requireDeletedOrCompacted checks the only valid reason to refuse a true retry: stored can no longer be compared.
func (w *workload) requireDeletedOrCompacted(stored Append) {
	var labels httpResponse
	path := fmt.Sprintf("/v1/topics/%s/partitions/%d/records?offset=end&timeout_ms=500", stored.Topic, stored.Partition)
	for {
		labels = sendRequest(w.pickNode(), path, nil, time.Second)
		if labels.status == http.StatusOK || !sleepUnlessDone(w.readContext, 30*time.Millisecond) {
			break
		}
	}
	subject := fmt.Sprintf("refused retry of %s: offset %d is below log start %d or compaction point %d",
		stored.Records[0].ID, stored.Offset, labels.LogStart, labels.CompactionPoint)
	log.Print(subject)
	w.history.addAssertion(promiseKafkaProducer, subject, true, stored.Offset < max(labels.LogStart, labels.CompactionPoint))
}
