package history

import (
	"context"
	"fmt"
	"maps"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

// Producers send the values 0, 1, 2 and so on at RecordsPerSecond, with the value modulo KeyCount as the key.
const (
	RecordsPerSecond = 1000
	KeyCount         = 60
	PartitionCount   = 6
)

// Position locates a record in a ledger's topic.
type Position struct {
	Partition int32
	Offset    int64
}

// Ledger records what one producer and one consumer group report. It is safe for concurrent use.
type Ledger struct {
	// Name is the topic's and the consumer group's.
	Name string
	// AllowsFailedSends makes a failed send acceptable. Its value may be stored, once.
	AllowsFailedSends bool
	// ResendsInNewEpoch is for a client that renumbers sends with an unknown outcome when it raises its epoch.
	// No server can recognize those, so such a value may be stored once per epoch, in order at that epoch's start.
	ResendsInNewEpoch bool

	mutex        sync.Mutex
	acknowledged map[int]*Position
	failedSends  map[int]bool
	consumed     map[Position]int
	consumedEnds [PartitionCount]int64
	failures     []string
	lastAckTimes [PartitionCount]time.Time
	longestPause time.Duration
}

// NewLedger creates the topic called name.
func NewLedger(cluster *testcluster.Cluster, name string) *Ledger {
	cluster.CreateTopic(api.CreateTopicRequest{Name: name, GroupCount: PartitionCount})
	return &Ledger{Name: name, acknowledged: map[int]*Position{}, failedSends: map[int]bool{}, consumed: map[Position]int{}}
}

// AddAcknowledged records a successful send. position is nil if the client does not report it.
func (l *Ledger) AddAcknowledged(value int, position *Position) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.acknowledged[value] = position
	if position != nil {
		if last := l.lastAckTimes[position.Partition]; !last.IsZero() {
			l.longestPause = max(l.longestPause, time.Since(last))
		}
		l.lastAckTimes[position.Partition] = time.Now()
	}
}

// AddFailedSend records a send on which the client gave up.
func (l *Ledger) AddFailedSend(value int, cause string) {
	if !l.AllowsFailedSends {
		l.AddFailure("send of %d: %s", value, cause)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.failedSends[value] = true
}

// CountFailedSends returns the number of sends on which the client has given up.
func (l *Ledger) CountFailedSends() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.failedSends)
}

// AddConsumed records a delivery, which may repeat an earlier one.
func (l *Ledger) AddConsumed(value int, position Position) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if earlier, isRepeat := l.consumed[position]; isRepeat && earlier != value {
		l.failures = append(l.failures, fmt.Sprintf("%+v was delivered as %d and as %d", position, earlier, value))
	}
	l.consumed[position] = value
	l.consumedEnds[position.Partition] = max(l.consumedEnds[position.Partition], position.Offset+1)
}

// AddFailure records an error that the client showed to the application.
func (l *Ledger) AddFailure(format string, arguments ...any) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.failures = append(l.failures, fmt.Sprintf(format, arguments...))
}

// TakeLongestPause returns the longest time between two acknowledgements of one partition since the last call.
func (l *Ledger) TakeLongestPause() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	pause := l.longestPause
	l.longestPause = 0
	return pause
}

func (l *Ledger) getLogEnds(cluster *testcluster.Cluster) (ends [PartitionCount]int64) {
	client := cluster.NewKafkaClient()
	defer client.Close()
	cluster.WaitUntil("the log ends of "+l.Name+" are known", func(ctx context.Context) error {
		offsets, err := kadm.NewClient(client).ListEndOffsets(ctx, l.Name)
		if err != nil {
			return err
		}
		offsets.Each(func(offset kadm.ListedOffset) { ends[max(0, offset.Partition)] = offset.Offset })
		return offsets.Error()
	})
	return ends
}

// WaitForConsumer waits until the consumer is extraCount records past the present end of every partition.
// With a positive extraCount, that shows that the producer works too.
func (l *Ledger) WaitForConsumer(cluster *testcluster.Cluster, extraCount int64) {
	ends := l.getLogEnds(cluster)
	cluster.WaitUntil("the consumer of "+l.Name+" advances", func(context.Context) error {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		for partition, end := range ends {
			if l.consumedEnds[partition] < end+extraCount {
				return fmt.Errorf("partition %d is consumed up to %d, expected %d; failures: %.500q", partition, l.consumedEnds[partition], end+extraCount, l.failures)
			}
		}
		return nil
	})
}

// RequireExactlyOnce requires, after the producer has finished, that the log holds each acknowledged value
// once, in order and at the reported offset, and that the consumer received exactly the log.
func (l *Ledger) RequireExactlyOnce(t testing.TB, cluster *testcluster.Cluster) {
	l.WaitForConsumer(cluster, 0)
	records := l.readLog(t, cluster)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	require.Empty(t, l.failures, l.Name)
	stored, latestCopies, lastValues := map[Position]int{}, map[int]*kgo.Record{}, map[int32]int{}
	resentCount, previousRecords := 0, map[int32]*kgo.Record{}
	for _, record := range records {
		value, err := strconv.Atoi(string(record.Value))
		require.NoError(t, err)
		position, earlier, previous := Position{record.Partition, record.Offset}, latestCopies[value], previousRecords[record.Partition]
		stored[position], latestCopies[value], previousRecords[record.Partition] = value, record, record
		if earlier != nil {
			require.True(t, l.ResendsInNewEpoch && record.ProducerEpoch > earlier.ProducerEpoch,
				"%s: value %d is stored twice, in producer epochs %d and %d", l.Name, value, earlier.ProducerEpoch, record.ProducerEpoch)
			require.Equal(t, earlier.ProducerID, record.ProducerID, "%s: producer ID of resent value %d", l.Name, value)
			require.Equal(t, earlier.Partition, record.Partition, "%s: partition of resent value %d", l.Name, value)
			if previous.ProducerEpoch >= record.ProducerEpoch {
				require.Less(t, stored[Position{previous.Partition, previous.Offset}], value, "%s: order of resent values at %+v", l.Name, position)
			}
			resentCount++
			continue
		}
		_, isAcknowledged := l.acknowledged[value]
		require.True(t, isAcknowledged || l.failedSends[value], "%s: value %d is stored, but its send had no outcome", l.Name, value)
		if position.Offset > 0 {
			require.Less(t, lastValues[position.Partition], value, "%s: order at %+v", l.Name, position)
		}
		lastValues[position.Partition] = value
	}
	for value, reported := range l.acknowledged {
		record, isStored := latestCopies[value]
		require.True(t, isStored, "%s: acknowledged value %d is lost", l.Name, value)
		// A retry of a batch that has left the deduplication window succeeds without an offset.
		if reported != nil && reported.Offset >= 0 {
			require.Equal(t, *reported, Position{record.Partition, record.Offset}, "%s: position of value %d", l.Name, value)
		}
	}
	require.True(t, maps.Equal(stored, l.consumed), "%s: %d records are stored, %d were consumed", l.Name, len(stored), len(l.consumed))
	t.Logf("%s: %d records, %d failed sends, %d resent in a new epoch", l.Name, len(stored), len(l.failedSends), resentCount)
}

// readLog returns the records of each partition in order.
func (l *Ledger) readLog(t testing.TB, cluster *testcluster.Cluster) (records []*kgo.Record) {
	var recordCount int64
	for _, end := range l.getLogEnds(cluster) {
		recordCount += end
	}
	client := cluster.NewKafkaClient(kgo.ConsumeTopics(l.Name), kgo.ConsumeResetOffset(kgo.NewOffset().AtStart()))
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	for int64(len(records)) < recordCount {
		fetches := client.PollFetches(ctx)
		require.NoError(t, fetches.Err())
		records = append(records, fetches.Records()...)
	}
	return records
}
