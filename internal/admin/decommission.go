package admin

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"pacelog/internal/api"
	"pacelog/internal/catchup"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/leadership"
)

func (s *Service) startDecommission(request *http.Request, body *api.Empty) (*api.Decommission, error) {
	id, err := parsePathNode(request)
	if err != nil {
		return nil, err
	}
	// No placement moves a forgotten group's replicas.
	forgotten, err := s.findForgottenIDs(request.Context(), func(holders []ids.Node) bool { return slices.Contains(holders, id) })
	if err != nil {
		return nil, err
	}
	if len(forgotten) > 0 {
		return nil, newError(controller.CodeConflict, "node %d holds %s", id, describeForgottenIDs(forgotten))
	}
	if err := s.setPathNodeState(request, controller.SetNodeState{State: controller.NodeDecommissioning}); err != nil {
		return nil, err
	}
	return s.getDecommission(request, body)
}

func (s *Service) cancelDecommission(request *http.Request, _ *api.Empty) (*api.Empty, error) {
	return &api.Empty{}, s.setPathNodeState(request, controller.SetNodeState{From: controller.NodeDecommissioning, State: controller.NodeActive})
}

func (s *Service) setPathNodeState(request *http.Request, command controller.SetNodeState) error {
	id, err := parsePathNode(request)
	if err != nil {
		return err
	}
	command.Nodes = []ids.Node{id}
	_, err = s.execute(request.Context(), controller.Command{SetNodeState: &command})
	return err
}

func (s *Service) getDecommission(request *http.Request, _ *api.Empty) (*api.Decommission, error) {
	id, err := parsePathNode(request)
	if err != nil {
		return nil, err
	}
	// A refusal ends the caller's wait, so it must not come from a catalog that predates the decommissioning.
	if known := s.node.GetCatalog().Nodes[id]; known == nil || known.State == controller.NodeActive || known.State == controller.NodeDrained {
		if _, err := s.getConfirmedCatalog(request.Context()); err != nil {
			return nil, err
		}
	}
	catalog, nodes, err := s.selectNodes(api.NodeSelection{Nodes: []ids.Node{id}})
	if err != nil {
		return nil, err
	}
	switch state := catalog.Nodes[id].State; state {
	case controller.NodeDecommissioned:
		return &api.Decommission{Node: id, State: state, IsDone: true, StallReasons: []string{}}, nil
	case controller.NodeDecommissioning:
		groups := s.getLocalState(catalog).getGroupsOn(nodes)
		return s.collectState(request.Context(), catalog, reportRequest{Groups: groups, OmitDetails: true}).measureDecommission(id, groups), nil
	default:
		return nil, newError(controller.CodeConflict, "node %d is %s, and not being decommissioned", id, state)
	}
}

// measureDecommission reports on groups, which are those that the node still holds.
func (c *clusterState) measureDecommission(id ids.Node, groups []ids.Group) *api.Decommission {
	result := &api.Decommission{Node: id, State: controller.NodeDecommissioning, RemainingReplicas: len(groups)}
	var leaderless, incomplete, restoring []string
	var receivers []ids.Node
	for _, group := range c.describeGroups(groups) {
		leader, isLeaderless := c.findReplica(group.Leader, group.ID), group.Health == api.GroupLeaderless
		isIncomplete := leader != nil && len(leader.Gaps) > 0 && leader.CatchUp != nil && leader.CatchUp.Decision == catchup.NoOfferDecision
		switch {
		case (isLeaderless || isIncomplete) && c.catalog.GetRestoringBackup(group.ID) != "":
			restoring = append(restoring, group.Name) // which `group recover` refuses
		case isLeaderless:
			leaderless = append(leaderless, group.Name)
		case isIncomplete:
			incomplete = append(incomplete, group.Name)
		}
		if slices.Contains(group.TargetVoters, id) {
			result.RemainingBytes += group.StoredBytes
			continue
		}
		result.MovingReplicas++
		for _, receiver := range group.TargetVoters {
			if slices.Contains(group.Voters, receiver) {
				continue
			}
			receivers = append(receivers, receiver)
			if replica := c.findReplica(receiver, group.ID); replica != nil && replica.CatchUp != nil {
				result.RemainingBytes += replica.CatchUp.RemainingBytes
			} else if replica == nil || !replica.IsInStep {
				result.RemainingBytes += group.StoredBytes
			}
		}
	}
	receivers = sortNodes(receivers)
	for _, receiver := range receivers {
		if report := c.reports[receiver]; report != nil { // the node's rate also covers moves too short to sample
			result.BytesPerSecond += report.CatchUp.BytesPerSecond
		}
	}
	if result.BytesPerSecond >= 1 {
		result.EstimatedSeconds = float64(result.RemainingBytes) / result.BytesPerSecond
	}
	result.StallReasons = c.explainStall(id, leaderless, restoring, receivers)
	if len(incomplete) > 0 {
		result.StallReasons = append(result.StallReasons,
			"no live replica holds a range of the log; start the stopped nodes or run pacelog group recover: "+formatGroups(incomplete))
	}
	return result
}

func (c *clusterState) explainStall(id ids.Node, leaderless, restoring []string, receivers []ids.Node) []string {
	reasons := []string{}
	addGroups := func(condition string, names []string) {
		if len(names) > 0 {
			reasons = append(reasons, condition+": "+formatGroups(names))
		}
	}
	if c.getView(ids.MetadataGroup).Leader == ids.NoNode {
		reasons = append(reasons, "the metadata group has no leader, so no move can start")
	}
	addGroups("cannot move without a leader; restart the voters or run pacelog group recover", leaderless)
	addGroups("cannot move before it is restored; if pacelog backup restore is not running, repeat it", restoring)
	var held, blocked, unknown []string
	if report := c.reports[id]; report != nil {
		for _, replica := range report.Replicas {
			isWaiting := strings.Contains(replica.HeldTransfer, leadership.HoldRecentChange)
			if group := c.catalog.Groups[replica.Group]; group != nil && (isWaiting || replica.HeldTransfer != "" && c.getView(group.ID).IsChanging) {
				held = append(held, group.GetName())
			}
		}
	}
	addGroups("waiting to hand over leadership, which takes up to a minute after a leader change or restart", held)
	for _, group := range controller.GetBlockedGroups(c.catalog, c.getControllerView(), id) {
		if name := c.catalog.Groups[group].GetName(); !slices.Contains(leaderless, name) && !slices.Contains(restoring, name) {
			blocked = append(blocked, name)
		}
	}
	addGroups("no live node in a suitable rack can take the replica", blocked)
	if full := c.getControllerView().FullNodes; len(blocked) > 0 && len(full) > 0 {
		reasons = append(reasons, fmt.Sprintf("nodes with full producer tables (%s) take no replica; raise their --memory-limit", formatList(sortNodes(full))))
	}
	for _, group := range c.catalog.GetGroupIDs() {
		if len(c.getView(group).Voters) == 0 {
			unknown = append(unknown, c.catalog.Groups[group].GetName())
		}
	}
	addGroups("the membership is unknown until a leader announces it", unknown)
	for _, receiver := range receivers {
		report := c.reports[receiver]
		if report == nil {
			reasons = append(reasons, fmt.Sprintf("receiving node %d is down; restart or decommission it", receiver))
			continue
		}
		for _, problem := range report.Problems {
			reasons = append(reasons, fmt.Sprintf("receiving node %d: %s", receiver, problem))
		}
	}
	return reasons
}
