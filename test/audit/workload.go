package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// The consumer groups that read consumerGroupTopic.
const (
	franzConsumerGroup  = "franz-go-members"
	saramaConsumerGroup = "sarama-members"
	javaConsumerGroup   = "java-members"

	// serverAssignedConsumerGroup has members of both protocols, so it migrates between them.
	serverAssignedConsumerGroup = "server-assigned-members"
)

const maxConcurrentScans = 16

// workload runs the clients, about 3,000 records/s in total.
type workload struct {
	*cluster
	groups                    []Group
	writeContext, readContext context.Context // Producers stop first; retries and consumers continue until readContext ends.
	stopWrites, stopReads     context.CancelFunc
	writers, readers          sync.WaitGroup
	mutex                     sync.Mutex
	acknowledgedEnds          map[Group]int64
	isChangeRecorded          map[string]bool

	foundConflictCount, missedConflictCount, previousReleaseConflictCount atomic.Int64 // See requireConflictDetection.
}

func newWorkload(c *cluster, groups []Group) *workload {
	w := &workload{cluster: c, groups: groups, acknowledgedEnds: map[Group]int64{}, isChangeRecorded: map[string]bool{}}
	w.writeContext, w.stopWrites = context.WithCancel(context.Background())
	w.readContext, w.stopReads = context.WithCancel(context.Background())
	return w
}

func startWorkload(c *cluster) *workload {
	w := newWorkload(c, listGroups())
	codecs := []kgo.CompressionCodec{kgo.NoCompression(), kgo.ZstdCompression(), kgo.SnappyCompression(), kgo.Lz4Compression(), kgo.GzipCompression()}
	for i, group := range w.groups {
		topic := getTopic(group.Topic)
		w.writers.Go(func() {
			w.runKafkaProducer(fmt.Sprintf("kafka%d", i), group, kgo.ProducerBatchCompression(codecs[i%len(codecs)]))
		})
		w.writers.Go(func() { w.runIdempotentBatchProducer(fmt.Sprintf("batches%d", i), group) })
		for j := range 2 {
			w.writers.Go(func() { w.runNamedProducer(fmt.Sprintf("named%d-%d", i, j), group) })
		}
		if !topic.isCompacted {
			w.writers.Go(func() { w.runAnonymousProducer(fmt.Sprintf("anonymous%d", i), group) })
		}
		if group.Topic == consumerGroupTopic {
			w.writers.Go(func() { w.runKcatProducer(fmt.Sprintf("kcat%d", i), group) })
			acks := []kgo.Acks{kgo.AllISRAcks(), kgo.LeaderAck(), kgo.NoAck()}[group.Partition]
			w.writers.Go(func() { w.runAnonymousBatchProducer(fmt.Sprintf("anonymous-batches%d", i), group, acks) })
		}
		if !topic.isTruncated {
			w.writers.Go(func() { w.runTail(group, []string{"linearizable", "local"}[i%2]) })
		}
	}
	w.startReadingProducers()
	consumerGroups := []string{"offsets-a", "offsets-b", "offsets-c"}
	for _, name := range consumerGroups {
		w.writers.Go(func() { w.runOffsetClient(name) })
	}
	for _, n := range c.nodes {
		w.writers.Go(func() { w.runPageReader(n, true) })
		w.writers.Go(func() { w.runPageReader(n, false) })
		w.writers.Go(func() { w.runBrokerReader(n, consumerGroups) })
		w.readers.Go(func() { w.runMonitor(n) })
	}
	w.writers.Go(w.runCompactions)
	w.writers.Go(w.runLookups)
	w.history.ConsumerGroups = []string{franzConsumerGroup, saramaConsumerGroup}
	w.writers.Go(func() { w.runSaramaProducer("sarama", Group{Topic: consumerGroupTopic}) })
	w.readers.Go(w.runSaramaMember)
	if c.javaClassPath != "" {
		w.history.ConsumerGroups = append(w.history.ConsumerGroups, javaConsumerGroup)
		w.writers.Go(func() { w.runJavaProducer("java", Group{Topic: consumerGroupTopic, Partition: 1}) })
		w.readers.Go(w.runJavaMembers)
	}
	if c.usesTLS {
		w.writers.Go(w.runUnauthorizedClients)
	}
	w.readers.Go(func() { w.runKcatConsumer(consumerGroupTopic) })
	for _, rack := range []string{"", "rack-2"} {
		w.readers.Go(func() { w.runKafkaConsumer(rack) })
		w.readers.Go(func() { w.runGroupMember(franzConsumerGroup) })
		if c.previousBinary == "" { // The consumer protocol needs cluster version 5.
			w.readers.Go(func() { w.runGroupMember(serverAssignedConsumerGroup) })
		}
	}
	if c.previousBinary == "" {
		w.history.ConsumerGroups = append(w.history.ConsumerGroups, serverAssignedConsumerGroup)
		w.mustRunCLI("cluster config group.consumer.session.timeout.ms=6000")
	}
	return w
}

// finishWorkload ends the load, waits for retries and consumers, and reads every replica.
func (w *workload) finishWorkload() {
	w.stopWrites()
	isHealthy := w.waitUntilHealthy()
	w.scanReplicas()
	if isHealthy {
		var output []byte
		var err error
		waitUntil(recoveryTimeout/3, func() bool { // A replica that is moving cannot be compared.
			output, err = w.runCLI("cluster verify")
			log.Printf("%s", output)
			return !strings.HasPrefix(string(output), "INCOMPLETE")
		})
		w.history.addAssertion(promiseReplicasEqual, "cluster verify", nil, err)
		w.requireCurrentMetadata()
	}
	for _, name := range w.history.ConsumerGroups {
		waitUntil(recoveryTimeout/2, func() bool { return w.hasConsumerGroupFinished(name) }) // The checker reports what is missing.
	}
	w.stopReads()
	w.readers.Wait()
	w.requireCompression()
	w.requireConflictDetection()
}

// finishWrites ends the load and waits for the retries.
func (w *workload) finishWrites() {
	w.stopWrites()
	timer := time.AfterFunc(recoveryTimeout/2, w.stopReads)
	w.writers.Wait()
	timer.Stop()
}

// scanReplicas ends the load, and reads every replica of the workload's groups.
func (w *workload) scanReplicas() {
	w.finishWrites()
	w.mustRunCLI("cluster config maintenance=true") // Replicas must not move during the scans.
	defer w.mustRunCLI("cluster config --unset maintenance")
	var scans sync.WaitGroup
	semaphore := make(chan struct{}, maxConcurrentScans)
	for _, group := range w.groups {
		semaphore <- struct{}{}
		scans.Go(func() {
			defer func() { <-semaphore }()
			for _, n := range w.listSettledVoters(group) {
				w.scanReplica(n, group)
			}
		})
	}
	scans.Wait()
}

// listSettledVoters waits for a move of group that has started.
func (c *cluster) listSettledVoters(group Group) (voters []*node) {
	var description groupDescription
	waitUntil(recoveryTimeout, func() bool {
		description = c.describeGroup(group)
		return slices.Equal(slices.Sorted(slices.Values(description.Voters)), slices.Sorted(slices.Values(description.TargetVoters)))
	})
	for _, id := range description.Voters {
		voters = append(voters, c.nodes[id-1])
	}
	return voters
}

func (w *workload) hasConsumerGroupFinished(name string) bool {
	return !slices.ContainsFunc(w.listUndeliveredGroups(name), func(group Group) bool { return group.Topic == consumerGroupTopic })
}

// listUndeliveredGroups returns the groups whose acknowledged end the client of that name has not reached.
func (w *workload) listUndeliveredGroups(name string) []Group {
	positions := map[Group]int64{}
	w.history.mutex.Lock()
	for _, read := range w.history.Reads {
		if read.Client == name {
			positions[read.Group] = max(positions[read.Group], read.Next)
		}
	}
	w.history.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(w.groups), func(group Group) bool { return positions[group] >= w.getAcknowledgedEnd(group) })
}

func (w *workload) addAppend(attempt Append) {
	addEvent(w.history, &w.history.Appends, attempt)
	if attempt.Outcome == outcomeAcknowledged {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.acknowledgedEnds[attempt.Group] = max(w.acknowledgedEnds[attempt.Group], attempt.Offset+int64(len(attempt.Records)))
	}
}

// startKeyedAppend returns an ordered client's append of one record whose key is its ID.
func (w *workload) startKeyedAppend(client string, group Group, index int64) Append {
	id := fmt.Sprintf("%s/%d", client, index)
	return Append{Group: group, Interval: Interval{Start: w.history.getTime()}, Client: client, IsOrdered: true, Sequence: index,
		Records: []Record{{ID: id, Key: id}}, Outcome: outcomeUnknown, Offset: -1}
}

// addDelivery records the final result from a client that must never fail a record.
func (w *workload) addDelivery(attempt Append, offset int64, err error) {
	attempt.End, attempt.Outcome, attempt.Offset = w.history.getTime(), outcomeAcknowledged, offset
	if err != nil {
		attempt.Outcome = outcomeUnknown
		w.history.addAssertion(promiseRecovery, "produce "+attempt.Records[0].ID, nil, err)
	}
	w.addAppend(attempt)
}

// addConsumedRecord records the one record that a consumer received at position.
func (w *workload) addConsumedRecord(client string, group Group, position int64, received jsonRecord) {
	addEvent(w.history, &w.history.Reads, Read{Group: group, Interval: w.history.endInterval(w.history.getTime()), Client: client,
		From: position, Next: received.Offset + 1, LogEnd: -1, CompactionPoint: -1, Records: []Record{received.toRecord()}})
}

func (w *workload) getAcknowledgedEnd(group Group) int64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.acknowledgedEnds[group]
}

func (w *workload) pickGroup() (group Group, acknowledgedEnd int64) {
	group = w.groups[rand.N(len(w.groups))]
	return group, w.getAcknowledgedEnd(group)
}

// pickOffset returns an offset up to end, usually a recent one.
func pickOffset(end int64) int64 {
	if rand.N(4) == 0 {
		return rand.N(end + 1)
	}
	return max(0, end-rand.N[int64](4))
}

func (w *workload) runCompactions() {
	for sleepUnlessDone(w.writeContext, 8*time.Second) {
		for _, topic := range topics {
			if topic.isCompacted {
				_, _ = w.runCLI("topic compact --force --retain 256KiB --timeout 2s " + topic.name) // May fail during a fault.
			}
		}
	}
}

// readMetric returns the value of one series, or 0 if the node does not answer.
func readMetric(n *node, series string) float64 {
	_, metrics := fetchBody(n, "/metrics", nil, requestTimeout)
	return parseMetric(metrics, series)
}

func parseMetric(metrics []byte, series string) float64 {
	_, rest, isFound := strings.Cut(string(metrics), "\n"+series+" ")
	if !isFound {
		return 0
	}
	text, _, _ := strings.Cut(rest, "\n")
	value, err := strconv.ParseFloat(text, 64)
	mustSucceed(err)
	return value
}

// runMonitor records a node's counters, its catch-up bytes in flight, its memory, and the leader changes that it reports.
func (w *workload) runMonitor(n *node) {
	totals := map[string]*atomic.Int64{savedBytesMetric: &w.savedBytes, reusedBytesMetric: &w.reusedBytes}
	counted := map[string]int64{} // By series and process.
	for round := 0; sleepUnlessDone(w.readContext, 200*time.Millisecond); round++ {
		processID := n.processID.Load()
		_, metrics := fetchBody(n, "/metrics", nil, requestTimeout)
		for series, total := range totals {
			if key, value := fmt.Sprint(series, processID), int64(parseMetric(metrics, series)); value > counted[key] {
				total.Add(value - counted[key])
				counted[key] = value
			}
		}
		if byteCount := parseMetric(metrics, "pacelog_catchup_inflight_bytes"); byteCount != 0 {
			w.history.addAssertion(promiseInflightCap, fmt.Sprintf("node %d with %.0f bytes is within the cap", n.id, byteCount), true, byteCount <= inflightCapBytes)
		}
		if round%10 != 0 {
			continue
		}
		if byteCount := readMetric(n, "process_resident_memory_bytes"); byteCount != 0 {
			w.history.addAssertion(promiseMemory, fmt.Sprintf("node %d with %.0f bytes is within the limit", n.id, byteCount), true, byteCount <= memoryLimitBytes)
		}
		for _, change := range sendRequest(n, leaderChangesPath, nil, requestTimeout).Changes {
			key := fmt.Sprint(change.Group, "/", change.Term)
			w.mutex.Lock()
			if !w.isChangeRecorded[key] {
				w.isChangeRecorded[key] = true
				addEvent(w.history, &w.history.LeaderChanges, change)
			}
			w.mutex.Unlock()
		}
	}
}

func sleepUnlessDone(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
