package main

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"net"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"pacelog/internal/batch"
	"pacelog/internal/kafka/kafkatest"
)

// Positions in the header of a record batch.
const (
	checksumPosition   = 17
	attributesPosition = 21
	producerPosition   = 43
	transactionalFlag  = 1 << 4
)

const produceTimeoutMillis = 10_000

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// kafkaClient sends the requests of many producers or members over one client's connections, without retries.
type kafkaClient struct {
	*kgo.Client
	mutex   sync.Mutex
	leaders map[string]topicLeaders
}

type topicLeaders struct {
	nodes       []int32 // by partition
	fetchedTime time.Time
	isSuspect   bool
}

// producer is the identity under which a batch is appended.
type producer struct {
	id              int64
	epoch           int16
	transactionalID *string
}

func newKafkaClient(addresses []string) (*kafkaClient, error) {
	versions := kversion.Stable()
	// The last versions that name topics, and in which a transaction adds its partitions explicitly.
	versions.SetMaxKeyVersion(kmsg.Produce.Int16(), 11)
	versions.SetMaxKeyVersion(kmsg.AddPartitionsToTxn.Int16(), 3)
	versions.SetMaxKeyVersion(kmsg.EndTxn.Int16(), 4)
	versions.SetMaxKeyVersion(kmsg.OffsetCommit.Int16(), 9)
	client, err := kgo.NewClient(kgo.SeedBrokers(addresses...), kgo.MaxVersions(versions), kgo.RequestRetries(0), kgo.MetadataMinAge(retryInterval))
	return &kafkaClient{Client: client, leaders: map[string]topicLeaders{}}, err
}

func (c *kafkaClient) getLeaders(ctx context.Context, topic string) ([]int32, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if known, isKnown := c.leaders[topic]; isKnown && (!known.isSuspect || time.Since(known.fetchedTime) < pollInterval) {
		return known.nodes, nil
	}
	metadata, err := kadm.NewClient(c.Client).Metadata(ctx, topic)
	if err != nil {
		return nil, err
	}
	details := metadata.Topics[topic]
	if len(details.Partitions) == 0 {
		return nil, fmt.Errorf("topic %s has no partitions: %w", topic, details.Err)
	}
	nodes := make([]int32, len(details.Partitions))
	for _, partition := range details.Partitions {
		nodes[partition.Partition] = partition.Leader
	}
	c.leaders[topic] = topicLeaders{nodes: nodes, fetchedTime: time.Now()}
	return nodes, nil
}

func (c *kafkaClient) invalidateLeaders(topic string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if known, isKnown := c.leaders[topic]; isKnown {
		known.isSuspect = true
		c.leaders[topic] = known
	}
}

// appendBatch appends data to each of partitions, and returns the first error.
func (c *kafkaClient) appendBatch(ctx context.Context, topic string, data batch.Batch, transactionalID *string, partitions ...int32) error {
	_, err := c.appendToPartitions(ctx, topic, data, transactionalID, partitions)
	return err
}

// appendToPartitions sends one request per leader. It returns the partitions that have failed, and the first error.
func (c *kafkaClient) appendToPartitions(ctx context.Context, topic string, data batch.Batch, transactionalID *string, partitions []int32) (failed []int32, firstErr error) {
	leaders, err := c.getLeaders(ctx, topic)
	if err != nil {
		return partitions, err
	}
	byLeader := map[int32][]kmsg.ProduceRequestTopicPartition{}
	for _, partition := range partitions {
		byLeader[leaders[partition]] = append(byLeader[leaders[partition]], kmsg.ProduceRequestTopicPartition{Partition: partition, Records: data})
	}
	for leader, entries := range byLeader {
		response, err := (&kmsg.ProduceRequest{
			TransactionID: transactionalID, Acks: -1, TimeoutMillis: produceTimeoutMillis, Topics: []kmsg.ProduceRequestTopic{{Topic: topic, Partitions: entries}},
		}).RequestWith(ctx, c.Broker(int(leader)))
		if err != nil {
			firstErr = cmp.Or(firstErr, err)
			for _, entry := range entries {
				failed = append(failed, entry.Partition)
			}
			continue
		}
		for _, result := range response.Topics[0].Partitions {
			if result.ErrorCode != 0 {
				failed, firstErr = append(failed, result.Partition), cmp.Or(firstErr, getKafkaError(result.ErrorCode, result.ErrorMessage))
			}
		}
	}
	if firstErr != nil {
		c.invalidateLeaders(topic)
	}
	return failed, firstErr
}

// getKafkaError returns nil for code 0.
func getKafkaError(code int16, message *string) error {
	switch {
	case code == 0:
		return nil
	case message == nil:
		return fmt.Errorf("%s", kerr.TypedErrorForCode(code).Message)
	}
	return fmt.Errorf("%s: %s", kerr.TypedErrorForCode(code).Message, *message)
}

func (c *kafkaClient) initProducer(ctx context.Context, transactionalID *string) (producer, error) {
	request := kmsg.NewPtrInitProducerIDRequest()
	request.TransactionalID, request.TransactionTimeoutMillis = transactionalID, int32(5*time.Minute/time.Millisecond)
	response, err := request.RequestWith(ctx, c)
	if err != nil {
		return producer{}, err
	}
	return producer{response.ProducerID, response.ProducerEpoch, transactionalID}, getKafkaError(response.ErrorCode, nil)
}

func buildSmallBatch() batch.Batch {
	return batch.Build([]batch.Record{{Timestamp: time.Now().UnixMilli(), Value: make([]byte, 100)}})
}

// buildBatch returns a batch of one small record.
func (p producer) buildBatch(sequence uint32) batch.Batch {
	data := buildSmallBatch()
	binary.BigEndian.PutUint64(data[producerPosition:], uint64(p.id))
	binary.BigEndian.PutUint16(data[producerPosition+8:], uint16(p.epoch))
	binary.BigEndian.PutUint32(data[producerPosition+10:], sequence)
	if p.transactionalID != nil {
		data[attributesPosition+1] |= transactionalFlag
	}
	binary.BigEndian.PutUint32(data[checksumPosition:], crc32.Checksum(data[attributesPosition:], castagnoliTable))
	return data
}

// dialNode returns a connection that is closed when ctx ends, or by closeConnection.
func dialNode(ctx context.Context, address string) (connection net.Conn, closeConnection func(), err error) {
	if connection, err = new(net.Dialer).DialContext(ctx, "tcp", address); err != nil {
		return nil, nil, err
	}
	// A reset leaves no port in TIME_WAIT, which would exhaust the local ports within a few steps.
	_ = connection.(*net.TCPConn).SetLinger(0)
	stop := context.AfterFunc(ctx, func() { connection.Close() })
	return connection, func() { stop(); connection.Close() }, nil
}

func exchangeRequest[Response kmsg.Response](client *kafkatest.Client, request kmsg.Request) (response Response, err error) {
	if err = client.SendRequests(request); err != nil {
		return response, err
	}
	received, err := client.ReceiveResponse(request)
	if err != nil {
		return response, err
	}
	return received.(Response), nil
}
