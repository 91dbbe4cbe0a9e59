package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/raft"
)

func TestSecondRecoveryFromSegmentsKeepsAProducerThatLeftItsFile(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isNamed, deletesRecords bool }{
		"Kafka": {}, "named": {isNamed: true}, "named without records": {isNamed: true, deletesRecords: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newScenario(t).connectProducer()
			buildRequest := func(sequence uint32) *AppendRequest {
				if test.isNamed {
					return buildNamedRequest(int64(sequence), "value")
				}
				return c.buildRequest(sequence, "value")
			}
			c.recoverFromSegments()
			c.runFor(time.Minute)
			require.NoError(t, c.sendRequest(c.findLeader(), buildRequest(0)))
			c.setClusterSetting("producer.expiry", "1s")
			c.setClusterSetting("named.producer.expiry", "1s")
			c.waitUntil("the producer is evicted", func() bool { return c.third.getGroup().HasEvictedProducers() })
			c.setClusterSetting("producer.expiry", "24h")
			c.setClusterSetting("named.producer.expiry", "24h")
			c.runFor(10 * time.Second)
			require.NoError(t, c.sendRequest(c.findLeader(), buildRequest(1)))
			if test.deletesRecords {
				c.moveToSegments(c.third)
				c.deleteRecordsBefore(2)
				c.runFor(time.Minute)
			}
			generation := raft.GetGeneration(c.findLeader().getGroup().GetTerm())
			c.recoverFromSegments()
			c.runFor(10 * time.Second)
			require.NoError(t, c.checkRetryWritesNothing(func() *AppendRequest { return buildRequest(1) }))
			require.NoError(t, c.sendRequest(c.findLeader(), buildRequest(2)))
			require.Greater(t, raft.GetGeneration(c.findLeader().getGroup().GetTerm()), generation)
		})
	}
}
