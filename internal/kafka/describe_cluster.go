package kafka

import (
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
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
	for _, b := range t.brokers {
		address := c.getEndpoint(b)
		response.Brokers = append(response.Brokers, kmsg.DescribeClusterResponseBroker{NodeID: int32(b.id), Host: address.host, Port: address.port, Rack: b.rack})
	}
	return response
}
