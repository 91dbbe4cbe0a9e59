package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/replica"
)

func TestBatchDoesNotOvertakeARefusedOneThatReusesASequence(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	c.requireResult(nil, 0, "abandoned")
	// The node becomes the leader between two batches of one connection.
	require.ErrorIs(t, c.sendRequest(c.second, c.buildRequest(0, "a")), ErrNotLeader)
	_ = c.sendRequest(c.leader, c.buildRequest(1, "b")) // the client ignores the responses that follow a refusal
	c.requireResult(replica.ErrSequenceReused, 0, "a")
	c.requireResult(nil, 0, "a")
	c.requireResult(nil, 1, "b")
	c.requireConvergence("abandoned", "a", "b")
}

func TestRefusedBatchThatWasWrittenElsewhereDelaysNothing(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	require.ErrorIs(t, c.sendRequest(c.second, c.buildRequest(0, "a")), ErrNotLeader)
	c.openAnother().requireResult(nil, 0, "a")
	c.requireResult(nil, 1, "b")
}

func TestDelayedCopyOfALaterAbandonedBatchIsNotWritten(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	for sequence, value := range []string{"x", "y", "z"} {
		c.requireResult(nil, uint32(sequence), value)
	}
	c.requireResult(replica.ErrSequenceReused, 0, "a")
	c.requireResult(nil, 0, "a")
	c.openAnother().requireResult(replica.ErrSequenceGap, 1, "y")
	c.requireResult(nil, 1, "b")

	c.executeCommand(controller.Command{AlterSettings: &controller.AlterSettings{Set: map[string]string{"producer.expiry": "1s"}}})
	c.waitUntil("the producer is evicted", func() bool { return c.leader.getGroup().GetProducerCount() == 0 })
	c.runFor(time.Second)
	c.openAnother().requireResult(replica.ErrSequenceGap, 2, "z")
	// A running client may produce the same records again.
	c.requireResult(replica.ErrSequenceGap, 2, "z")
	c.requireResult(nil, 2, "z")
	c.requireConvergence("x", "y", "z", "a", "b", "z")
}
