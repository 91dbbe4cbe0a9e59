package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"
	"github.com/twmb/franz-go/pkg/sasl/scram"
)

// retryUnknownTopic is the setting that docs/clients.md requires for a topic that was just created.
var retryUnknownTopic = kgo.UnknownTopicRetries(-1)

func (c *cluster) newKafkaClient(extra ...kgo.Opt) *kgo.Client {
	return c.newKafkaClientAs(auditLogin, extra...)
}

func (c *cluster) newKafkaClientAs(user login, extra ...kgo.Opt) *kgo.Client {
	client, err := kgo.NewClient(c.listKafkaOptions(user, extra...)...)
	mustSucceed(err)
	return client
}

func (c *cluster) newDefaultKafkaClient(user login, extra ...kgo.Opt) *kgo.Client {
	client, err := kgo.NewClient(c.listConnectionOptions(user, extra...)...)
	mustSucceed(err)
	return client
}

// listKafkaOptions adds the tuned settings of docs/clients.md.
func (c *cluster) listKafkaOptions(user login, extra ...kgo.Opt) []kgo.Opt {
	return c.listConnectionOptions(user, append([]kgo.Opt{
		kgo.RecordPartitioner(kgo.ManualPartitioner()),
		kgo.ProduceRequestTimeout(time.Second), kgo.RequestTimeoutOverhead(time.Second), kgo.FetchMaxWait(300 * time.Millisecond),
		kgo.MetadataMinAge(100 * time.Millisecond), kgo.RetryBackoffFn(func(int) time.Duration { return 50 * time.Millisecond }),
	}, extra...)...)
}

// listConnectionOptions makes every node a seed, spares included.
func (c *cluster) listConnectionOptions(user login, extra ...kgo.Opt) []kgo.Opt {
	var seeds []string
	for _, index := range rand.Perm(len(c.nodes)) {
		seeds = append(seeds, c.nodes[index].getAddress(kafkaPort))
	}
	if c.usesTLS {
		extra = append(extra, kgo.DialTLSConfig(c.tlsConfig))
		if user.name != "" {
			extra = append(extra, kgo.SASL(scram.Auth{User: user.name, Pass: user.password}.AsSha256Mechanism()))
		}
	}
	return append([]kgo.Opt{kgo.SeedBrokers(seeds...)}, extra...)
}

// sendAPIVersions opens a connection, and waits for the start of its first response.
func (c *cluster) sendAPIVersions(n *node) error {
	connection, err := net.Dial("tcp", n.getAddress(kafkaPort))
	if err != nil {
		return err
	}
	defer connection.Close()
	if c.usesTLS {
		connection = tls.Client(connection, c.getTLSConfig(n))
	}
	mustSucceed(connection.SetDeadline(time.Now().Add(requestTimeout)))
	if _, err = connection.Write(kmsg.NewRequestFormatter().AppendRequest(nil, kmsg.NewPtrApiVersionsRequest(), 1)); err == nil {
		_, err = connection.Read(make([]byte, 1))
	}
	return err
}

func parseKafkaRecords(records []*kgo.Record) (parsed []Record) {
	for _, record := range records {
		received := jsonRecord{Offset: record.Offset, Key: string(record.Key)}
		if record.Value != nil {
			received.Value = new(string(record.Value))
		}
		for _, header := range record.Headers {
			received.Headers = append(received.Headers, jsonHeader{header.Key, string(header.Value)})
		}
		parsed = append(parsed, received.toRecord())
	}
	return parsed
}

// runKafkaProducer appends through an idempotent producer, which must never fail a record.
func (w *workload) runKafkaProducer(name string, group Group, extra ...kgo.Opt) {
	client := w.newKafkaClient(append(extra, kgo.MaxBufferedRecords(500), kgo.StopProducerOnDataLossDetected())...)
	defer client.Close()
	for index := int64(0); sleepUnlessDone(w.writeContext, 15*time.Millisecond); index++ {
		record := buildRecord(name, index)
		message := &kgo.Record{Topic: group.Topic, Partition: group.Partition, Key: []byte(record.Key),
			Headers: []kgo.RecordHeader{{Key: "id", Value: []byte(record.ID)}}}
		if !record.IsTombstone {
			message.Value = []byte(buildValue(record.ID))
		}
		attempt := Append{Group: group, Client: name, IsOrdered: true, Sequence: index, Records: []Record{record}}
		attempt.Start = w.history.getTime()
		client.Produce(w.readContext, message, func(message *kgo.Record, err error) { w.addDelivery(attempt, message.Offset, err) })
	}
	w.history.addAssertion(promiseRecovery, "flush "+name, nil, client.Flush(w.readContext))
}

// pollRecords records one poll. positions holds the next expected offset of each group that has delivered records.
func (w *workload) pollRecords(ctx context.Context, client *kgo.Client, name string, positions map[Group]int64) {
	start := w.history.getTime()
	client.PollFetches(ctx).EachPartition(func(partition kgo.FetchTopicPartition) {
		group := Group{Topic: partition.Topic, Partition: partition.Partition}
		if _, isLoss := errors.AsType[*kgo.ErrDataLoss](partition.Err); isLoss || errors.Is(partition.Err, kerr.OffsetOutOfRange) {
			w.history.addAssertion(promiseDelivery, fmt.Sprintf("%s fetch of %v", name, group), nil, partition.Err)
		}
		if len(partition.Records) == 0 {
			return
		}
		read := Read{Group: group, Interval: w.history.endInterval(start), Client: name, From: positions[group],
			Next: partition.Records[len(partition.Records)-1].Offset + 1, LogEnd: -1, CompactionPoint: -1, Records: parseKafkaRecords(partition.Records)}
		if name == franzConsumerGroup || name == serverAssignedConsumerGroup {
			read.From = partition.Records[0].Offset // A rebalance moves the position.
		}
		positions[group] = read.Next
		addEvent(w.history, &w.history.Reads, read)
	})
}

// runKafkaConsumer follows all topics that keep their start. With a rack it fetches from followers.
func (w *workload) runKafkaConsumer(rack string) {
	var names []string
	for _, topic := range topics {
		if !topic.isTruncated {
			names = append(names, topic.name)
		}
	}
	client := w.newKafkaClient(kgo.ConsumeTopics(names...), kgo.Rack(rack))
	defer client.Close()
	for positions := map[Group]int64{}; sleepUnlessDone(w.readContext, 30*time.Millisecond); {
		w.pollRecords(w.readContext, client, "consumer/"+rack, positions)
	}
}

func listMemberOptions(consumerGroup, topic string) []kgo.Opt {
	return []kgo.Opt{kgo.ConsumeTopics(topic), kgo.ConsumerGroup(consumerGroup), kgo.SessionTimeout(6 * time.Second),
		kgo.RebalanceTimeout(6 * time.Second), kgo.HeartbeatInterval(time.Second)}
}

// runGroupMember joins the consumer group repeatedly, so that members resume from committed offsets.
func (w *workload) runGroupMember(name string) {
	for w.readContext.Err() == nil {
		options := append(listMemberOptions(name, consumerGroupTopic), kgo.AutoCommitInterval(300*time.Millisecond))
		if name == serverAssignedConsumerGroup && rand.N(4) > 0 {
			options = append(options, kgo.ServerSideBalancer())
		}
		client := w.newKafkaClient(options...)
		ctx, cancel := context.WithTimeout(w.readContext, 10*time.Second+rand.N(30*time.Second))
		for positions := map[Group]int64{}; sleepUnlessDone(ctx, 30*time.Millisecond); {
			w.pollRecords(ctx, client, name, positions)
		}
		cancel()
		client.Close()
	}
}

// runOffsetClient commits increasing offsets for a consumer group without members.
func (w *workload) runOffsetClient(name string) {
	client := w.newKafkaClient(kgo.RequestRetries(0))
	defer client.Close()
	for value := int64(0); sleepUnlessDone(w.writeContext, 50*time.Millisecond); value++ {
		offsets := kadm.Offsets{}
		offsets.AddOffset(consumerGroupTopic, 0, value, -1)
		start := w.history.getTime()
		err := kadm.NewClient(client).CommitAllOffsets(w.writeContext, name, offsets)
		addEvent(w.history, &w.history.OffsetOperations, OffsetOperation{w.history.endInterval(start), name, true, err == nil, value})
	}
}

// runBrokerReader sends Metadata, Fetch, ListOffsets and OffsetFetch to one node whatever its role, as a client with stale metadata does.
func (w *workload) runBrokerReader(n *node, consumerGroups []string) {
	versions := kversion.Stable()
	versions.SetMaxKeyVersion(kmsg.Fetch.Int16(), 12)      // The last with topic names.
	versions.SetMaxKeyVersion(kmsg.OffsetFetch.Int16(), 7) // The last with one consumer group.
	client := w.newKafkaClient(kgo.MaxVersions(versions), kgo.SeedBrokers(n.getAddress(kafkaPort)))
	defer client.Close()
	broker := client.SeedBrokers()[0]
	for sleepUnlessDone(w.writeContext, 15*time.Millisecond) {
		group, end := w.pickGroup()
		read := Read{Group: group, IsLinearizable: true, Node: n.id, CompactionPoint: -1}
		w.sendMetadata(broker, n)
		w.sendListOffsets(broker, read)
		read.From = pickOffset(end)
		w.sendFetch(broker, read)
		w.sendOffsetFetch(broker, consumerGroups[rand.N(len(consumerGroups))])
	}
}

func (w *workload) requestMetadata(broker *kgo.Broker, topic string) (*kmsg.MetadataResponse, error) {
	request := kmsg.NewPtrMetadataRequest()
	request.Topics = []kmsg.MetadataRequestTopic{{Topic: &topic}}
	return request.RequestWith(w.writeContext, broker)
}

// runTopicIDReader asks one node for the ID of recreatedTopic, which must never be that of an earlier generation.
func (w *workload) runTopicIDReader(n *node, generation int, generationsByTopicID *sync.Map) {
	client := w.newKafkaClient(kgo.SeedBrokers(n.getAddress(kafkaPort)), kgo.RequestTimeoutOverhead(5*time.Second)) // A refusal takes 2 s.
	defer client.Close()
	for sleepUnlessDone(w.writeContext, 50*time.Millisecond) {
		response, err := w.requestMetadata(client.SeedBrokers()[0], recreatedTopic)
		if err != nil {
			continue
		}
		topic := response.Topics[0]
		hasID := topic.TopicID != [16]byte{}
		if topic.ErrorCode == kerr.LeaderNotAvailable.Code {
			w.history.addAssertion(promiseUnconfirmed, fmt.Sprintf("node %v gives an ID or partitions", n), false, hasID || len(topic.Partitions) > 0)
		}
		if hasID {
			firstGeneration, _ := generationsByTopicID.LoadOrStore(topic.TopicID, generation)
			w.history.addAssertion(promiseTopicID, fmt.Sprintf("generation of topic ID %x from node %v", topic.TopicID, n), generation, firstGeneration)
		}
	}
}

// sendMetadata requires a partition without an error to name a listed broker, as Kafka does. sarama fails its records otherwise.
func (w *workload) sendMetadata(broker *kgo.Broker, n *node) {
	response, err := w.requestMetadata(broker, consumerGroupTopic)
	if err != nil {
		return
	}
	for _, partition := range response.Topics[0].Partitions {
		isListed := slices.ContainsFunc(response.Brokers, func(listed kmsg.MetadataResponseBroker) bool { return listed.NodeID == partition.Leader })
		w.history.addAssertion(promiseKafkaMetadata, fmt.Sprintf("node %v lists the leader %d, or gives an error", n, partition.Leader), true, isListed || partition.ErrorCode != 0)
	}
}

func (w *workload) sendListOffsets(broker *kgo.Broker, read Read) {
	partition := kmsg.NewListOffsetsRequestTopicPartition()
	partition.Partition, partition.Timestamp = read.Partition, -1
	request := kmsg.NewPtrListOffsetsRequest()
	request.Topics = []kmsg.ListOffsetsRequestTopic{{Topic: read.Topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{partition}}}
	start := w.history.getTime()
	if response, err := request.RequestWith(w.writeContext, broker); err == nil && response.Topics[0].Partitions[0].ErrorCode == 0 {
		read.Client, read.Interval, read.LogEnd = "list-offsets", w.history.endInterval(start), max(0, response.Topics[0].Partitions[0].Offset)
		addEvent(w.history, &w.history.Reads, read)
	}
}

func (w *workload) sendFetch(broker *kgo.Broker, read Read) {
	partition := kmsg.NewFetchRequestTopicPartition()
	partition.Partition, partition.FetchOffset, partition.PartitionMaxBytes = read.Partition, read.From, 16<<10
	request := kmsg.NewPtrFetchRequest()
	request.MaxWaitMillis = 200
	request.Topics = []kmsg.FetchRequestTopic{{Topic: read.Topic, Partitions: []kmsg.FetchRequestTopicPartition{partition}}}
	start := w.history.getTime()
	response, err := request.RequestWith(w.writeContext, broker)
	if err != nil || len(response.Topics) == 0 {
		return
	}
	result := &response.Topics[0].Partitions[0]
	read.Client, read.Interval = "fetch", w.history.endInterval(start)
	switch {
	case result.ErrorCode == kerr.OffsetOutOfRange.Code && !getTopic(read.Topic).isTruncated:
		read.IsOutOfRange = true
	case result.ErrorCode == 0:
		fetched, next := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{Offset: read.From}, result, kgo.DefaultDecompressor(), nil)
		w.history.addAssertion(promiseIntact, "decoding of a Fetch response", nil, fetched.Err)
		read.Next, read.LogEnd, read.Records = next, result.HighWatermark, parseKafkaRecords(fetched.Records)
	default:
		return
	}
	addEvent(w.history, &w.history.Reads, read)
}

func (w *workload) sendOffsetFetch(broker *kgo.Broker, name string) {
	request := kmsg.NewPtrOffsetFetchRequest()
	request.Group, request.Topics = name, []kmsg.OffsetFetchRequestTopic{{Topic: consumerGroupTopic, Partitions: []int32{0}}}
	start := w.history.getTime()
	response, err := request.RequestWith(w.writeContext, broker)
	if err == nil && response.ErrorCode == 0 && response.Topics[0].Partitions[0].ErrorCode == 0 {
		addEvent(w.history, &w.history.OffsetOperations, OffsetOperation{w.history.endInterval(start), name, false, true, response.Topics[0].Partitions[0].Offset})
	}
}
