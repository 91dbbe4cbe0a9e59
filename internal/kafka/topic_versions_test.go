package kafka

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
)

func newRetentionRequest(retentionMillis string) *kmsg.IncrementalAlterConfigsRequest {
	return &kmsg.IncrementalAlterConfigsRequest{Resources: []kmsg.IncrementalAlterConfigsRequestResource{{
		ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: testTopic,
		Configs: []kmsg.IncrementalAlterConfigsRequestResourceConfig{{Name: "retention.ms", Value: &retentionMillis}},
	}}}
}

func (c *client) setRetention(retentionMillis string) int16 {
	return exchange[*kmsg.IncrementalAlterConfigsResponse](c, newRetentionRequest(retentionMillis)).Resources[0].ErrorCode
}

// connectAndAwaitVersions returns a client whose connection the server has accepted.
func (h *harness) connectAndAwaitVersions() *client {
	c := h.connect()
	exchange[kmsg.Response](c, &kmsg.ApiVersionsRequest{})
	return c
}

func TestRequestThatCanDeleteRecordsNeedsAConnectionFromAfterTheLastChange(t *testing.T) {
	for name, request := range map[string]kmsg.Request{
		"shorter retention": newRetentionRequest("1000"),
		"topic deletion":    &kmsg.DeleteTopicsRequest{TopicNames: []string{"other", testTopic}},
		"record deletion": &kmsg.DeleteRecordsRequest{Topics: []kmsg.DeleteRecordsRequestTopic{
			{Topic: testTopic, Partitions: []kmsg.DeleteRecordsRequestTopicPartition{{Offset: -1}}},
		}},
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t)
			h.createTopic("other", 1, nil)
			outdated := h.connectAndAwaitVersions()
			h.execute(controller.Command{AlterTopic: &controller.AlterTopic{Name: testTopic}})
			if request.Key() == kmsg.DeleteRecords.Int16() {
				exchange[kmsg.Response](outdated, request)
				h.execute(controller.Command{DeleteTopic: &controller.DeleteTopic{Name: testTopic}})
				h.createTopic(testTopic, 1, nil)
			}
			// A change that deletes nothing runs, but does not show that the requests behind it are recent.
			requireCode(t, nil, outdated.setRetention("-1"))
			expected := h.node.GetCatalog()
			outdated.send(request)
			outdated.requireClosed()
			require.Same(t, expected, h.node.GetCatalog())
			exchange[kmsg.Response](h.connect(), request)
		})
	}
}

func TestOwnAndUnrelatedChangesLeaveAConnectionCurrent(t *testing.T) {
	h := startHarness(t)
	c := h.connectAndAwaitVersions()
	for _, retentionMillis := range []string{"3000", "2000", "2000", "1000"} {
		h.execute(controller.Command{AlterSettings: &controller.AlterSettings{}})
		requireCode(t, nil, c.setRetention(retentionMillis))
	}
	h.createTopic("other", 1, nil)
	requireCode(t, nil, exchange[*kmsg.DeleteTopicsResponse](c, &kmsg.DeleteTopicsRequest{TopicNames: []string{testTopic}}).Topics[0].ErrorCode)
}

func TestRewindThatIsFollowedByACloseIsStored(t *testing.T) {
	h := startHarness(t)
	closing, other := h.newConsumer(), h.newConsumer()
	requireCode(t, nil, closing.commit(90))
	requireCode(t, nil, other.commit(200))
	h.runWithBlockedLoop(func() {
		closing.send(newMetadata(12, testTopic))
		closing.send(closing.newCommit(50))
		closeClientOutput(t, h, closing.client)
	})
	receive[kmsg.Response](closing.client, newMetadata(12, testTopic))
	requireCode(t, nil, closing.finishCommit())
	other.requireOffset(50)
}
