package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/catchup"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/storage/segment"
)

func TestDecommissionNamesALostRange(t *testing.T) {
	s := newTestState(t, 4, 8)
	s.runCommand(t, controller.Command{SetNodeState: &controller.SetNodeState{Nodes: []ids.Node{1}, State: controller.NodeDecommissioning}})
	groups := s.getGroupsOn([]ids.Node{1})
	id := groups[len(groups)-1]
	leader := s.findReplica(s.views[id].Leader, id)
	leader.Gaps, leader.CatchUp = []segment.Range{{End: 10}}, &catchup.Progress{Source: 2}
	require.Empty(t, s.measureDecommission(1, groups).StallReasons)

	leader.CatchUp = &catchup.Progress{Source: ids.NoNode, Decision: catchup.NoOfferDecision}
	reasons := s.measureDecommission(1, groups).StallReasons
	require.Len(t, reasons, 1)
	require.Regexp(t, "^no live replica holds a range.*"+s.catalog.Groups[id].GetName(), reasons[0])
}
