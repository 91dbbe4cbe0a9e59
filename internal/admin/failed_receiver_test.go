package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/node"
)

func TestStatusCountsNoMoveToAFailedNode(t *testing.T) {
	s := newTestState(t, 3, 9)
	s.runCommand(t, controller.Command{RegisterNode: &controller.Node{ID: 4, Rack: "rack-0", Incarnation: 7}})
	s.isAlive[4], s.reports[4] = true, &node.Report{ID: 4, Incarnation: 7, IsReady: true}
	require.NotZero(t, s.buildStatus().MovingGroupCount)
	s.reports[4].IsReady, s.reports[4].NotReadyReason = false, "the node is stopping, or its disk has failed"
	require.Zero(t, s.buildStatus().MovingGroupCount)
}
