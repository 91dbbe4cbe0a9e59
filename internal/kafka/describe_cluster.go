package kafka

import (
	"maps"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
)

const endpointTypeBrokers = 1

func (c *call) handleDescribeCluster(request *kmsg.DescribeClusterRequest) *kmsg.DescribeClusterResponse {
	if c.version >= 1 && request.EndpointType != endpointTypeBrokers {
		code, message := describeAdminError(refuse(kerr.MismatchedEndpointType, "pacelog has only broker endpoints"))
		return &kmsg.DescribeClusterResponse{ErrorCode: code, ErrorMessage: message, EndpointType: endpointTypeBrokers, ControllerID: -1}
	}
	t := c.server.getTopology()
	response := &kmsg.DescribeClusterResponse{
		EndpointType:                endpointTypeBrokers,
		ClusterID:                   c.server.getClusterID(),
		ControllerID:                int32(c.server.getControllerID(t)),
		ClusterAuthorizedOperations: c.getClusterOperations(request.IncludeClusterAuthorizedOperations),
	}
	for _, id := range slices.Sorted(maps.Keys(t.catalog.Nodes)) {
		_, isAlive := t.findBroker(id)
		if n := t.catalog.Nodes[id]; isAlive || request.IncludeFencedBrokers && n.State != controller.NodeDecommissioned {
			b := newBroker(n)
			address := c.getEndpoint(b)
			response.Brokers = append(response.Brokers, kmsg.DescribeClusterResponseBroker{
				NodeID: int32(id), Host: address.host, Port: address.port, Rack: b.rack, IsFenced: !isAlive,
			})
		}
	}
	return response
}
