package kafka

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

func TestUnconfirmedCatalogGivesNoDefiniteAnswer(t *testing.T) {
	h := startHarness(t)
	h.node.onlyConfirmedID.Store(&h.node.GetCatalog().Topics[testTopic].ID)
	c := h.connect()
	requireCode(t, kerr.LeaderNotAvailable, exchange[*kmsg.MetadataResponse](c, newMetadata(12, "missing")).Topics[0].ErrorCode)
	description := &kmsg.DescribeConfigsRequest{Version: 4, Resources: []kmsg.DescribeConfigsRequestResource{
		{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: testTopic},
	}}
	requireCode(t, kerr.RequestTimedOut, exchange[*kmsg.DescribeConfigsResponse](c, description).Resources[0].ErrorCode)
	h.node.electLeader(ids.NoNode)
	requireCode(t, nil, exchange[*kmsg.DescribeConfigsResponse](c, description).Resources[0].ErrorCode)
}

func TestStreamsConsumerGetsNoTopicWithoutPartitions(t *testing.T) {
	h := startHarness(t)
	h.node.onlyConfirmedID.Store(&[16]byte{})
	c := h.connect()
	formatter := kmsg.NewRequestFormatter(kmsg.FormatterClientID("application-StreamThread-1-consumer"))
	_, err := c.Write(formatter.AppendRequest(nil, newMetadata(12, testTopic), 1))
	require.NoError(t, err)
	c.requireClosed()
}

func TestUnconfirmedDeletionIsFoundByTopicID(t *testing.T) {
	h := startHarness(t)
	catalog := h.node.GetCatalog()
	records, refusal := controller.Plan(catalog, controller.View{GetGroup: h.node.GetGroupView}, controller.Command{DeleteTopic: &controller.DeleteTopic{Name: testTopic}})
	require.Nil(t, refusal)
	reserving, err := catalog.Apply(records)
	require.NoError(t, err)
	h.node.catalog.Store(reserving)
	request := &kmsg.DeleteTopicsRequest{Version: 6, Topics: []kmsg.DeleteTopicsRequestTopic{{TopicID: catalog.Topics[testTopic].ID}}}
	require.Equal(t, new(testTopic), exchange[*kmsg.DeleteTopicsResponse](h.connect(), request).Topics[0].Topic)
}

func TestDeletionOfRecordsDoesNotStartForAClosedConnection(t *testing.T) {
	h := startHarness(t)
	c, held, earlier := h.connect(), h.node.holdAppends(), newProduce(11, testTopic, 0, buildBatch(10))
	require.NoError(t, c.SendRequests(earlier, &kmsg.DeleteRecordsRequest{Version: 2}))
	require.NoError(t, c.Conn.(*net.TCPConn).CloseWrite())
	h.node.commit(<-held)
	receive[*kmsg.ProduceResponse](c, earlier)
	c.requireClosed()
}
