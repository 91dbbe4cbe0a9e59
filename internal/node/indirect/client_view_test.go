package indirect

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/componenttest"
)

type directRoutes struct {
	Routes
	view controller.GroupView
}

func (r directRoutes) GetGroupView(ids.Group) controller.GroupView { return r.view }

func TestClientsGetTheIndirectLeaderOnlyIfItIsNotOlder(t *testing.T) {
	for _, test := range []struct {
		directTerm                   uint64
		directLeader, expectedLeader ids.Node
	}{{4, 2, 3}, {5, ids.NoNode, 3}, {6, 2, 2}, {6, ids.NoNode, ids.NoNode}} {
		var router Router
		routes := directRoutes{view: controller.GroupView{Term: test.directTerm, Leader: test.directLeader}}
		router.Init(componenttest.NewFixture(t).Context, Dependencies{Routes: routes})
		router.published.Store(&indirectTopology{views: map[ids.Group]controller.GroupView{2: {Term: 5, Leader: 3}}})
		require.Equal(t, test.expectedLeader, router.GetClientGroupView(2).Leader, "%+v", test)
	}
}
