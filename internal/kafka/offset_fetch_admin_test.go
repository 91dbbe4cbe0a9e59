package kafka

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// fetchFromFormerCoordinator returns the consumer group's error code. Nil topics request all offsets.
func fetchFromFormerCoordinator(t *testing.T, softwareName string, topics []kmsg.OffsetFetchRequestGroupTopic) int16 {
	h := startHarness(t)
	c := h.newConsumer()
	exchange[*kmsg.ApiVersionsResponse](c.client, &kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: softwareName, ClientSoftwareVersion: "2"})
	h.node.electLeader(2)
	request := &kmsg.OffsetFetchRequest{Version: 9, Groups: []kmsg.OffsetFetchRequestGroup{{Group: testGroup, Topics: topics}}}
	return exchange[*kmsg.OffsetFetchResponse](c.client, request).Groups[0].ErrorCode
}

func TestLibrdkafkaAdminClientSurvivesListingAllOffsetsAtAFormerCoordinator(t *testing.T) {
	requireCode(t, kerr.CoordinatorLoadInProgress, fetchFromFormerCoordinator(t, "librdkafka", nil))
	requireCode(t, kerr.NotCoordinator, fetchFromFormerCoordinator(t, "apache-kafka-java", nil))
}
