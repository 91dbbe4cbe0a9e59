package kafka

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
)

func TestDeleteRecordsObeysAPolicyThatIsNewerThanTheCatalog(t *testing.T) {
	h := startHarness(t)
	c := h.connect()
	deleteRecords := func() int16 {
		return exchange[*kmsg.DeleteRecordsResponse](c, &kmsg.DeleteRecordsRequest{
			TimeoutMillis: 30_000,
			Topics:        []kmsg.DeleteRecordsRequestTopic{{Topic: testTopic, Partitions: make([]kmsg.DeleteRecordsRequestTopicPartition, 1)}},
		}).Topics[0].Partitions[0].ErrorCode
	}
	requireCode(t, kerr.OffsetOutOfRange, deleteRecords()) // the answer of fakeNode.DeleteRecords
	h.node.groupConfig.Store(&controller.TopicConfig{Compact: true})
	requireCode(t, kerr.PolicyViolation, deleteRecords())
}
