//go:build external

package clients_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/api"
	"pacelog/internal/batch"
	"pacelog/internal/localcluster"
	"pacelog/test/testcluster"
)

// The producer's sequences stop matching the log of affectedTopic, while it also writes to otherTopic.
const affectedTopic, otherTopic = "affected", "other"

// sequenceTest is one producer that sends the values 0, 1, 2 and so on through a lossyProxy.
type sequenceTest struct {
	*testcluster.Cluster
	t      *testing.T
	proxy  lossyProxy
	send   func(topic, value string)
	topics []string // by value

	mutex    sync.Mutex
	outcomes map[string]error
}

// runSequenceTest requires that each client continues after breakSequences, with no failure, duplicate or reordering.
func runSequenceTest(t *testing.T, senders map[string]startSender, nodeCount int, breakSequences func(*sequenceTest)) {
	t.Parallel()
	for name, start := range senders {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := &sequenceTest{t: t, outcomes: map[string]error{}}
			s.Cluster = testcluster.Start(t, testcluster.Options{
				NodeCount: nodeCount, RackCount: nodeCount, ConfigureNode: func(node *localcluster.Node) { s.proxy.addNode(t, node) },
			})
			s.CreateTopic(api.CreateTopicRequest{Name: affectedTopic})
			s.CreateTopic(api.CreateTopicRequest{Name: otherTopic, GroupCount: nodeCount, ReplicaCount: nodeCount})
			s.send = start(t, s.Cluster, s.recordOutcome)
			s.sendValues()
			breakSequences(s)
			firstKeptValue := len(s.topics)
			s.proxy.isEnabled.Store(true)
			for s.sendValues(); s.proxy.dropCount.Load() < 3; {
				s.sendValues()
			}
			s.proxy.isEnabled.Store(false)
			s.requireStoredOnce(affectedTopic, firstKeptValue)
			s.requireStoredOnce(otherTopic, 0)
		})
	}
}

func (s *sequenceTest) recordOutcome(value string, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.outcomes[value] = err
}

// sendValues alternates between the topics, and requires that every send succeeds.
func (s *sequenceTest) sendValues() {
	for range 200 {
		for _, topic := range []string{otherTopic, affectedTopic} {
			s.send(topic, strconv.Itoa(len(s.topics)))
			s.topics = append(s.topics, topic)
		}
		time.Sleep(5 * time.Millisecond) // spreads the values over many batches
	}
	s.WaitUntil("every send has an outcome", func(context.Context) error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if len(s.outcomes) < len(s.topics) {
			return fmt.Errorf("%d of %d have one", len(s.outcomes), len(s.topics))
		}
		return nil
	})
	for value, topic := range s.topics {
		require.NoError(s.t, s.outcomes[strconv.Itoa(value)], "value %d for topic %s", value, topic)
	}
}

// readRecords returns the records of each partition in order.
func (s *sequenceTest) readRecords(topic string) (records []*kgo.Record) {
	recordCount := strings.Count(s.MustRun("", "consume", topic), "\n")
	client := s.NewKafkaClient(kgo.ConsumeTopics(topic), kgo.ConsumeResetOffset(kgo.NewOffset().AtStart()))
	defer client.Close()
	ctx, cancel := context.WithTimeout(s.t.Context(), testcluster.Timeout)
	defer cancel()
	for len(records) < recordCount {
		fetches := client.PollFetches(ctx)
		require.NoError(s.t, fetches.Err())
		records = append(records, fetches.Records()...)
	}
	return records
}

// requireStoredOnce permits the loss of the values below firstKeptValue.
func (s *sequenceTest) requireStoredOnce(topic string, firstKeptValue int) {
	valuesByPartition, counts := map[int32][]int{}, map[int]int{}
	for _, record := range s.readRecords(topic) {
		if string(record.Value) == abandonedValue {
			continue
		}
		value, err := strconv.Atoi(string(record.Value))
		require.NoError(s.t, err)
		valuesByPartition[record.Partition] = append(valuesByPartition[record.Partition], value)
		counts[value]++
	}
	for partition, values := range valuesByPartition {
		require.IsIncreasing(s.t, values, "%s:%d", topic, partition)
	}
	for value := firstKeptValue; value < len(s.topics); value++ {
		if s.topics[value] == topic {
			require.Equal(s.t, 1, counts[value], "copies of value %d in topic %s", value, topic)
		}
	}
}

const abandonedValue = "abandoned"

// The test stores a batch at the client's next sequence, as if the client had abandoned it after it was written.
func TestProducersContinueAtAReusedSequence(t *testing.T) {
	runSequenceTest(t, listSenders(), 3, func(s *sequenceTest) {
		stored := s.readRecords(affectedTopic)
		data := batch.Build([]batch.Record{{Value: []byte(abandonedValue)}})
		binary.BigEndian.PutUint64(data[43:], uint64(stored[0].ProducerID))
		binary.BigEndian.PutUint16(data[51:], uint16(stored[0].ProducerEpoch))
		binary.BigEndian.PutUint32(data[53:], uint32(len(stored)))
		binary.BigEndian.PutUint32(data[17:], crc32.Checksum(data[21:], crc32.MakeTable(crc32.Castagnoli)))
		client := s.NewKafkaClient()
		topics, err := kadm.NewClient(client).ListTopics(s.t.Context(), affectedTopic)
		require.NoError(s.t, err)
		request := &kmsg.ProduceRequest{Acks: -1, TimeoutMillis: 10_000, Topics: []kmsg.ProduceRequestTopic{
			{TopicID: topics[affectedTopic].ID, Partitions: []kmsg.ProduceRequestTopicPartition{{Records: data}}},
		}}
		response, err := request.RequestWith(s.t.Context(), client.Broker(int(s.WaitForLeader(affectedTopic+":0"))))
		require.NoError(s.t, err)
		require.EqualValues(s.t, len(stored), response.Topics[0].Partitions[0].BaseOffset)
	})
}

func TestProducersContinueInARecreatedTopic(t *testing.T) {
	senders := listSenders()
	delete(senders, "franz") // it refuses a topic whose ID has changed, until the application purges the topic
	runSequenceTest(t, senders, 3, func(s *sequenceTest) {
		s.MustRun("", "topic", "delete", affectedTopic, "--force")
		s.CreateTopic(api.CreateTopicRequest{Name: affectedTopic})
	})
}

func TestProducersContinueAfterARecoveryLostTheirAppends(t *testing.T) {
	runSequenceTest(t, listSenders(), 5, func(s *sequenceTest) {
		const group = affectedTopic + ":0"
		description, err := s.GetClient().DescribeGroup(s.t.Context(), group)
		require.NoError(s.t, err)
		survivor := description.Replicas[0].Node
		s.Terminate(survivor)
		s.sendValues()
		s.Wipe(description.Replicas[1].Node, description.Replicas[2].Node)
		s.Restart(survivor)
		s.WaitUntil("the group can be recovered", func(ctx context.Context) error {
			_, err := s.GetNodeClient(survivor).RecoverGroup(ctx, group, api.RecoverRequest{})
			return err
		})
		s.MustRun("", "group", "recover", group, "--force", "--server", s.GetURL(survivor),
			"--abandon-nodes", fmt.Sprintf("%d,%d", description.Replicas[1].Node, description.Replicas[2].Node))
	})
}

func TestProducersContinueInANewClusterAtTheSameAddresses(t *testing.T) {
	senders := listSenders()
	delete(senders, "franz")  // as in a recreated topic
	delete(senders, "sarama") // it reports OUT_OF_ORDER_SEQUENCE_NUMBER to its application
	runSequenceTest(t, senders, 3, func(s *sequenceTest) {
		s.Wipe(1, 2, 3)
		s.Restart(1, 2, 3)
		s.Init()
		s.CreateTopic(api.CreateTopicRequest{Name: affectedTopic})
		s.CreateTopic(api.CreateTopicRequest{Name: otherTopic, GroupCount: 3})
		for value := range s.topics {
			s.topics[value] = affectedTopic // whose earlier values may be lost
		}
	})
}

func TestProducersContinueInARecreatedTopicWithLowerLeaderEpochs(t *testing.T) {
	senders := listSenders()
	delete(senders, "franz") // as in any recreated topic
	runSequenceTest(t, senders, 3, func(s *sequenceTest) {
		const group = affectedTopic + ":0"
		moveLeader := func() {
			target := fmt.Sprint(s.WaitForLeader(group)%3 + 1)
			s.WaitUntil("the leader has moved", func(context.Context) error {
				result := s.Run("", "group", "transfer-leader", group, "--to", target, "--force")
				if leader := fmt.Sprint(s.WaitForLeader(group)); leader != target {
					return fmt.Errorf("node %s leads: %s", leader, result.Stderr)
				}
				return nil
			})
		}
		for range 4 {
			moveLeader()
		}
		s.sendValues()
		previousLeader := s.WaitForLeader(group)
		s.MustRun("", "topic", "delete", affectedTopic, "--force")
		s.CreateTopic(api.CreateTopicRequest{Name: affectedTopic})
		if s.WaitForLeader(group) == previousLeader {
			moveLeader()
		}
	})
}
