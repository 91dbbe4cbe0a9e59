package node

import (
	"testing"

	"pacelog/internal/replica"
)

// After an error in another partition, KafkaJS gives a stored batch's sequence to an overlapping send. Its retry then
// equals a new event with the same content.
func TestEqualBatchWithANewSequenceIsWritten(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	c.requireResult(nil, 0, "retried")
	c.requireResult(replica.ErrSequenceReused, 0, "overlapping")
	c.requireResult(nil, 0, "overlapping")
	c.requireResult(nil, 1, "retried")
	c.requireConvergence("retried", "overlapping", "retried")
}
