package node

import (
	"fmt"
	"testing"

	"pacelog/internal/expectedtest"
	"pacelog/internal/replica"
)

// After an error in another partition, KafkaJS gives a stored batch's sequence to an overlapping send.
func TestRetryWithANewSequenceIsWrittenOnce(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	c.requireResult(nil, 0, "retried")
	c.requireResult(replica.ErrSequenceReused, 0, "overlapping")
	c.requireResult(nil, 0, "overlapping")
	endOffset := c.findLeader().getGroup().GetState().NextOffset
	c.requireResult(nil, 1, "retried")
	var err error
	if c.findLeader().getGroup().GetState().NextOffset != endOffset {
		err = fmt.Errorf("the retry was written again at offset %d", endOffset)
	}
	expectedtest.RequireFailure(t, err, "written again")
}
