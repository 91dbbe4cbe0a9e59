package admin

import (
	"fmt"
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

func TestDecommissionAdvisesNoRecoveryDuringARestore(t *testing.T) {
	s := newTestState(t, 4, 8)
	s.runCommand(t, controller.Command{SetNodeState: &controller.SetNodeState{Nodes: []ids.Node{1}, State: controller.NodeDecommissioning}})
	groups := s.getGroupsOn([]ids.Node{1})
	leaderless, incomplete := groups[len(groups)-2], groups[len(groups)-1]
	s.catalog.Restore = controller.RestoreState{BackupID: "backup", NextGroup: incomplete + 1}
	leader := s.findReplica(s.views[incomplete].Leader, incomplete)
	leader.Gaps, leader.CatchUp = []segment.Range{{End: 10}}, &catchup.Progress{Source: ids.NoNode, Decision: catchup.NoOfferDecision}
	view := s.views[leaderless]
	s.findReplica(view.Leader, leaderless).Role = "follower"
	view.Leader = ids.NoNode
	s.views[leaderless] = view

	reasons := s.measureDecommission(1, groups).StallReasons
	require.Len(t, reasons, 1)
	require.Contains(t, reasons[0], "if pacelog backup restore is not running, repeat it: 2 groups")
}

func TestStatusAdvisesNoRecoveryDuringARestore(t *testing.T) {
	s := newTestState(t, 4, 8)
	groups := s.getGroupsOn([]ids.Node{1})
	id := groups[len(groups)-1]
	s.reports[1].Problems = []string{"start the stopped nodes, or run `pacelog group recover " + s.catalog.Groups[id].GetName() + "`"}
	s.catalog.Restore = controller.RestoreState{BackupID: "backup", NextGroup: id + 1}
	require.NotContains(t, fmt.Sprint(s.buildStatus().Problems), "group recover")
	s.catalog.Restore.IsFinished = true
	require.Contains(t, fmt.Sprint(s.buildStatus().Problems), "group recover")
}
