package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/replica"
)

func TestDroppedProducerWritesOnlyIfTheClusterForgetsProducers(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	c.requireResult(nil, 0, "a")
	c.setClusterSetting("producer.expiry", "1s")
	g := c.leader.getGroup()
	c.waitUntil("the producer is evicted", g.HasEvictedProducers)
	c.runFor(10 * time.Second)
	laterTime := c.leader.node.GetClusterTime().Add(7 * 24 * time.Hour).UnixMilli()
	c.leader.loop.Post(func() {
		g.DropProducers(0, laterTime, replica.Expiry{KafkaBefore: laterTime}) // as if the store were full a week later
		g.MarkDirty()
	})
	c.runFor(10 * time.Second)

	require.EqualError(t, c.sendRequest(c.leader, c.buildRequest(0, "a")), replica.ErrSequenceGap.Error()+", or the group has dropped its state")
	c.requireResult(replica.ErrProducerForgotten, 0, "a")
	c.openAnother().requireResult(replica.ErrProducerForgotten, 0, "a") // a client may reconnect for each attempt
	c.requireConvergence("a")

	c.setClusterSetting("producers.forget", "true")
	c.runFor(time.Second)
	c.requireResult(nil, 0, "a")
	c.requireConvergence("a", "a")
}
