package kafka

import (
	"fmt"
	"maps"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
	"pacelog/internal/expectedtest"
)

func TestCutOffRackThatLeadsOneTopicNamesTheOtherNodes(t *testing.T) {
	h := startHarness(t, func(n *fakeNode, config *Config) { config.Node = partitionedNode{cutOffNode{n}} })
	h.createTopic("leaderless", 1, nil)
	catalog := *h.node.GetCatalog()
	catalog.Nodes = maps.Clone(catalog.Nodes)
	catalog.Nodes[4] = &controller.Node{ID: 4, State: controller.NodeActive}
	h.node.changeTopology(func() {
		h.node.deadNode.Store(3)
		h.node.catalog.Store(&catalog)
	})
	var err error
	if brokers := exchange[*kmsg.MetadataResponse](h.connect(), newMetadata(12, testTopic, "leaderless")).Brokers; len(brokers) < len(catalog.Nodes) {
		err = fmt.Errorf("the response lists only %d brokers", len(brokers))
	}
	expectedtest.RequireFailure(t, err, "the response lists only")
}
