package kafka_test

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

// protocolVersions makes franz-go use either version of the transaction protocol.
var protocolVersions = map[string][]kgo.Opt{"version1": {kgo.MaxVersions(kversion.V3_6_0())}, "version2": nil}

func newTransactionalClient(cluster *testcluster.Cluster, name string, options ...kgo.Opt) *kgo.Client {
	return cluster.NewKafkaClient(append([]kgo.Opt{
		kgo.TransactionalID(name), kgo.DefaultProduceTopic(name), kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerLinger(0),
	}, options...)...)
}

// beginAndProduce writes value to the first partitionCount partitions.
func beginAndProduce(ctx context.Context, client *kgo.Client, value string, partitionCount int32) error {
	if err := client.BeginTransaction(); err != nil {
		return err
	}
	var records []*kgo.Record
	for partition := range partitionCount {
		records = append(records, &kgo.Record{Partition: partition, Value: []byte(value)})
	}
	return client.ProduceSync(ctx, records...).FirstErr()
}

// consumeCommitted returns the values of a partition up to lastValue.
func consumeCommitted(t *testing.T, cluster *testcluster.Cluster, topic string, partition int32, lastValue string) (values []string) {
	client, ctx := cluster.NewKafkaClient(kgo.FetchIsolationLevel(kgo.ReadCommitted()),
		kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{topic: {partition: kgo.NewOffset().AtStart()}})), newContext(t)
	defer client.Close()
	for len(values) == 0 || values[len(values)-1] != lastValue {
		fetches := client.PollFetches(ctx)
		require.NoError(t, fetches.Err())
		fetches.EachRecord(func(record *kgo.Record) { values = append(values, string(record.Value)) })
	}
	return values
}

func TestTransactions(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	for version, options := range protocolVersions {
		for name, run := range map[string]func(*testing.T, *testcluster.Cluster, string, []kgo.Opt){
			"fencing": checkAbortAndFencing, "timeout": checkTransactionTimeout, "tools": checkTransactionTools,
		} {
			cluster.CreateTopic(api.CreateTopicRequest{Name: name + version, GroupCount: 2})
			t.Run(name+version, func(t *testing.T) { run(t, cluster, name+version, options) })
		}
	}
}

func checkAbortAndFencing(t *testing.T, cluster *testcluster.Cluster, name string, options []kgo.Opt) {
	ctx, zombie := newContext(t), newTransactionalClient(cluster, name, options...)
	require.NoError(t, beginAndProduce(ctx, zombie, "committed", 2))
	require.NoError(t, zombie.EndTransaction(ctx, kgo.TryCommit))
	require.NoError(t, beginAndProduce(ctx, zombie, "aborted", 2))
	require.NoError(t, zombie.EndTransaction(ctx, kgo.TryAbort))
	require.NoError(t, beginAndProduce(ctx, zombie, "fenced", 2))
	admin := kadm.NewClient(cluster.NewKafkaClient())
	stableEnds, err := admin.ListCommittedOffsets(ctx, name)
	require.NoError(t, err)
	require.EqualValues(t, 4, stableEnds[name][1].Offset)
	logEnds, err := admin.ListEndOffsets(ctx, name)
	require.NoError(t, err)
	require.EqualValues(t, 5, logEnds[name][1].Offset)

	successor := newTransactionalClient(cluster, name, options...)
	require.NoError(t, beginAndProduce(ctx, successor, "successor", 2))
	require.ErrorIs(t, zombie.EndTransaction(ctx, kgo.TryCommit), kerr.ProducerFenced)
	require.NoError(t, successor.EndTransaction(ctx, kgo.TryCommit))
	for partition := range int32(2) {
		require.Equal(t, []string{"committed", "successor"}, consumeCommitted(t, cluster, name, partition, "successor"))
	}
	require.Len(t, consumeRecords(t, cluster, 8, kgo.ConsumeTopics(name)), 8)
}

func checkTransactionTimeout(t *testing.T, cluster *testcluster.Cluster, name string, options []kgo.Opt) {
	ctx := newContext(t)
	const timeout = 3 * time.Second
	abandoned := newTransactionalClient(cluster, name, append(slices.Clip(options), kgo.TransactionTimeout(timeout))...)
	require.NoError(t, beginAndProduce(ctx, abandoned, "abandoned", 1))
	require.NoError(t, newPlainClient(cluster, name).ProduceSync(ctx, kgo.StringRecord("plain")).FirstErr())
	require.Equal(t, []string{"plain"}, consumeCommitted(t, cluster, name, 0, "plain"))
	require.ErrorIs(t, abandoned.EndTransaction(ctx, kgo.TryCommit), kerr.UnknownProducerID)
	require.NoError(t, abandoned.EndTransaction(ctx, kgo.TryAbort))
	for {
		startTime := time.Now()
		err := beginAndProduce(ctx, abandoned, "continued", 1)
		if err == nil {
			err = abandoned.EndTransaction(ctx, kgo.TryCommit)
		}
		if err == nil {
			break
		}
		require.GreaterOrEqual(t, time.Since(startTime), timeout, "only its own timeout may end the transaction: %v", err)
		require.NoError(t, abandoned.EndTransaction(ctx, kgo.TryAbort))
	}
	require.Equal(t, []string{"plain", "continued"}, consumeCommitted(t, cluster, name, 0, "continued"))

	_, _, err := newTransactionalClient(cluster, name, kgo.TransactionTimeout(61*time.Minute)).ProducerID(ctx)
	require.ErrorIs(t, err, kerr.InvalidTransactionTimeout)
}

func newPlainClient(cluster *testcluster.Cluster, topic string) *kgo.Client {
	return cluster.NewKafkaClient(kgo.DefaultProduceTopic(topic), kgo.RecordPartitioner(kgo.ManualPartitioner()))
}

// An operator's abort in one partition ends the transaction in both.
func checkTransactionTools(t *testing.T, cluster *testcluster.Cluster, name string, options []kgo.Opt) {
	ctx, client, admin := newContext(t), newTransactionalClient(cluster, name, options...), kadm.NewClient(cluster.NewKafkaClient())
	require.NoError(t, beginAndProduce(ctx, client, "open", 2))
	cluster.WaitUntil("the transaction is listed", func(ctx context.Context) error {
		listed, err := admin.ListTransactions(ctx, nil, []string{"Ongoing"})
		if err == nil && listed[name].State != "Ongoing" {
			err = fmt.Errorf("the list is %v", listed)
		}
		return err
	})
	described, err := admin.DescribeTransactions(ctx, name, "absent")
	require.NoError(t, err)
	require.ErrorIs(t, described["absent"].Err, kerr.TransactionalIDNotFound)
	require.Len(t, described[name].Topics[name], 2)
	producers, err := admin.DescribeProducers(ctx, described[name].Topics)
	require.NoError(t, err)
	require.Len(t, producers.SortedProducers(), 2)
	require.Zero(t, producers.SortedProducers()[0].CurrentTxnStartOffset)

	abort := &kmsg.WriteTxnMarkersRequest{Markers: []kmsg.WriteTxnMarkersRequestMarker{{
		ProducerID: described[name].ProducerID, ProducerEpoch: described[name].ProducerEpoch,
		Topics: []kmsg.WriteTxnMarkersRequestMarkerTopic{{Topic: name, Partitions: []int32{0}}},
	}}}
	response, err := abort.RequestWith(ctx, cluster.NewKafkaClient())
	require.NoError(t, err)
	require.Zero(t, response.Markers[0].Topics[0].Partitions[0].ErrorCode)
	require.ErrorIs(t, client.EndTransaction(ctx, kgo.TryCommit), kerr.ProducerFenced)
	require.NoError(t, newPlainClient(cluster, name).ProduceSync(ctx, &kgo.Record{Partition: 1, Value: []byte("plain")}).FirstErr())
	require.Equal(t, []string{"plain"}, consumeCommitted(t, cluster, name, 1, "plain"))
}

// transactionLoop numbers its transactions, and aborts every third. After any error it starts a new client.
type transactionLoop struct {
	cluster  *testcluster.Cluster
	name     string
	options  []kgo.Opt
	endCount atomic.Int64
	// isCommitted lacks the transactions whose commit has an unknown outcome.
	isCommitted map[string]bool
}

const loopPartitionCount = 3

func (l *transactionLoop) runTransactions(ctx context.Context, isStopped *atomic.Bool) {
	client := newTransactionalClient(l.cluster, l.name, l.options...)
	for number := 0; ctx.Err() == nil; number++ {
		value, isLast := strconv.Itoa(number), isStopped.Load()
		if isLast {
			value = "last"
		}
		isCommit := isLast || number%3 != 0
		err := beginAndProduce(ctx, client, value, loopPartitionCount)
		if err != nil || !isCommit {
			l.isCommitted[value] = false
		}
		if err == nil {
			err = client.EndTransaction(ctx, kgo.TransactionEndTry(isCommit))
		}
		if err != nil {
			client.Close()
			client = newTransactionalClient(l.cluster, l.name, l.options...)
			continue
		}
		if l.isCommitted[value] = isCommit; isLast {
			return
		}
		l.endCount.Add(1)
		time.Sleep(2 * time.Millisecond)
	}
}

// Each node coordinates or leads something, and is killed in turn.
func TestTransactionsStayAtomicAcrossFailover(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Options{}), newContext(t)
	var loops []*transactionLoop
	var isStopped atomic.Bool
	var running sync.WaitGroup
	defer running.Wait()
	defer isStopped.Store(true)
	for name, options := range protocolVersions {
		cluster.CreateTopic(api.CreateTopicRequest{Name: name, GroupCount: loopPartitionCount})
		loop := &transactionLoop{cluster: cluster, name: name, options: options, isCommitted: map[string]bool{}}
		loops = append(loops, loop)
		running.Go(func() { loop.runTransactions(ctx, &isStopped) })
	}
	waitForProgress := func() {
		for _, loop := range loops {
			expectedCount := loop.endCount.Load() + 20
			cluster.WaitUntil(loop.name+" ends transactions", func(context.Context) error {
				if count := loop.endCount.Load(); count < expectedCount {
					return fmt.Errorf("%d of %d have ended", count, expectedCount)
				}
				return nil
			})
		}
	}
	for _, node := range cluster.Nodes {
		waitForProgress()
		cluster.Kill(node.ID)
		waitForProgress()
		cluster.Restart(node.ID)
		cluster.WaitUntilHealthy()
	}
	isStopped.Store(true)
	running.Wait()
	for _, loop := range loops {
		values := consumeCommitted(t, cluster, loop.name, 0, "last")
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(values))), len(values))
		for partition := int32(1); partition < loopPartitionCount; partition++ {
			require.Equal(t, values, consumeCommitted(t, cluster, loop.name, partition, "last"))
		}
		for value, isCommitted := range loop.isCommitted {
			require.Equal(t, isCommitted, slices.Contains(values, value), "transaction %s of %s", value, loop.name)
		}
	}
	cluster.RequireEqualReplicas()
}

// BenchmarkTransactions runs producers in closed loops. Each transaction writes one record to one of 12 partitions.
func BenchmarkTransactions(b *testing.B) {
	const topic, partitionCount = "benchmark", 12
	cluster := testcluster.Start(b, testcluster.Options{})
	cluster.CreateTopic(api.CreateTopicRequest{Name: topic, GroupCount: partitionCount})
	b.Run("append", func(b *testing.B) { // the cost of one commit
		for client := cluster.NewKafkaClient(kgo.ProducerLinger(0)); b.Loop(); {
			require.NoError(b, client.ProduceSync(b.Context(), &kgo.Record{Topic: topic, Value: make([]byte, 100)}).FirstErr())
		}
	})
	for _, version := range []string{"version1", "version2"} {
		for _, producerCount := range []int{1, 200} {
			var clients []*kgo.Client
			for index := range producerCount {
				client := newTransactionalClient(cluster, fmt.Sprint(version, "-", producerCount, "-", index), protocolVersions[version]...)
				_, _, err := client.ProducerID(b.Context())
				require.NoError(b, err)
				clients = append(clients, client)
			}
			b.Run(fmt.Sprintf("%s/producers=%d", version, producerCount), func(b *testing.B) {
				durations := make([]time.Duration, b.N)
				var nextNumber atomic.Int64
				var running sync.WaitGroup
				for _, client := range clients {
					running.Go(func() {
						for number := nextNumber.Add(1) - 1; number < int64(b.N); number = nextNumber.Add(1) - 1 {
							start, record := time.Now(), &kgo.Record{Topic: topic, Partition: int32(number % partitionCount), Value: make([]byte, 100)}
							require.NoError(b, client.BeginTransaction())
							require.NoError(b, client.ProduceSync(b.Context(), record).FirstErr())
							require.NoError(b, client.EndTransaction(b.Context(), kgo.TryCommit))
							durations[number] = time.Since(start)
						}
					})
				}
				running.Wait()
				slices.Sort(durations)
				b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "transactions/s")
				b.ReportMetric(durations[b.N*99/100].Seconds()*1000, "p99-ms")
			})
		}
	}
}
