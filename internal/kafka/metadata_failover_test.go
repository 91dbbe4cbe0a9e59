package kafka

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/ids"
)

func TestMetadataBrieflyKeepsLostNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNode()
		all := []broker{{id: 1}, {id: 2}, {id: 3}}
		majority, minority := &topology{catalog: n.GetCatalog(), brokers: all[:2]}, &topology{catalog: n.GetCatalog(), brokers: all[:1]}
		majority.recordLostBrokers(&topology{brokers: all})
		minority.recordLostBrokers(majority)
		listBrokers := func(software string, listed *topology) []broker {
			c := &connection{server: &Server{node: n}, software: software}
			c.identifyClient()
			return (&call{connection: c}).listMetadataBrokers(listed)
		}
		require.Equal(t, all[:2], listBrokers("apache-kafka-java 4.4.0", majority))
		require.Equal(t, all, listBrokers("librdkafka 2.16.2", majority))
		n.deadNode.Store(3) // silent
		require.Equal(t, all[:2], listBrokers("librdkafka 2.16.2", majority))
		require.Equal(t, all, listBrokers("apache-kafka-java 4.4.0", minority))
		time.Sleep(lostBrokerPeriod + 1)
		require.Equal(t, all[:1], listBrokers("librdkafka 2.16.2", minority))
	})
}

func TestMinorityIsIsolatedOnceItKnowsNoLeader(t *testing.T) {
	n := newFakeNode()
	s := &Server{node: n}
	s.topology.current.Store(&topology{catalog: n.GetCatalog(), brokers: []broker{{id: 1}}, failureTime: time.Now()})
	require.False(t, s.isIsolated())
	n.leader = ids.NoNode
	require.True(t, s.isIsolated())
}

func TestMetadataOnSaramasProducingConnectionNamesTheSuccessor(t *testing.T) {
	h := startHarness(t)
	c := h.connectLibrary("sarama")
	c.produce(newProduce(9, testTopic, 0, buildBatch(1)))
	h.node.noticeFailure.Store(new(func() { h.node.electLeader(2) }))
	require.EqualValues(t, 2, exchange[*kmsg.MetadataResponse](c, newMetadata(9, testTopic)).Topics[0].Partitions[0].Leader)
}
