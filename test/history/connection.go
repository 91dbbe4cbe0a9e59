package history

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"net"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/batch"
	"pacelog/internal/kafka/kafkatest"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Connection is a kafkatest.Client with timeouts, which connects on demand and closes after an error.
type Connection struct {
	Address string
	Timeout time.Duration // of each Send and Receive

	client *kafkatest.Client
}

// Close abandons the requests that have no response yet.
func (c *Connection) Close() {
	if c.client != nil {
		c.client.Close()
		c.client = nil
	}
}

// Send writes requests without waiting for their responses.
func (c *Connection) Send(requests ...kmsg.Request) error {
	if c.client == nil {
		socket, err := net.DialTimeout("tcp", c.Address, c.Timeout)
		if err != nil {
			return err
		}
		c.client = kafkatest.NewClient(socket)
	}
	err := c.client.SetWriteDeadline(time.Now().Add(c.Timeout))
	if err == nil {
		err = c.client.SendRequests(requests...)
	}
	if err != nil {
		c.Close()
	}
	return err
}

// Receive returns the response to request, which is the oldest one without a response.
func (c *Connection) Receive(request kmsg.Request) (response kmsg.Response, err error) {
	defer func() {
		if err != nil {
			c.Close()
		}
	}()
	if err := c.client.SetReadDeadline(time.Now().Add(c.Timeout)); err != nil {
		return nil, err
	}
	return c.client.ReceiveResponse(request)
}

// Call sends one request and returns its response.
func (c *Connection) Call(request kmsg.Request) (kmsg.Response, error) {
	if err := c.Send(request); err != nil {
		return nil, err
	}
	return c.Receive(request)
}

// AllocateProducerID returns the ID of a new idempotent producer, whose epoch is 0.
func (c *Connection) AllocateProducerID() (int64, error) {
	response, err := c.Call(kmsg.NewPtrInitProducerIDRequest())
	if err != nil {
		return 0, err
	}
	answer := response.(*kmsg.InitProducerIDResponse)
	return answer.ProducerID, kerr.ErrorForCode(answer.ErrorCode)
}

// TopicPartition addresses a log group.
type TopicPartition struct {
	Topic     string
	Partition int32
}

// NewProduceRequest returns an idempotent append of one batch.
func (p TopicPartition) NewProduceRequest(producerID int64, sequence int32, timeout time.Duration, records ...batch.Record) kmsg.Request {
	const checksumPosition, checksummedStart, producerPosition = 17, 21, 43
	data := batch.Build(records)
	binary.BigEndian.PutUint64(data[producerPosition:], uint64(producerID))
	binary.BigEndian.PutUint16(data[producerPosition+8:], 0)
	binary.BigEndian.PutUint32(data[producerPosition+10:], uint32(sequence))
	binary.BigEndian.PutUint32(data[checksumPosition:], crc32.Checksum(data[checksummedStart:], castagnoli))
	return &kmsg.ProduceRequest{Version: 8, Acks: -1, TimeoutMillis: int32(timeout.Milliseconds()), Topics: []kmsg.ProduceRequestTopic{
		{Topic: p.Topic, Partitions: []kmsg.ProduceRequestTopicPartition{{Partition: p.Partition, Records: data}}},
	}}
}

// GetProducedOffset returns the base offset or the error of the response to NewProduceRequest.
func GetProducedOffset(response kmsg.Response) (int64, error) {
	answer := response.(*kmsg.ProduceResponse).Topics[0].Partitions[0]
	return answer.BaseOffset, kerr.ErrorForCode(answer.ErrorCode)
}

// NewLatestOffsetRequest returns a query for the log end.
func (p TopicPartition) NewLatestOffsetRequest() kmsg.Request {
	return &kmsg.ListOffsetsRequest{Version: 5, ReplicaID: -1, Topics: []kmsg.ListOffsetsRequestTopic{
		{Topic: p.Topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{{Partition: p.Partition, CurrentLeaderEpoch: -1, Timestamp: -1}}},
	}}
}

// GetLatestOffset returns the offset or the error of the response to NewLatestOffsetRequest.
func GetLatestOffset(response kmsg.Response) (int64, error) {
	answer := response.(*kmsg.ListOffsetsResponse).Topics[0].Partitions[0]
	return answer.Offset, kerr.ErrorForCode(answer.ErrorCode)
}

// Page is the answer to a fetch.
type Page struct {
	Records                      []batch.Record
	NextOffset, LogStart, LogEnd int64
}

var errDamagedBatch = errors.New("a fetched batch is damaged")

// Fetch reads from offset without waiting. Only the leader answers, unless allowsFollower is set.
func (c *Connection) Fetch(p TopicPartition, offset int64, maxBytes int32, allowsFollower bool) (Page, error) {
	request := &kmsg.FetchRequest{Version: 11, ReplicaID: -1, MaxBytes: maxBytes, SessionEpoch: -1, Topics: []kmsg.FetchRequestTopic{
		{Topic: p.Topic, Partitions: []kmsg.FetchRequestTopicPartition{{Partition: p.Partition, CurrentLeaderEpoch: -1, FetchOffset: offset, PartitionMaxBytes: maxBytes}}},
	}}
	if allowsFollower {
		request.Rack = "history" // no node is in this rack, so none redirects
	}
	response, err := c.Call(request)
	if err != nil {
		return Page{}, err
	}
	answer := response.(*kmsg.FetchResponse).Topics[0].Partitions[0]
	page := Page{NextOffset: offset, LogStart: answer.LogStartOffset, LogEnd: answer.HighWatermark}
	for stored := range batch.Split(answer.RecordBatches) {
		if err := stored.VisitRecords(func(record *batch.Record) bool {
			if record.Offset >= offset {
				page.Records = append(page.Records, batch.Record{Offset: record.Offset, Key: bytes.Clone(record.Key), Value: bytes.Clone(record.Value)})
			}
			return true
		}); err != nil {
			return page, fmt.Errorf("%w: %w", errDamagedBatch, err)
		}
		page.NextOffset = max(page.NextOffset, stored.GetNextOffset())
	}
	return page, kerr.ErrorForCode(answer.ErrorCode)
}
