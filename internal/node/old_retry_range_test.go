package node

import (
	"fmt"
	"strings"
	"testing"

	"pacelog/internal/node/flush"
	"pacelog/internal/replica"
)

func TestOldRetryIsFoundAtAnyDistance(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	other := c.connectProducer()
	c.requireResult(nil, 0, "first")
	for sequence := range uint32(40) {
		other.requireResult(nil, sequence, strings.Repeat("x", 250_000))
	}
	for sequence := range uint32(6) {
		c.requireResult(nil, 1+sequence, fmt.Sprint(sequence))
	}
	c.runFor(2 * flush.MaxUnsyncedAge)
	c.requireResult(replica.ErrDuplicate, 1, "0")
	c.requireResult(replica.ErrDuplicate, 0, "first")
	c.requireResult(replica.ErrSequenceConflict, 0, "other")
}

func TestOldRetryIsComparedWithWhatCompactionHasKept(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	c.requireResult(nil, 0, "intact")
	c.requireResult(nil, 1, "removed")
	c.requireResult(nil, 2, "filtered", "kept")
	c.requireResult(nil, 4, "abandoned")
	c.requireResult(replica.ErrSequenceReused, 4, "replacement")
	c.requireResult(nil, 4, "replacement")
	for sequence := range uint32(40) {
		c.requireResult(nil, 5+sequence, fmt.Sprint(sequence))
	}
	c.requireResult(nil, 45, "removed", "filtered", "replacement")
	c.compactAndPurge()

	c.requireResult(replica.ErrDuplicate, 0, "intact")
	c.requireResult(replica.ErrDuplicate, 5, "0", "1")
	for range 2 { // the second request continues a saved search
		c.requireResult(replica.ErrSequenceTooOld, 0, "other")
		c.requireResult(replica.ErrSequenceTooOld, 1, "removed")
		c.requireResult(replica.ErrSequenceTooOld, 2, "filtered", "kept")
		c.requireResult(replica.ErrSequenceTooOld, 2, "kept")
		c.requireResult(replica.ErrSequenceTooOld, 4, "replacement")
	}
}
