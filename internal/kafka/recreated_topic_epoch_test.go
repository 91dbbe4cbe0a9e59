package kafka

import (
	"fmt"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
	"pacelog/internal/expectedtest"
)

// librdkafka keeps a deleted topic's leader epochs, and ignores a leader with a lower one. With -1, it skips records instead.
func TestLibrdkafkaConsumerGetsNoLowerEpochForARecreatedTopic(t *testing.T) {
	h := startHarness(t)
	c := h.connect()
	exchange[*kmsg.ApiVersionsResponse](c, &kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: "librdkafka", ClientSoftwareVersion: "2.16.2"})
	getEpoch := func() int32 {
		return exchange[*kmsg.MetadataResponse](c, newMetadata(12, testTopic)).Topics[0].Partitions[0].LeaderEpoch
	}
	h.node.changeTopology(func() { h.node.term++ })
	cachedEpoch := getEpoch()
	h.execute(controller.Command{DeleteTopic: &controller.DeleteTopic{Name: testTopic}})
	h.node.changeTopology(func() { h.node.term-- })
	h.createTopic(testTopic, 1, nil)
	var err error
	if epoch := getEpoch(); epoch < cachedEpoch {
		err = fmt.Errorf("epoch %d is below the cached epoch %d", epoch, cachedEpoch)
	}
	expectedtest.RequireFailure(t, err, "below the cached epoch")
}
