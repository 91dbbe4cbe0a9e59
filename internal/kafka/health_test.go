package kafka

import (
	"io"
	"maps"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	adminapi "pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

const unreplicatedGroup = ids.MetadataGroup + 1

// cutOffNode knows no leader but that of unreplicatedGroup.
type cutOffNode struct{ *fakeNode }

// IsNodeAlive is false from deadNode on.
func (n cutOffNode) IsNodeAlive(id ids.Node) bool {
	return n.deadNode.Load() == 0 || id < ids.Node(n.deadNode.Load())
}

func (cutOffNode) GetGroupView(group ids.Group) controller.GroupView {
	if group == unreplicatedGroup {
		return controller.GroupView{Leader: 1}
	}
	return controller.GroupView{Leader: ids.NoNode}
}

func TestCutOffRackIsIsolated(t *testing.T) {
	for name, test := range map[string]struct {
		nodeCount                                      ids.Node
		hasUnreplicatedGroup, hasRestarted, isStarting bool
		expected                                       bool
	}{
		"majority":               {nodeCount: 3},
		"half of the nodes":      {nodeCount: 4, expected: true},
		"unreplicated topic":     {nodeCount: 5, hasUnreplicatedGroup: true},
		"started while cut off":  {nodeCount: 5, hasRestarted: true, expected: true},
		"connecting after start": {nodeCount: 5, hasRestarted: true, isStarting: true},
	} {
		t.Run(name, func(t *testing.T) {
			n := newFakeNode()
			catalog := *n.GetCatalog()
			catalog.Nodes, catalog.Groups = maps.Clone(catalog.Nodes), maps.Clone(catalog.Groups)
			for id := ids.Node(4); id <= test.nodeCount; id++ {
				catalog.Nodes[id] = &controller.Node{ID: id, State: controller.NodeActive}
			}
			if test.hasUnreplicatedGroup {
				catalog.Groups[unreplicatedGroup] = &controller.Group{ID: unreplicatedGroup, Voters: []ids.Node{1}}
			}
			n.catalog.Store(&catalog)
			s, current := &Server{node: cutOffNode{n}}, &topology{catalog: &catalog, brokers: []broker{{id: 1}, {id: 2}}}
			if test.isStarting {
				s.startTime = time.Now().Add(testTimeout)
			}
			if !test.hasRestarted {
				current.failureTime = time.Now()
			}
			s.topology.current.Store(current)
			require.Equal(t, test.expected, s.isIsolated())
		})
	}
}

func TestCutOffRackResetsOnlyClientsOfLeaderlessTopics(t *testing.T) {
	h := startHarness(t, func(n *fakeNode, config *Config) { config.Node = cutOffNode{n} })
	require.Equal(t, unreplicatedGroup, h.getGroup(0))
	h.createTopic("leaderless", 1, nil)
	catalog := *h.node.GetCatalog()
	catalog.Nodes = maps.Clone(catalog.Nodes)
	catalog.Nodes[4] = &controller.Node{ID: 4, State: controller.NodeActive}
	h.node.catalog.Store(&catalog)
	c := h.connect()
	exchange[*kmsg.MetadataResponse](c, newMetadata(12, "leaderless"))

	h.node.changeTopology(func() { h.node.deadNode.Store(3) })
	exchange[*kmsg.MetadataResponse](c, newMetadata(12, testTopic, "leaderless"))
	c.send(newMetadata(12, "leaderless"))
	c.requireClosed()
}

func TestHealthProbeIsAnsweredWhileConnectionsAreRefused(t *testing.T) {
	limited := startHarness(t, trustProxies("127.0.0.1/32"), func(_ *fakeNode, config *Config) { config.Limits.MaxConnections = 1 })
	exchange[*kmsg.MetadataResponse](limited.connect(), newMetadata(12))
	behind := startSecureHarness(t)
	behind.connectAsUser()
	behind.node.isCatalogLoading.Store(true)
	for h, header := range map[*harness]string{limited: localProxyHeader, behind.harness: ""} {
		h.requireConnectionReset()
		// A probe may miss probeTimeout on a busy host.
		require.Eventually(t, func() bool {
			conn, err := net.Dial("tcp", h.address)
			if err != nil {
				return false
			}
			defer conn.Close()
			_, _ = io.WriteString(conn, header+adminapi.HealthProbe) // a failure leaves the answer empty
			answer, _ := io.ReadAll(conn)
			return string(answer) == adminapi.FormatHealthAnswer(1)
		}, testTimeout/2, 10*pollInterval)
	}
}
