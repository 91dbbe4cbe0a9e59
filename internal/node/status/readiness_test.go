package status

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/componenttest"
	"pacelog/internal/node/routing"
	"pacelog/internal/version"
)

// rebuiltNode runs incarnation 2, and knows one route for every group.
type rebuiltNode struct {
	Directory
	Routes
	Metadata
	catalog *controller.Catalog
	route   *routing.Route
}

func (n *rebuiltNode) GetIncarnation() ids.Incarnation    { return 2 }
func (n *rebuiltNode) GetCatalog() *controller.Catalog    { return n.catalog }
func (n *rebuiltNode) FindRoute(ids.Group) *routing.Route { return n.route }

func TestGroupIsUnverifiedUntilItsLeaderAnnouncesNoLostVoter(t *testing.T) {
	seeds := []controller.Node{{ID: 1, Incarnation: 2}}
	records := controller.PlanBootstrap(seeds, controller.ChooseInitialVoters(seeds), version.NewestCluster)
	catalog, err := controller.NewCatalog().Apply(records)
	require.NoError(t, err)
	node := &rebuiltNode{catalog: catalog}
	var reporter Reporter
	reporter.Init(componenttest.NewFixture(t).Context, Dependencies{Directory: node, Routes: node, Metadata: node})
	checkGroups := func() []ids.Group {
		reporter.checkLostVoters()
		return reporter.lostVoters.unverified
	}
	require.Len(t, checkGroups(), 1, "there is no announcement")
	node.route = &routing.Route{View: controller.GroupView{Leader: 2}, Membership: componenttest.NewMembership(3)}
	require.Len(t, checkGroups(), 1, "incarnation 1 is a voter")
	node.route.Membership.Members[0].IsVoter = false
	require.Empty(t, checkGroups())
}
