//go:build external

package clients_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"pacelog/internal/batch"
	"pacelog/test/testcluster"
)

// intendedDifferences has pacelog's answers where they differ from Kafka's; docs/kafka-compatibility.md says why.
var intendedDifferences = map[string]string{
	"produce old duplicate":                "DUPLICATE_SEQUENCE_NUMBER",
	"produce sequence gap":                 "NOT_ENOUGH_REPLICAS",
	"produce new epoch without sequence 0": "NOT_ENOUGH_REPLICAS",
}

// startApacheKafka returns the address of a single broker, which is still starting.
func startApacheKafka(t *testing.T) string {
	address, controllerAddress := reserveAddress(t), reserveAddress(t)
	settings := writeFile(t, "process.roles=broker,controller", "node.id=1", "log.dirs="+t.TempDir(), "controller.listener.names=CONTROLLER",
		"listeners=PLAINTEXT://"+address+",CONTROLLER://"+controllerAddress, "controller.quorum.voters=1@"+controllerAddress,
		"offsets.topic.replication.factor=1", "offsets.topic.num.partitions=1", "auto.create.topics.enable=false",
		"group.initial.rebalance.delay.ms=0", "log.cleaner.enable=false")
	mustRun(t, newJavaCommand("kafka.tools.StorageTool", "format", "--cluster-id", "AAAAAAAAAAAAAAAAAAAAAg", "--config", settings), "")
	startProcess(t, newJavaCommand("kafka.Kafka", settings), nil)
	return address
}

func TestAnswersMatchApacheKafka(t *testing.T) {
	t.Parallel()
	address := startApacheKafka(t)
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1, RackCount: 1})

	expected, actual := collectAnswers(t, address), collectAnswers(t, getBootstrap(cluster))
	for name, kafkaAnswer := range expected {
		if answer, isDifferent := intendedDifferences[name]; isDifferent {
			assert.NotEqual(t, answer, kafkaAnswer, "%s: Kafka agrees", name)
			assert.Equal(t, answer, actual[name], name)
		} else {
			assert.Equal(t, kafkaAnswer, actual[name], name)
		}
	}
	t.Logf("compared %d answers", len(expected))
}

// probe sends requests to a single broker and keeps a summary of each answer.
type probe struct {
	t       *testing.T
	broker  *kgo.Broker
	answers map[string]string
}

func send[Response kmsg.Response](p *probe, request kmsg.Request) Response {
	ctx, cancel := context.WithTimeout(p.t.Context(), testcluster.Timeout)
	defer cancel()
	response, err := p.broker.Request(ctx, request)
	require.NoError(p.t, err)
	return response.(Response)
}

func (p *probe) record(name string, code int16, values ...any) {
	if code != 0 {
		values = []any{kerr.TypedErrorForCode(code).Message}
	}
	p.answers[name] = strings.TrimSpace(fmt.Sprintln(values...))
}

func (p *probe) waitUntil(isReady func() bool) {
	for deadline := time.Now().Add(testcluster.Timeout); !isReady(); time.Sleep(50 * time.Millisecond) {
		require.True(p.t, time.Now().Before(deadline), "the broker did not become ready")
	}
}

func collectAnswers(t *testing.T, address string) map[string]string {
	versions := kversion.V3_8_0() // both servers have these versions
	versions.SetMaxKeyVersion(kmsg.Fetch.Int16(), 12)
	client, err := kgo.NewClient(kgo.SeedBrokers(address), kgo.MaxVersions(versions))
	require.NoError(t, err)
	defer client.Close()
	p := &probe{t: t, broker: client.SeedBrokers()[0], answers: map[string]string{}}
	p.waitUntil(func() bool { return client.Ping(t.Context()) == nil })
	p.probeTopics()
	p.probeProduce()
	p.probeReads()
	p.probeConsumerGroups()
	return p.answers
}

func (p *probe) probeTopics() {
	create := func(name, topic string, partitionCount int32, replicaCount int16, setting, value string) {
		p.record("create "+name, send[*kmsg.CreateTopicsResponse](p, &kmsg.CreateTopicsRequest{TimeoutMillis: 60_000, Topics: []kmsg.CreateTopicsRequestTopic{{
			Topic: topic, NumPartitions: partitionCount, ReplicationFactor: replicaCount,
			Configs: []kmsg.CreateTopicsRequestTopicConfig{{Name: setting, Value: &value}},
		}}}).Topics[0].ErrorCode)
	}
	create("topic", "plain", 1, 1, "retention.ms", "-1")
	create("compacted topic", "keyed", 1, 1, "cleanup.policy", "compact")
	create("existing topic", "plain", 1, 1, "retention.ms", "-1")
	create("bad name", "a b", 1, 1, "retention.ms", "-1")
	create("no partitions", "other", 0, 1, "retention.ms", "-1")
	create("too many replicas", "other", 1, 3, "retention.ms", "-1")
	create("unknown setting", "other", 1, 1, "unknown", "1")
	create("bad value", "other", 1, 1, "retention.ms", "soon")
	for _, topic := range []string{"plain", "keyed"} {
		p.waitUntil(func() bool { return p.listOffset(topic, -1).ErrorCode == 0 })
	}
	for _, topic := range []string{"missing", "a b"} {
		request := &kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{Topic: &topic}}}
		p.record("describe topic "+topic, send[*kmsg.MetadataResponse](p, request).Topics[0].ErrorCode)
	}
	for _, topic := range []string{"plain", "missing"} {
		request := &kmsg.CreatePartitionsRequest{TimeoutMillis: 60_000, Topics: []kmsg.CreatePartitionsRequestTopic{{Topic: topic, Count: 1}}}
		p.record("grow to 1 partition: "+topic, send[*kmsg.CreatePartitionsResponse](p, request).Topics[0].ErrorCode)
	}
	deletion := &kmsg.DeleteTopicsRequest{TimeoutMillis: 60_000, Topics: []kmsg.DeleteTopicsRequestTopic{{Topic: new("missing")}}}
	p.record("delete missing topic", send[*kmsg.DeleteTopicsResponse](p, deletion).Topics[0].ErrorCode)
}

var baseTimestamp = time.Now().UnixMilli()

func buildProducerBatch(producerID int64, epoch int16, sequence int32) []byte {
	b := batch.Build([]batch.Record{{Timestamp: baseTimestamp + int64(sequence), Value: []byte("value")}})
	binary.BigEndian.PutUint64(b[43:], uint64(producerID))
	binary.BigEndian.PutUint16(b[51:], uint16(epoch))
	binary.BigEndian.PutUint32(b[53:], uint32(sequence))
	binary.BigEndian.PutUint32(b[17:], crc32.Checksum(b[21:], crc32.MakeTable(crc32.Castagnoli)))
	return b
}

func (p *probe) produce(topic string, records []byte) kmsg.ProduceResponseTopicPartition {
	return send[*kmsg.ProduceResponse](p, &kmsg.ProduceRequest{Topics: []kmsg.ProduceRequestTopic{
		{Topic: topic, Partitions: []kmsg.ProduceRequestTopicPartition{{Records: records}}},
	}}).Topics[0].Partitions[0]
}

func (p *probe) probeProduce() {
	produce := func(name, topic string, records []byte) {
		result := p.produce(topic, records)
		p.record("produce "+name, result.ErrorCode, result.BaseOffset)
	}
	var id int64
	p.waitUntil(func() bool {
		response := send[*kmsg.InitProducerIDResponse](p, kmsg.NewPtrInitProducerIDRequest())
		id = response.ProducerID
		return response.ErrorCode == 0
	})
	for sequence := range int32(7) {
		produce(fmt.Sprint("sequence ", sequence), "plain", buildProducerBatch(id, 0, sequence))
	}
	produce("recent duplicate", "plain", buildProducerBatch(id, 0, 2))
	produce("old duplicate", "plain", buildProducerBatch(id, 0, 0))
	produce("sequence gap", "plain", buildProducerBatch(id, 0, 9))
	produce("new epoch without sequence 0", "plain", buildProducerBatch(id, 1, 3))
	produce("new epoch", "plain", buildProducerBatch(id, 1, 0))
	produce("old epoch", "plain", buildProducerBatch(id, 0, 7))
	valid := buildProducerBatch(-1, -1, -1)
	produce("null key to compacted topic", "keyed", valid)
	produce("to missing topic", "missing", valid)
	valid[len(valid)-2] ^= 1
	produce("bad checksum", "plain", valid)
}

func (p *probe) listOffset(topic string, timestamp int64) kmsg.ListOffsetsResponseTopicPartition {
	return send[*kmsg.ListOffsetsResponse](p, &kmsg.ListOffsetsRequest{ReplicaID: -1, Topics: []kmsg.ListOffsetsRequestTopic{
		{Topic: topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{{CurrentLeaderEpoch: -1, Timestamp: timestamp}}},
	}}).Topics[0].Partitions[0]
}

func (p *probe) probeReads() {
	for name, timestamp := range map[string]int64{"latest": -1, "earliest": -2, "maximum": -3, "middle": baseTimestamp + 3, "future": baseTimestamp + 99} {
		for _, topic := range []string{"plain", "keyed"} {
			result := p.listOffset(topic, timestamp)
			p.record("list "+name+" offset of "+topic, result.ErrorCode, result.Offset, result.Timestamp)
		}
	}
	epoch := p.listOffset("plain", -1).LeaderEpoch
	for name, requested := range map[string]int32{"current": epoch, "future": epoch + 5, "undefined": -1} {
		result := send[*kmsg.OffsetForLeaderEpochResponse](p, &kmsg.OffsetForLeaderEpochRequest{ReplicaID: -1, Topics: []kmsg.OffsetForLeaderEpochRequestTopic{
			{Topic: "plain", Partitions: []kmsg.OffsetForLeaderEpochRequestTopicPartition{{CurrentLeaderEpoch: -1, LeaderEpoch: requested}}},
		}}).Topics[0].Partitions[0]
		p.record("end of "+name+" epoch", result.ErrorCode, result.EndOffset, result.LeaderEpoch == epoch)
	}
	deleteRecords := func(name, topic string, offset int64) {
		result := send[*kmsg.DeleteRecordsResponse](p, &kmsg.DeleteRecordsRequest{TimeoutMillis: 60_000, Topics: []kmsg.DeleteRecordsRequestTopic{
			{Topic: topic, Partitions: []kmsg.DeleteRecordsRequestTopicPartition{{Offset: offset}}},
		}}).Topics[0].Partitions[0]
		p.record("delete records "+name, result.ErrorCode, result.LowWatermark)
	}
	deleteRecords("below 2", "plain", 2)
	deleteRecords("below 1", "plain", 1)
	deleteRecords("past the end", "plain", 99)
	deleteRecords("of compacted topic", "keyed", 0)
	fetch := func(name string, offset int64, leaderEpoch, maxBytes int32) {
		request, partition := kmsg.NewPtrFetchRequest(), kmsg.NewFetchRequestTopicPartition()
		partition.FetchOffset, partition.CurrentLeaderEpoch, partition.PartitionMaxBytes = offset, leaderEpoch, maxBytes
		request.Topics = []kmsg.FetchRequestTopic{{Topic: "plain", Partitions: []kmsg.FetchRequestTopicPartition{partition}}}
		result := send[*kmsg.FetchResponse](p, request).Topics[0].Partitions[0]
		p.record("fetch "+name, result.ErrorCode, result.LogStartOffset, result.HighWatermark, result.LastStableOffset, len(result.RecordBatches))
	}
	fetch("all", 2, epoch, 1<<20)
	fetch("one byte", 2, -1, 1)
	fetch("at the end", 8, -1, 1<<20)
	fetch("past the end", 9, -1, 1<<20)
	fetch("below the start", 1, -1, 1<<20)
	fetch("with future epoch", 2, epoch+1, 1<<20)
}

func (p *probe) probeConsumerGroups() {
	const group = "readers"
	commit := func(name, memberID string, generation int32, topic string, metadataBytes int) int16 {
		code := send[*kmsg.OffsetCommitResponse](p, &kmsg.OffsetCommitRequest{Group: group, MemberID: memberID, Generation: generation, Topics: []kmsg.OffsetCommitRequestTopic{
			{Topic: topic, Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: 4, LeaderEpoch: -1, Metadata: new(strings.Repeat("m", metadataBytes))}}},
		}}).Topics[0].Partitions[0].ErrorCode
		p.record("commit "+name, code)
		return code
	}
	join := func(name, memberID string, sessionTimeoutMillis int32, protocol string) *kmsg.JoinGroupResponse {
		response := send[*kmsg.JoinGroupResponse](p, &kmsg.JoinGroupRequest{
			Group: group, MemberID: memberID, SessionTimeoutMillis: sessionTimeoutMillis, RebalanceTimeoutMillis: 600_000, ProtocolType: "consumer",
			Protocols: []kmsg.JoinGroupRequestProtocol{{Name: protocol, Metadata: (&kmsg.ConsumerMemberMetadata{Topics: []string{"plain"}}).AppendTo(nil)}},
		})
		p.record("join "+name, response.ErrorCode, response.Generation, len(response.Members))
		return response
	}
	inspect := func(when string) {
		described := send[*kmsg.DescribeGroupsResponse](p, &kmsg.DescribeGroupsRequest{Groups: []string{group}}).Groups[0]
		p.record("describe group "+when, described.ErrorCode, described.State, described.ProtocolType, described.Protocol, len(described.Members))
		fetched := send[*kmsg.OffsetFetchResponse](p, &kmsg.OffsetFetchRequest{Groups: []kmsg.OffsetFetchRequestGroup{
			{Group: group, MemberEpoch: -1, Topics: []kmsg.OffsetFetchRequestGroupTopic{{Topic: "plain", Partitions: []int32{0}}}},
		}}).Groups[0]
		p.record("fetch offset "+when, fetched.ErrorCode, fetched.Topics[0].Partitions[0].Offset, *fetched.Topics[0].Partitions[0].Metadata)
	}
	deleteGroup := func(name string) {
		p.record("delete group "+name, send[*kmsg.DeleteGroupsResponse](p, &kmsg.DeleteGroupsRequest{Groups: []string{group}}).Groups[0].ErrorCode)
	}
	heartbeat := func(name, memberID string, generation int32) {
		p.record("heartbeat "+name, send[*kmsg.HeartbeatResponse](p, &kmsg.HeartbeatRequest{Group: group, MemberID: memberID, Generation: generation}).ErrorCode)
	}

	p.waitUntil(func() bool {
		send[*kmsg.FindCoordinatorResponse](p, &kmsg.FindCoordinatorRequest{CoordinatorKeys: []string{group}})
		return commit("without members", "", -1, "plain", 3) == 0
	})
	p.record("produce to offsets topic", p.produce("__consumer_offsets", buildProducerBatch(-1, -1, -1)).ErrorCode)
	commit("missing topic", "", -1, "missing", 0)
	commit("large metadata", "", -1, "plain", 5000)
	inspect("without members")
	join("with short session", "", 100, "range")
	join("with unknown ID", "stranger", 600_000, "range")
	memberID := join("without ID", "", 600_000, "range").MemberID
	generation := join("with ID", memberID, 600_000, "range").Generation
	join("with other protocol", "", 600_000, "sticky")
	inspect("before sync")
	heartbeat("before sync", memberID, generation)
	commit("before sync", memberID, generation, "plain", 0)
	synced := send[*kmsg.SyncGroupResponse](p, &kmsg.SyncGroupRequest{Group: group, MemberID: memberID, Generation: generation,
		ProtocolType: new("consumer"), Protocol: new("range"),
		GroupAssignment: []kmsg.SyncGroupRequestGroupAssignment{{MemberID: memberID, MemberAssignment: []byte("a")}}})
	p.record("sync", synced.ErrorCode, synced.MemberAssignment)
	heartbeat("with wrong generation", memberID, generation+1)
	heartbeat("of stranger", "stranger", generation)
	commit("with wrong generation", memberID, generation+1, "plain", 0)
	commit("of outsider", "", -1, "plain", 0)
	commit("of member", memberID, generation, "plain", 1)
	inspect("when stable")
	deleteGroup("with members")
	left := send[*kmsg.LeaveGroupResponse](p, &kmsg.LeaveGroupRequest{Group: group, Members: []kmsg.LeaveGroupRequestMember{{MemberID: memberID}, {MemberID: "stranger"}}})
	p.record("leave", left.ErrorCode, left.Members[0].ErrorCode, left.Members[1].ErrorCode)
	inspect("after leave")
	deleteGroup("without members")
	deleteGroup("again")
	inspect("after deletion")
}
