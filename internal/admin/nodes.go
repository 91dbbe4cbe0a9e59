package admin

import (
	"context"
	"net/http"
	"slices"
	"strconv"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
)

func parsePathNode(request *http.Request) (ids.Node, error) {
	id, err := strconv.ParseUint(request.PathValue("node"), 10, 16)
	if err != nil {
		return 0, newError(controller.CodeInvalid, "node ID %.20q must be an integer from 0 to %d", request.PathValue("node"), ids.MaxNode)
	}
	return ids.Node(id), nil
}

// selectNodes returns the selected nodes in ascending order. A rack's decommissioned nodes are left out.
func (s *Service) selectNodes(selection api.NodeSelection) (*controller.Catalog, []ids.Node, error) {
	catalog, err := s.getCatalog()
	if err != nil {
		return nil, nil, err
	}
	if len(selection.Nodes) == 0 && selection.Rack == "" {
		return nil, nil, newError(controller.CodeInvalid, "the request names neither nodes nor a rack")
	}
	for _, id := range selection.Nodes {
		if catalog.Nodes[id] == nil {
			return nil, nil, newError(controller.CodeNotFound, "node %d does not exist", id)
		}
	}
	var rackNodes []ids.Node
	if selection.Rack != "" {
		rackNodes = slices.DeleteFunc(catalog.GetNodeIDs(), func(id ids.Node) bool {
			return catalog.Nodes[id].Rack != selection.Rack || catalog.Nodes[id].State == controller.NodeDecommissioned
		})
		if len(rackNodes) == 0 {
			return nil, nil, newError(controller.CodeNotFound, "no node is in rack %.100q", selection.Rack)
		}
	}
	return catalog, sortNodes(selection.Nodes, rackNodes), nil
}

// collectNodes waits longer than the status does. Its result cannot tell a slow node from one that is down, and
// commands choose their nodes by it. The call to a node that stops answering heartbeats ends at once.
func (s *Service) collectNodes(ctx context.Context, catalog *controller.Catalog, nodes []ids.Node) *api.Nodes {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	return &api.Nodes{Nodes: s.collectState(ctx, catalog, reportRequest{}).describeNodes(nodes)}
}

func (s *Service) listNodes(request *http.Request, _ *api.Empty) (*api.Nodes, error) {
	if _, err := s.getCatalog(); err != nil {
		return nil, err
	}
	catalog := s.labelCatalog(request.Context(), true).Catalog
	return s.collectNodes(request.Context(), catalog, catalog.GetNodeIDs()), nil
}

func (s *Service) getNodeReport(request *http.Request, _ *api.Empty) (*node.Report, error) {
	id, err := parsePathNode(request)
	if err != nil {
		return nil, err
	}
	replicas := request.URL.Query().Get("replicas")
	if replicas != "" && replicas != "true" && replicas != "false" {
		return nil, newError(controller.CodeInvalid, "replicas=%.20q must be true or false", replicas)
	}
	selection := reportRequest{AllGroups: replicas == "true"}
	if id == s.node.GetID() { // also before it has joined a cluster
		return s.getLocalReport(request.Context(), selection)
	}
	if _, _, err := s.selectNodes(api.NodeSelection{Nodes: []ids.Node{id}}); err != nil {
		return nil, err
	}
	if !s.node.IsNodeAlive(id) {
		return nil, newError(api.CodeUnavailable, "node %d is down", id)
	}
	return reportMethod.call(request.Context(), s, id, selection)
}

func (s *Service) drainNodes(request *http.Request, body *api.NodeSelection) (*api.Nodes, error) {
	return s.changeNodeState(request.Context(), *body, controller.NodeActive, controller.NodeDrained)
}

func (s *Service) undrainNodes(request *http.Request, body *api.NodeSelection) (*api.Nodes, error) {
	return s.changeNodeState(request.Context(), *body, controller.NodeDrained, controller.NodeActive)
}

func (s *Service) changeNodeState(ctx context.Context, selection api.NodeSelection, from, to controller.NodeState) (*api.Nodes, error) {
	_, nodes, err := s.selectNodes(selection)
	if err != nil {
		return nil, err
	}
	catalog, err := s.execute(ctx, controller.Command{SetNodeState: &controller.SetNodeState{Nodes: nodes, From: from, State: to}})
	if err != nil {
		return nil, err
	}
	return s.collectNodes(ctx, catalog, nodes), nil
}

// getGroupsOn returns the groups of which one of nodes is, or is to become, a member.
func (c *clusterState) getGroupsOn(nodes []ids.Node) []ids.Group {
	leaders := c.getLeaderReports()
	isSelected := func(member node.MemberReport) bool { return slices.Contains(nodes, member.Node) }
	return slices.DeleteFunc(c.catalog.GetGroupIDs(), func(id ids.Group) bool {
		if leader := leaders[id]; leader != nil && slices.ContainsFunc(leader.Members, isSelected) {
			return false
		}
		view := c.getView(id)
		return !slices.ContainsFunc(nodes, func(node ids.Node) bool { return c.catalog.Groups[id].HoldsReplica(view, node) })
	})
}
