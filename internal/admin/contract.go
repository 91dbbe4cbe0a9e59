// Package admin implements the cluster-wide operations behind the HTTP admin API.
package admin

import (
	"net/http"

	"pacelog/internal/node"
)

// OffsetSource is the consumer group coordinator of this node.
type OffsetSource interface {
	// VisitCommittedOffsets visits, from memory, the offsets of the consumer groups that this node
	// coordinates. It is called off the loop; visit does not block.
	VisitCommittedOffsets(visit func(consumerGroup, topic string, partition int32, offset int64))
}

// Service answers admin requests for the whole cluster.
type Service struct{}

// New registers the service's call handlers on n. offsets may be nil.
func New(n *node.Node, offsets OffsetSource) *Service { panic("unimplemented") }

// ServeHTTP serves the paths under api.PathPrefix, and checks the rights of the authenticated caller.
func (s *Service) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	panic("unimplemented")
}

// OpenAPI describes the admin endpoints, as a complete OpenAPI document in YAML.
var OpenAPI []byte
