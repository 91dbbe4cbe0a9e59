package kafka

import (
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/auth"
)

// handleInitProducerID always issues a new ID with epoch 0, as Kafka does without a transactional ID.
func (c *call) handleInitProducerID(request *kmsg.InitProducerIDRequest) *kmsg.InitProducerIDResponse {
	response := &kmsg.InitProducerIDResponse{ProducerID: -1, ProducerEpoch: -1}
	if request.TransactionalID != nil {
		response.ErrorCode = getAppendErrorCode(c.getTransactionsError())
	} else if !c.principal.IsAllowedAny(auth.Produce) {
		c.auditDenial(refuse(kerr.ClusterAuthorizationFailed, "the user lacks the produce right on any topic"))
		c.resetIfDenialMayBeOutdated()
		response.ErrorCode = kerr.ClusterAuthorizationFailed.Code
	} else {
		response.ProducerID, response.ProducerEpoch = c.server.node.AllocateProducerID(), 0
	}
	return response
}
