package kafka

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestRepeatedTopicOfCreateTopicsIsRefusedAndOthersAreCreated(t *testing.T) {
	t.Parallel()
	h := startHarness(t)
	var request kmsg.CreateTopicsRequest
	for _, name := range []string{"repeated", "unique", "repeated"} {
		request.Topics = append(request.Topics, kmsg.CreateTopicsRequestTopic{Topic: name, NumPartitions: 1, ReplicationFactor: 1})
	}
	results := exchange[*kmsg.CreateTopicsResponse](h.connect(), &request).Topics
	requireCode(t, kerr.InvalidRequest, results[0].ErrorCode)
	requireCode(t, nil, results[1].ErrorCode)
	requireCode(t, kerr.InvalidRequest, results[2].ErrorCode)
	require.NotContains(t, h.node.GetCatalog().Topics, "repeated")
	require.Contains(t, h.node.GetCatalog().Topics, "unique")
}

func TestRepeatedTopicOfAChangeIsRefusedWithoutAnEffect(t *testing.T) {
	t.Parallel()
	h := startHarness(t)
	before := h.node.GetCatalog().Topics[testTopic]
	var growth kmsg.CreatePartitionsRequest
	var replacement kmsg.AlterConfigsRequest
	var increment kmsg.IncrementalAlterConfigsRequest
	for index, value := range []string{"-1", "1000"} {
		growth.Topics = append(growth.Topics, kmsg.CreatePartitionsRequestTopic{Topic: testTopic, Count: int32(4 + index)})
		replacement.Resources = append(replacement.Resources, kmsg.AlterConfigsRequestResource{
			ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: testTopic,
			Configs: []kmsg.AlterConfigsRequestResourceConfig{{Name: "retention.ms", Value: &value}},
		})
		increment.Resources = append(increment.Resources, kmsg.IncrementalAlterConfigsRequestResource{
			ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: testTopic,
			Configs: []kmsg.IncrementalAlterConfigsRequestResourceConfig{{Name: "retention.ms", Value: &value}},
		})
	}
	c := h.connect()
	growthResults := exchange[*kmsg.CreatePartitionsResponse](c, &growth).Topics
	replacementResults := exchange[*kmsg.AlterConfigsResponse](c, &replacement).Resources
	incrementResults := exchange[*kmsg.IncrementalAlterConfigsResponse](c, &increment).Resources
	deletionResults := exchange[*kmsg.DeleteTopicsResponse](c, &kmsg.DeleteTopicsRequest{TopicNames: []string{testTopic, testTopic}}).Topics
	for index := range 2 {
		requireCode(t, kerr.InvalidRequest, growthResults[index].ErrorCode)
		requireCode(t, kerr.InvalidRequest, replacementResults[index].ErrorCode)
		requireCode(t, kerr.InvalidRequest, incrementResults[index].ErrorCode)
		requireCode(t, kerr.InvalidRequest, deletionResults[index].ErrorCode)
	}
	require.Equal(t, before, h.node.GetCatalog().Topics[testTopic])
}

func TestEmptyJoinIsRefusedForItsGroupID(t *testing.T) {
	t.Parallel()
	response := exchange[*kmsg.JoinGroupResponse](startHarness(t).connect(), &kmsg.JoinGroupRequest{Version: 1})
	requireCode(t, kerr.InvalidGroupID, response.ErrorCode)
}

func TestCommitThatAsksForALongerRetentionIsRefused(t *testing.T) {
	t.Parallel()
	c := startHarness(t).newConsumer()
	c.formGroup()
	commitWithRetention := func(offset int64, retention time.Duration) int16 {
		request := c.newCommit(offset)
		request.Version, request.RetentionTimeMillis = 2, retention.Milliseconds()
		return exchange[*kmsg.OffsetCommitResponse](c.client, request).Topics[0].Partitions[0].ErrorCode
	}
	requireCode(t, nil, commitWithRetention(1, -time.Millisecond))
	requireCode(t, nil, commitWithRetention(2, 7*24*time.Hour))
	requireCode(t, kerr.PolicyViolation, commitWithRetention(3, 30*24*time.Hour))
	c.requireOffset(2)
}
