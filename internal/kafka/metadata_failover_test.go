package kafka

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestLibrdkafkaBrieflyKeepsANodeThatHasExited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNode()
		n.deadNode.Store(3) // silent
		first, second := &topology{brokers: []broker{{id: 1}, {id: 3}}}, &topology{brokers: []broker{{id: 1}}}
		first.recordLostBrokers(&topology{brokers: []broker{{id: 1}, {id: 2}, {id: 3}}})
		second.recordLostBrokers(first)
		listBrokers := func(library ClientLibrary) []broker {
			return (&call{connection: &connection{server: &Server{node: n}, library: library}}).listMetadataBrokers(second)
		}
		require.Equal(t, []broker{{id: 1}, {id: 2}}, listBrokers(Librdkafka))
		require.Equal(t, []broker{{id: 1}}, listBrokers(Java))
		time.Sleep(lostBrokerPeriod + 1)
		require.Equal(t, []broker{{id: 1}}, listBrokers(Librdkafka))
	})
}

func TestMetadataOnSaramasProducingConnectionNamesTheSuccessor(t *testing.T) {
	h := startHarness(t)
	c := h.connectLibrary("sarama")
	c.produce(newProduce(9, testTopic, 0, buildBatch(1)))
	h.node.noticeFailure.Store(new(func() { h.node.electLeader(2) }))
	require.EqualValues(t, 2, exchange[*kmsg.MetadataResponse](c, newMetadata(9, testTopic)).Topics[0].Partitions[0].Leader)
}
