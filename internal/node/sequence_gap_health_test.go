package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/appendhealth"
	"pacelog/internal/replica"
)

func TestSequenceGapIsAnOutageOnlyIfItsProducerIsStuck(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	hasOutage := func() bool {
		return slices.ContainsFunc(c.leader.node.appends.ListAppendFailures(), appendhealth.Failure.IsOutage)
	}
	for sequence := range uint32(5) {
		c.requireResult(replica.ErrSequenceGap, sequence+1, "later")
		c.requireResult(nil, sequence, "next")
		c.runFor(time.Second)
	}
	require.False(t, hasOutage())
	for range 5 {
		c.requireResult(replica.ErrSequenceGap, 9, "stuck")
		c.runFor(time.Second)
	}
	require.True(t, hasOutage())
}
