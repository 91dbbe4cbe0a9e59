package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	idleTopic         = "idle"
	idleProducerCount = 8
	// staleReadTimeout outlasts a pause, so that a former leader answers as soon as it resumes.
	staleReadTimeout = 8 * time.Second
)

// startIdleClients appends about 40 records/s to idleTopic, whose groups are therefore quiescent most of the time.
func startIdleClients(c *cluster) (finish func()) {
	if c.idleGroupCount == 0 {
		return func() {}
	}
	c.mustRunCLI(fmt.Sprintf("topic create %s --policy delete --groups %d --replicas %d --timeout 1m", idleTopic, c.idleGroupCount, c.replicaCount))
	w := newWorkload(c, listTopicGroups(idleTopic, int32(c.idleGroupCount), 0))
	for index := range idleProducerCount {
		w.writers.Go(func() { w.runIdleProducer(fmt.Sprint(idleTopic, index)) })
	}
	var sessionCheckCount atomic.Int64
	for _, n := range c.nodes {
		w.writers.Go(func() { sessionCheckCount.Add(w.runFetchSession(n)) })
	}
	consumer := w.newKafkaClient(kgo.ConsumeTopics(idleTopic))
	w.readers.Go(func() {
		for positions := map[Group]int64{}; sleepUnlessDone(w.readContext, 30*time.Millisecond); {
			w.pollRecords(w.readContext, consumer, "idle-consumer", positions)
		}
	})
	return func() {
		w.stopWrites()
		w.waitUntilHealthy()
		w.scanReplicas()
		log.Printf("fetch sessions have compared %d high watermarks", sessionCheckCount.Load())
		w.history.addAssertion(promiseFetchSession, "a node has accepted a fetch session", true, sessionCheckCount.Load() > 0)
		waitUntil(recoveryTimeout/2, func() bool { return len(w.listUndeliveredGroups("idle-consumer")) == 0 })
		w.history.addAssertion(promiseDelivery, "groups that a fetch session has not delivered", []Group{}, w.listUndeliveredGroups("idle-consumer"))
		w.stopReads()
		w.readers.Wait()
		consumer.Close()
	}
}

// runIdleProducer appends to random groups. It reads each append from every node at once, and sometimes repeats it
// when the group is idle again.
func (w *workload) runIdleProducer(client string) {
	for sequence := int64(1); sleepUnlessDone(w.writeContext, 200*time.Millisecond); sequence++ {
		group, _ := w.pickGroup()
		attempt := w.startKeyedAppend(client, group, sequence)
		stored, isFinal := w.retryAppend(attempt, 0, sequence)
		if !isFinal {
			return
		}
		w.history.addAssertion(promiseNamedProducer, client+" new sequence", "", stored.Code)
		for _, n := range w.nodes {
			w.writers.Go(func() { w.readLogEnd(n, group) })
		}
		if rand.N(10) > 0 {
			continue
		}
		sleepRandomly(2 * time.Second)
		if response, isFinal := w.retryAppend(attempt, 0, sequence); isFinal {
			w.history.addAssertion(promiseNamedProducer, client+" retry", []any{true, stored.Offset}, []any{response.IsDuplicate, response.Offset})
		}
	}
}

func (w *workload) readLogEnd(n *node, group Group) {
	start := w.history.getTime()
	response := sendRequest(n, fmt.Sprintf("/v1/topics/%s/partitions/%d/records?offset=end&timeout_ms=1000", group.Topic, group.Partition), nil, staleReadTimeout)
	if response.status == http.StatusOK {
		addEvent(w.history, &w.history.Reads, Read{Group: group, Interval: w.history.endInterval(start), Client: "http-end", IsLinearizable: true,
			LogEnd: response.LogEnd, CompactionPoint: -1, Node: response.Node, Term: response.Term, IsLeader: response.IsLeader, AppliedIndex: response.AppliedIndex})
	}
}

// runFetchSession keeps a fetch session on one node, for the groups that it has led at the session's start. A response
// that omits a group says that its high watermark is unchanged, which must hold for all earlier acknowledgements.
// It returns the number of high watermarks that it has compared.
func (w *workload) runFetchSession(n *node) (checkCount int64) {
	client := w.newKafkaClient(kgo.SeedBrokers(n.getAddress(kafkaPort)), kgo.RequestTimeoutOverhead(staleReadTimeout))
	defer client.Close()
	for sleepUnlessDone(w.writeContext, 500*time.Millisecond) {
		metadata, err := w.requestMetadata(client.SeedBrokers()[0], idleTopic)
		if err != nil || metadata.Topics[0].ErrorCode != 0 {
			continue
		}
		topicID, request := metadata.Topics[0].TopicID, kmsg.NewPtrFetchRequest()
		request.MinBytes, request.MaxWaitMillis, request.SessionEpoch = 1, 50, 0
		changed, highWatermarks := map[int32]int64{}, map[int32]int64{}
		for _, group := range w.groups {
			changed[group.Partition] = w.getAcknowledgedEnd(group)
		}
		for deadline := time.Now().Add(20 * time.Second); time.Now().Before(deadline); request.SessionEpoch++ {
			request.Topics = buildFetchTopics(topicID, changed)
			acknowledgedEnds := map[int32]int64{}
			for partition := range highWatermarks {
				acknowledgedEnds[partition] = w.getAcknowledgedEnd(w.groups[partition])
			}
			response, err := request.RequestWith(w.writeContext, client.SeedBrokers()[0])
			if err != nil || response.ErrorCode != 0 || response.SessionID == 0 {
				break
			}
			request.SessionID, request.ForgottenTopics = response.SessionID, nil
			clear(changed)
			for _, topic := range response.Topics {
				var forgotten []int32
				for _, partition := range topic.Partitions {
					if partition.ErrorCode == 0 {
						highWatermarks[partition.Partition], changed[partition.Partition] = partition.HighWatermark, partition.HighWatermark
					} else {
						delete(highWatermarks, partition.Partition)
						forgotten = append(forgotten, partition.Partition)
					}
				}
				request.ForgottenTopics = append(request.ForgottenTopics, kmsg.FetchRequestForgottenTopic{TopicID: topicID, Partitions: forgotten})
			}
			stale := []string{}
			for partition, highWatermark := range highWatermarks {
				if highWatermark < acknowledgedEnds[partition] {
					stale = append(stale, fmt.Sprintf("%d has %d of %d", partition, highWatermark, acknowledgedEnds[partition]))
				}
			}
			w.history.addAssertion(promiseFetchSession, fmt.Sprintf("stale high watermarks on node %v", n), []string{}, stale)
			checkCount += int64(len(acknowledgedEnds))
		}
	}
	return checkCount
}

func buildFetchTopics(topicID [16]byte, offsets map[int32]int64) []kmsg.FetchRequestTopic {
	if len(offsets) == 0 {
		return nil
	}
	topic := kmsg.FetchRequestTopic{TopicID: topicID}
	for index, offset := range offsets {
		partition := kmsg.NewFetchRequestTopicPartition()
		partition.Partition, partition.FetchOffset, partition.PartitionMaxBytes = index, offset, 16<<10
		topic.Partitions = append(topic.Partitions, partition)
	}
	return []kmsg.FetchRequestTopic{topic}
}
