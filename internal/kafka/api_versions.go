package kafka

import (
	"maps"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func (c *call) handleAPIVersions(request *kmsg.ApiVersionsRequest) *kmsg.ApiVersionsResponse {
	const maxSoftwareBytes = 256 // it is kept per connection
	software := request.ClientSoftwareName + " " + request.ClientSoftwareVersion
	c.software = strings.Clone(software[:min(len(software), maxSoftwareBytes)])
	c.identifyClient()
	response := kmsg.NewPtrApiVersionsResponse()
	if (request.ClusterID == nil) != (request.NodeID < 0) {
		response.ErrorCode = kerr.InvalidRequest.Code
		return response
	}
	// The address that the client knows for a node may now belong to another node or cluster (KIP-1242).
	if s := c.server; request.ClusterID != nil &&
		(request.NodeID != int32(s.node.GetID()) || s.node.GetCluster() != 0 && *request.ClusterID != s.getClusterID()) {
		response.ErrorCode = kerr.RebootstrapRequired.Code
		return response
	}
	c.server.addFeatures(response)
	for _, key := range slices.Sorted(maps.Keys(c.server.apis)) {
		response.ApiKeys = append(response.ApiKeys, c.describeAPI(key))
	}
	return response
}

// refuseAPIVersions answers a version that is too new with the range that the client should retry in.
func (c *call) refuseAPIVersions() *kmsg.ApiVersionsResponse {
	return &kmsg.ApiVersionsResponse{
		ErrorCode: kerr.UnsupportedVersion.Code,
		ApiKeys:   []kmsg.ApiVersionsResponseApiKey{c.describeAPI(kmsg.ApiVersions.Int16())},
	}
}

func (c *call) describeAPI(key int16) kmsg.ApiVersionsResponseApiKey {
	description := c.server.apis[key]
	return kmsg.ApiVersionsResponseApiKey{ApiKey: key, MinVersion: description.minVersion, MaxVersion: description.maxVersion}
}
