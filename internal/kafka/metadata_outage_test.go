package kafka

import (
	"maps"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	adminapi "pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

// outageNode knows no leader of the metadata group or of testTopic.
type outageNode struct {
	*fakeNode
	hasSilentPeer *atomic.Bool
}

func newOutageNode(n *fakeNode) outageNode { return outageNode{n, new(atomic.Bool)} }

func (n outageNode) IsNodeSilent(id ids.Node) bool { return id == 3 && n.hasSilentPeer.Load() }

// ConfirmTopicNames lacks a majority while a peer is silent.
func (n outageNode) ConfirmTopicNames(_ ids.Group, done func(bool)) { done(!n.hasSilentPeer.Load()) }

func (n outageNode) GetGroupView(id ids.Group) controller.GroupView {
	if group := n.GetCatalog().Groups[id]; id == ids.MetadataGroup || group == nil || group.Topic == testTopic {
		return controller.GroupView{Leader: ids.NoNode}
	}
	return n.fakeNode.GetGroupView(id)
}

func startOutageHarness(t *testing.T, options ...func(*fakeNode, *Config)) (h *harness, hasSilentPeer *atomic.Bool) {
	hasSilentPeer = new(atomic.Bool)
	setNode := func(n *fakeNode, config *Config) { config.Node = outageNode{n, hasSilentPeer} }
	h = startHarness(t, slices.Insert(options, 0, setNode)...)
	h.createTopic("healthy", 1, nil)
	h.node.onlyConfirmedID.Store(&h.node.GetCatalog().Topics["healthy"].ID)
	return h, hasSilentPeer
}

func TestOfflineTopicKeepsItsOffsetsWhileTheMissingNodesAreStopped(t *testing.T) {
	h, hasSilentPeer := startOutageHarness(t)
	c := h.newConsumer()
	requireCode(t, nil, c.commit(5))
	c.requireOffset(5)
	hasSilentPeer.Store(true)
	requireCode(t, kerr.CoordinatorLoadInProgress, c.commit(6))
}

func TestStreamsListsAllTopicsDespiteAnOfflineOne(t *testing.T) {
	h, _ := startOutageHarness(t)
	c, request := h.connect(), newMetadata(12)
	_, err := c.Write(kmsg.NewRequestFormatter(kmsg.FormatterClientID("app-StreamThread-1-consumer")).AppendRequest(nil, request, 0))
	require.NoError(t, err)
	topics := receive[*kmsg.MetadataResponse](c, request).Topics
	requireCode(t, kerr.LeaderNotAvailable, topics[0].ErrorCode)
	require.Len(t, topics[1].Partitions, 1)
}

func TestProducingConnectionLearnsThatATopicIsUnknown(t *testing.T) {
	c := startHarness(t).connect()
	c.produce(newProduce(11, testTopic, 0, buildBatch(10)))
	for _, names := range [][]string{{"missing"}, {"missing", testTopic}} {
		requireCode(t, kerr.UnknownTopicOrPartition, exchange[*kmsg.MetadataResponse](c, newMetadata(12, names...)).Topics[0].ErrorCode)
	}
}

type partitionedNode struct{ cutOffNode }

func (n partitionedNode) IsNodeSilent(id ids.Node) bool { return !n.IsNodeAlive(id) }

func TestCutOffRackWithAnUnreplicatedTopicFailsTheHealthProbe(t *testing.T) {
	h := startHarness(t, func(n *fakeNode, config *Config) { config.Node = partitionedNode{cutOffNode{n}} })
	catalog := *h.node.GetCatalog()
	catalog.Nodes, catalog.Groups = maps.Clone(catalog.Nodes), maps.Clone(catalog.Groups)
	catalog.Nodes[4] = &controller.Node{ID: 4, State: controller.NodeActive}
	catalog.Groups[unreplicatedGroup] = &controller.Group{ID: unreplicatedGroup, Topic: testTopic, Voters: []ids.Node{1}}
	h.node.catalog.Store(&catalog)
	c := h.connect()
	exchange[*kmsg.MetadataResponse](c, newMetadata(12))

	h.node.changeTopology(func() { h.node.deadNode.Store(3) })
	h.connectWithPreamble(adminapi.HealthProbe).requireNoAnswer()
	exchange[*kmsg.MetadataResponse](c, newMetadata(12, testTopic))
	c.send(newMetadata(12))
	c.requireClosed()
}
