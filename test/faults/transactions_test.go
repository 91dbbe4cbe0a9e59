package faults

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/api"
	"pacelog/internal/node"
	"pacelog/test/testcluster"
)

// endKey is the key of the last record of each partition.
const endKey = uniquePrefix + "end"

// observedRecord is a record that a read_committed consumer has received.
type observedRecord struct {
	partition            int32
	key, transactionName string
}

// consumeUntilEnd returns the records before endKey in each partition of topic.
func (w *transactionWorkload) consumeUntilEnd(ctx context.Context, topic string) (records []observedRecord) {
	client, err := kgo.NewClient(w.listOptions(2, kgo.ConsumeTopics(topic))...)
	if err != nil {
		panic(err)
	}
	defer client.Close()
	for endCount := 0; endCount < sourcePartitionCount; {
		if ctx.Err() != nil {
			w.addViolation("blocked reader: it reached the end of %d partitions of %s", endCount, topic)
			break
		}
		client.PollFetches(ctx).EachRecord(func(record *kgo.Record) {
			if name, _, _ := strings.Cut(string(record.Value), " "); string(record.Key) == endKey {
				endCount++
			} else {
				records = append(records, observedRecord{record.Partition, string(record.Key), name})
			}
		})
	}
	return records
}

// probeReplica reads from random offsets of one node's replicas through HTTP, also while they catch up. It returns
// the names of the transactions that it saw.
func probeReplica(ctx context.Context, url string) map[string]bool {
	names, logEnds := map[string]bool{}, [sourcePartitionCount]int64{}
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		partition := rand.N(sourcePartitionCount)
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf(
			"%s/v1/topics/%s/partitions/%d/records?consistency=local&limit=50&offset=%d", url, sourceTopic, partition, rand.N(logEnds[partition]+1)), nil)
		if err != nil {
			panic(err)
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			continue // The node is down.
		}
		var page struct {
			Records []struct{ Value string }
			LogEnd  int64 `json:"log_end"`
		}
		if json.NewDecoder(response.Body).Decode(&page) == nil {
			logEnds[partition] = max(logEnds[partition], page.LogEnd)
			for _, record := range page.Records {
				name, _, _ := strings.Cut(record.Value, " ")
				names[name] = true
			}
		}
		response.Body.Close()
	}
	return names
}

// checkRecords compares one reader's records with the writers' outcomes. isCommitted has the transactions that the
// final reader saw. hasSharedKeys is false for copyTopic.
func (w *transactionWorkload) checkRecords(reader string, records []observedRecord, isCommitted map[string]bool, hasSharedKeys bool) {
	counts, lastNames, expectedLastNames := map[observedRecord]int{}, map[observedRecord]string{}, map[string]string{}
	isVisible := map[string]bool{}
	for _, record := range records {
		if counts[record]++; counts[record] == 2 {
			w.addViolation("duplicate: %s got %+v twice", reader, record)
		}
		isVisible[record.transactionName] = true
		lastNames[observedRecord{partition: record.partition, key: record.key}] = record.transactionName
	}
	for _, transaction := range w.transactions {
		name := transaction.name
		if transaction.outcome != outcomeCommitted && (transaction.outcome != outcomeUnknown || !isCommitted[name]) {
			if isVisible[name] {
				w.addViolation("aborted read: %s got a record of %+v", reader, transaction)
			}
			continue
		}
		expectedLastNames[transaction.transactionalID] = name
		for partition := range int32(sourcePartitionCount) {
			if counts[observedRecord{partition, getUniqueKey(name, partition), name}] == 0 {
				w.addViolation("lost or partial commit: %s lacks %+v in partition %d", reader, transaction, partition)
			}
		}
	}
	for key, expected := range expectedLastNames {
		for partition := range int32(sourcePartitionCount) {
			if actual := lastNames[observedRecord{partition: partition, key: key}]; hasSharedKeys && actual != expected {
				w.addViolation("wrong latest value: %s ends key %s of partition %d with %q, expected %q", reader, key, partition, actual, expected)
			}
		}
	}
}

// waitForCommits waits until the writers of each protocol version have committed count more transactions.
func (c *cluster) waitForCommits(w *transactionWorkload, count int64) {
	c.t.Helper()
	initialCounts := [2]int64{w.commitCounts[0].Load(), w.commitCounts[1].Load()}
	c.WaitUntil("transactions commit", func(context.Context) error {
		for index, initialCount := range initialCounts {
			if added := w.commitCounts[index].Load() - initialCount; added < count {
				return fmt.Errorf("version %d committed %d of %d", index+1, added, count)
			}
		}
		return nil
	})
}

// Each node coordinates some transactional IDs and leads some partitions, so each fault hits both roles.
func TestTransactionsAreAtomicAndFencedDuringFaults(t *testing.T) {
	c := startCluster(t, options{isEmulated: true, isLong: true, groupCount: 1, rate: 20})
	c.CreateTopic(api.CreateTopicRequest{Name: copyTopic, GroupCount: sourcePartitionCount})
	c.CreateTopic(api.CreateTopicRequest{Name: sourceTopic, GroupCount: sourcePartitionCount, Config: map[string]string{
		"cleanup.policy": "compact", "compaction.retain.bytes": "65536", "delete.retention.ms": "0",
	}})
	w := &transactionWorkload{addresses: c.GetKafkaAddresses()}
	w.hasStableCoordinators.Store(true)
	var writers, readers sync.WaitGroup
	readerContext, stopReaders := context.WithCancel(t.Context())
	writerContext, stopWriters := context.WithCancel(readerContext)
	defer func() { stopWriters(); stopReaders(); writers.Wait(); readers.Wait() }()
	for index := range 6 {
		writer := &transactionWriter{transactionWorkload: w, protocolVersion: 1 + index%2}
		writers.Go(func() {
			writer.runTransactions(writerContext, fmt.Sprintf("v%d-writer%d", writer.protocolVersion, index))
		})
	}
	for _, protocolVersion := range []int{1, 2} {
		readers.Go(func() { w.runCopier(readerContext, fmt.Sprint("copier", protocolVersion), protocolVersion) })
	}
	tailedSource, tailedCopy := make(chan []observedRecord, 1), make(chan []observedRecord, 1)
	readers.Go(func() { tailedSource <- w.consumeUntilEnd(readerContext, sourceTopic) })
	readers.Go(func() { tailedCopy <- w.consumeUntilEnd(readerContext, copyTopic) })
	probedNames := make([]map[string]bool, len(c.nodes))
	for index, id := range c.nodes {
		url := c.GetURL(id)
		writers.Go(func() { probedNames[index] = probeReplica(writerContext, url) })
	}
	c.waitForCommits(w, 40)
	w.hasStableCoordinators.Store(false)

	const sourceGroup = sourceTopic + ":0"
	returning := c.WaitForLeader(sourceGroup)
	c.logf("killing node %d until the others have compacted past its log", returning)
	c.Kill(returning)
	c.waitForCommits(w, 20)
	missedOffset := c.getReplica(c.getOthers(returning)[0], sourceGroup).CommitOffset
	for _, id := range c.getOthers(returning) {
		c.waitForReplica(id, sourceGroup, "has compacted", func(replica *node.ReplicaReport) bool {
			c.Run("", "topic", "compact", sourceTopic, "--retain", "0", "--force") // The loop repeats a failed attempt.
			return replica.CompactedThrough > missedOffset
		})
	}
	c.Restart(returning)
	c.waitUntilInStep(returning)
	for partition := range sourcePartitionCount {
		c.transferLeader(fmt.Sprint(sourceTopic, ":", partition), returning)
	}
	c.waitForCommits(w, 20)
	others := c.getOthers(returning)
	c.logf("pausing node %d", others[0])
	c.Pause(others[0])
	c.waitForCommits(w, 20)
	c.Resume(others[0])
	c.waitUntilInStep()
	c.logf("isolating node %d", others[1])
	c.isolate(others[1])
	c.waitForCommits(w, 20)
	c.healNetwork()
	c.waitUntilInStep()
	c.logf("cutting the power of all nodes")
	c.cutPower(c.nodes...)
	c.Restart(c.nodes...)
	c.waitForCommits(w, 20)

	// The writers leave their transactions open, so the readers depend on the timeout.
	stopWriters()
	writers.Wait()
	c.logf("the writers have stopped")
	defer time.AfterFunc(testcluster.Timeout, stopReaders).Stop()
	plainClient := c.NewKafkaClient(kgo.DefaultProduceTopic(sourceTopic), kgo.RecordPartitioner(kgo.ManualPartitioner()))
	for partition := range int32(sourcePartitionCount) {
		require.NoError(t, plainClient.ProduceSync(readerContext, &kgo.Record{Partition: partition, Key: []byte(endKey), Value: []byte("end")}).FirstErr())
	}
	finalRecords, isCommitted := w.consumeUntilEnd(readerContext, sourceTopic), map[string]bool{}
	for _, record := range finalRecords {
		isCommitted[record.transactionName] = true
	}
	w.checkRecords("the final reader", finalRecords, isCommitted, true)
	w.checkRecords("the tailing reader", <-tailedSource, isCommitted, true)
	w.checkRecords("the reader of the copies", <-tailedCopy, isCommitted, false)
	for index, id := range c.nodes {
		require.NotEmpty(t, probedNames[index])
		for name := range probedNames[index] {
			if !isCommitted[name] {
				w.addViolation("aborted read: a local HTTP read of node %d got a record of %s", id, name)
			}
		}
		c.waitUntilInStep(id)
		for partition := range sourcePartitionCount {
			c.transferLeader(fmt.Sprint(sourceTopic, ":", partition), id)
		}
		w.checkRecords(fmt.Sprint("a reader of node ", id), w.consumeUntilEnd(readerContext, sourceTopic), isCommitted, true)
	}
	outcomeCounts := map[transactionOutcome]int{}
	for _, transaction := range w.transactions {
		outcomeCounts[transaction.outcome]++
	}
	c.logf("outcomes: %v; delayed requests: %d", outcomeCounts, w.delayedCount.Load())
	require.Empty(t, strings.Join(w.violations[:min(len(w.violations), 20)], "\n"), "%d violations", len(w.violations))
	require.Positive(t, w.delayedCount.Load())
	c.checkHistory()
}
