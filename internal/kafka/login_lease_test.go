package kafka

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/node"
)

func TestOpenConnectionGetsNoResponseWithoutTheLoginLease(t *testing.T) {
	h := startHarness(t)
	clientByRequest := map[kmsg.Request]*client{}
	for _, request := range []kmsg.Request{
		newMetadata(12, testTopic),
		&kmsg.DescribeConfigsRequest{Resources: []kmsg.DescribeConfigsRequestResource{{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: testTopic}}},
	} {
		clientByRequest[request] = h.connect()
		exchange[kmsg.Response](clientByRequest[request], request)
	}
	h.node.hasLoginLeaseExpired.Store(true)
	for request, c := range clientByRequest {
		c.send(request)
	}
	for _, c := range clientByRequest {
		c.requireClosed()
	}
}

// renewingLeaseNode regains its login lease right after the second status that has shown it as expired.
type renewingLeaseNode struct {
	*fakeNode
	expiredStatusCount *atomic.Int32
}

func (n renewingLeaseNode) GetCatalogStatus() node.CatalogStatus {
	status := n.fakeNode.GetCatalogStatus()
	if status.HasLoginLeaseExpired && n.expiredStatusCount.Add(1) == 2 {
		n.changeTopology(func() { n.hasLoginLeaseExpired.Store(false) })
	}
	return status
}

func TestResponseWaitsForTheReturnOfTheLoginLease(t *testing.T) {
	h := startHarness(t, func(n *fakeNode, config *Config) { config.Node = renewingLeaseNode{n, new(atomic.Int32)} })
	c := h.connect()
	exchange[*kmsg.ApiVersionsResponse](c, &kmsg.ApiVersionsRequest{})
	h.node.hasLoginLeaseExpired.Store(true)
	requireCode(t, nil, exchange[*kmsg.ApiVersionsResponse](c, &kmsg.ApiVersionsRequest{}).ErrorCode)
	require.False(t, h.node.hasLoginLeaseExpired.Load())
}
