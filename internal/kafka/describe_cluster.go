package kafka

import "github.com/twmb/franz-go/pkg/kmsg"

func (c *call) handleDescribeCluster(request *kmsg.DescribeClusterRequest) *kmsg.DescribeClusterResponse {
	t := c.server.getTopology()
	response := &kmsg.DescribeClusterResponse{
		ClusterID:                   c.server.getClusterID(),
		ControllerID:                int32(c.server.getControllerID(t)),
		ClusterAuthorizedOperations: c.getClusterOperations(request.IncludeClusterAuthorizedOperations),
	}
	for _, b := range t.brokers {
		response.Brokers = append(response.Brokers, kmsg.DescribeClusterResponseBroker{NodeID: int32(b.id), Host: b.host, Port: b.port, Rack: b.rack})
	}
	return response
}
