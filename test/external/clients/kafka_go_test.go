//go:build external

package clients_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/segmentio/kafka-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pacelog/test/testcluster"
)

// kafkaGoName is the topic and the consumer group.
const kafkaGoName = "events"

// checkResponse matches expectedPattern against the response, which is printed with its field names.
func checkResponse[Request, Response any](t *testing.T, call func(context.Context, Request) (Response, error), expectedPattern string, request Request) {
	t.Helper()
	response, err := call(t.Context(), request)
	if assert.NoError(t, err, "%T", request) {
		assert.Regexp(t, expectedPattern, fmt.Sprintf("%+v", response), "%T", request)
	}
}

func TestKafkaGoCalls(t *testing.T) {
	t.Parallel()
	const name = kafkaGoName
	transport := &kafka.Transport{}
	defer transport.CloseIdleConnections()
	client := &kafka.Client{Addr: kafka.TCP(getBootstrap(startSingleNode(t))), Timeout: testcluster.Timeout, Transport: transport}
	checkResponse(t, client.CreateTopics, `events:<nil>`, &kafka.CreateTopicsRequest{
		Topics: []kafka.TopicConfig{{Topic: name, NumPartitions: 1, ReplicationFactor: -1}},
	})
	checkKafkaGoRecords(t, client)

	checkResponse(t, client.ApiVersions, `Error:<nil>.*Produce`, &kafka.ApiVersionsRequest{})
	checkResponse(t, client.Metadata, `Name:events`, &kafka.MetadataRequest{})
	checkResponse(t, client.ListOffsets, `LastOffset:5`, &kafka.ListOffsetsRequest{
		Topics: map[string][]kafka.OffsetRequest{name: {kafka.LastOffsetOf(0)}},
	})
	checkResponse(t, client.AlterConfigs, `events}:<nil>`, &kafka.AlterConfigsRequest{Resources: []kafka.AlterConfigRequestResource{{
		ResourceType: kafka.ResourceTypeTopic, ResourceName: name, Configs: []kafka.AlterConfigRequestConfig{{Name: "retention.ms", Value: "-1"}},
	}}})
	checkResponse(t, client.IncrementalAlterConfigs, `Error:<nil>`, &kafka.IncrementalAlterConfigsRequest{
		Resources: []kafka.IncrementalAlterConfigsRequestResource{{
			ResourceType: kafka.ResourceTypeTopic, ResourceName: name,
			Configs: []kafka.IncrementalAlterConfigsRequestConfig{{Name: "segment.ms", Value: "1000"}},
		}},
	})
	checkResponse(t, client.DescribeConfigs, `:retention.ms ConfigValue:-1 .*:segment.ms ConfigValue:1000 `, &kafka.DescribeConfigsRequest{
		Resources: []kafka.DescribeConfigRequestResource{{ResourceType: kafka.ResourceTypeTopic, ResourceName: name}},
	})
	checkResponse(t, client.ListPartitionReassignments, `Error:<nil>`, &kafka.ListPartitionReassignmentsRequest{})
	checkResponse(t, client.DescribeClientQuotas, `Error:<nil> Entries:\[\]`, &kafka.DescribeClientQuotasRequest{})

	checkResponse(t, client.ListGroups, `GroupID:events`, &kafka.ListGroupsRequest{})
	checkResponse(t, client.DescribeGroups, `GroupState:Empty`, &kafka.DescribeGroupsRequest{GroupIDs: []string{name}})
	checkResponse(t, client.ConsumerOffsets, `0:5`, kafka.TopicAndGroup{Topic: name, GroupId: name})
	checkResponse(t, client.OffsetCommit, `Error:<nil>`, &kafka.OffsetCommitRequest{
		GroupID: name, GenerationID: -1, Topics: map[string][]kafka.OffsetCommit{name: {{Offset: 2}}},
	})
	checkResponse(t, client.OffsetFetch, `CommittedOffset:2`, &kafka.OffsetFetchRequest{GroupID: name})
	checkResponse(t, client.OffsetDelete, `Partition:0 Error:<nil>`, &kafka.OffsetDeleteRequest{GroupID: name, Topics: map[string][]int{name: {0}}})
	checkKafkaGoRefusals(t, client)
	checkResponse(t, client.DeleteGroups, `events:<nil>`, &kafka.DeleteGroupsRequest{GroupIDs: []string{name}})
	checkKafkaGoTransaction(t, client)
	checkResponse(t, client.CreatePartitions, `events:<nil>`, &kafka.CreatePartitionsRequest{Topics: []kafka.TopicPartitionsConfig{{Name: name, Count: 2}}})
	checkResponse(t, client.DeleteTopics, `events:<nil>`, &kafka.DeleteTopicsRequest{Topics: []string{name}})
}

func checkKafkaGoRecords(t *testing.T, client *kafka.Client) {
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	reader := kafka.NewReader(kafka.ReaderConfig{
		Brokers: []string{client.Addr.String()}, Topic: kafkaGoName, GroupID: kafkaGoName, MaxWait: time.Second,
	})
	defer reader.Close()
	for _, codec := range []kafka.Compression{0, kafka.Gzip, kafka.Snappy, kafka.Lz4, kafka.Zstd} {
		writer := &kafka.Writer{
			Addr: client.Addr, Transport: client.Transport, Topic: kafkaGoName, RequiredAcks: kafka.RequireAll, Compression: codec, BatchSize: 1,
		}
		require.NoError(t, writer.WriteMessages(ctx, kafka.Message{Value: []byte(codec.String())}))
		require.NoError(t, writer.Close())
		message, err := reader.ReadMessage(ctx)
		require.NoError(t, err)
		require.Equal(t, codec.String(), string(message.Value))
	}
}

func checkKafkaGoRefusals(t *testing.T, client *kafka.Client) {
	const name = kafkaGoName
	checkResponse(t, client.DescribeACLs, `the filter has an unknown`, &kafka.DescribeACLsRequest{})
	checkResponse(t, client.CreateACLs, `does not start with User:`, &kafka.CreateACLsRequest{ACLs: []kafka.ACLEntry{{ResourceName: name}}})
	checkResponse(t, client.DeleteACLs, `the filter has an unknown`, &kafka.DeleteACLsRequest{Filters: []kafka.DeleteACLsFilter{{ResourceNameFilter: name}}})
	checkResponse(t, client.DescribeUserScramCredentials, `has no SCRAM credential`, &kafka.DescribeUserScramCredentialsRequest{
		Users: []kafka.UserScramCredentialsUser{{Name: "a"}},
	})
	checkResponse(t, client.AlterUserScramCredentials, `has no credential`, &kafka.AlterUserScramCredentialsRequest{
		Deletions: []kafka.UserScramCredentialsDeletion{{Name: "a", Mechanism: kafka.ScramMechanismSha256}},
	})
	checkResponse(t, client.AlterClientQuotas, `"request_percentage" is not supported`, &kafka.AlterClientQuotasRequest{
		Entries: []kafka.AlterClientQuotaEntry{{
			Entities: []kafka.AlterClientQuotaEntity{{EntityType: "user", EntityName: "a"}}, Ops: []kafka.AlterClientQuotaOps{{Key: "request_percentage", Value: 1}},
		}},
	})
	checkResponse(t, client.ElectLeaders, `has its preferred leader`, &kafka.ElectLeadersRequest{Topic: name, Partitions: []int{0}})
	checkResponse(t, client.AlterPartitionReassignments, `node 99 is not a member`, &kafka.AlterPartitionReassignmentsRequest{
		Topic: name, Assignments: []kafka.AlterPartitionReassignmentsRequestAssignment{{BrokerIDs: []int{99}}},
	})
}

func checkKafkaGoTransaction(t *testing.T, client *kafka.Client) {
	const name, id = kafkaGoName, "a"
	initialized, err := client.InitProducerID(t.Context(), &kafka.InitProducerIDRequest{TransactionalID: id, TransactionTimeoutMs: 60_000, ProducerID: -1, ProducerEpoch: -1})
	require.NoError(t, err)
	require.NoError(t, initialized.Error)
	producerID := initialized.Producer.ProducerID
	checkResponse(t, client.AddOffsetsToTxn, `Error:<nil>`, &kafka.AddOffsetsToTxnRequest{TransactionalID: id, ProducerID: producerID, GroupID: name})
	checkResponse(t, client.AddPartitionsToTxn, `Error:<nil>`, &kafka.AddPartitionsToTxnRequest{
		TransactionalID: id, ProducerID: producerID, Topics: map[string][]kafka.AddPartitionToTxn{name: {{}}},
	})
	checkResponse(t, client.TxnOffsetCommit, `Error:<nil>`, &kafka.TxnOffsetCommitRequest{
		TransactionalID: id, ProducerID: producerID, GroupID: name, GenerationID: -1, Topics: map[string][]kafka.TxnOffsetCommit{name: {{}}},
	})
	checkResponse(t, client.EndTxn, `Error:<nil>`, &kafka.EndTxnRequest{TransactionalID: id, ProducerID: producerID})
}
