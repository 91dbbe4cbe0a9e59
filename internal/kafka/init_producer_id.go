package kafka

import (
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/auth"
)

// handleInitProducerID issues a new ID with epoch 0 unless the request has a transactional ID, as Kafka does.
func (c *call) handleInitProducerID(request *kmsg.InitProducerIDRequest) *kmsg.InitProducerIDResponse {
	response := &kmsg.InitProducerIDResponse{ProducerID: -1, ProducerEpoch: -1}
	if request.TransactionalID != nil {
		producer, err := c.initTransactionalProducer(request)
		if response.ErrorCode = c.getTransactionCode(err, 4); err == nil {
			response.ProducerID, response.ProducerEpoch = producer.ID, producer.Epoch
		}
	} else if !c.principal.IsAllowedAny(auth.Produce) {
		c.auditDenial(refuse(kerr.ClusterAuthorizationFailed, "the user lacks the produce right on any topic"))
		c.resetIfDenialMayBeOutdated()
		response.ErrorCode = kerr.ClusterAuthorizationFailed.Code
	} else {
		response.ProducerID, response.ProducerEpoch = c.server.node.AllocateProducerID(), 0
	}
	return response
}
