package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/transport"
)

// findGroup resolves "topic:partition", "metadata" or a decimal ID.
func findGroup(catalog *controller.Catalog, name string) (*controller.Group, error) {
	if name == controller.MetadataGroupName {
		return catalog.Groups[ids.MetadataGroup], nil
	}
	if topicName, partitionText, hasPartition := strings.Cut(name, ":"); hasPartition {
		topic, err := findTopic(catalog, topicName)
		if err != nil {
			return nil, err
		}
		partition, err := strconv.Atoi(partitionText)
		if err != nil || partition < 0 || partition >= len(topic.Groups) {
			return nil, newError(controller.CodeNotFound, "topic %q has partitions 0 to %d, and not %.20q", topicName, len(topic.Groups)-1, partitionText)
		}
		return catalog.Groups[topic.Groups[partition]], nil
	}
	if id, err := strconv.ParseUint(name, 10, 64); err == nil && catalog.Groups[ids.Group(id)] != nil {
		return catalog.Groups[ids.Group(id)], nil
	}
	return nil, newError(controller.CodeNotFound, "group %.260q does not exist; expected TOPIC:PARTITION, a group ID or %s", name, controller.MetadataGroupName)
}

// getPathGroup returns the group that the request's path names.
func (s *Service) getPathGroup(request *http.Request) (*controller.Catalog, *controller.Group, error) {
	catalog, err := s.getCatalog()
	if err != nil {
		return nil, nil, err
	}
	group, err := findGroup(catalog, request.PathValue("group"))
	return catalog, group, err
}

func (s *Service) listGroups(request *http.Request, _ *api.Empty) (*api.Groups, error) {
	catalog, err := s.getCatalog()
	if err != nil {
		return nil, err
	}
	groups, selection := catalog.GetGroupIDs(), reportRequest{AllGroups: true, LeadersOnly: true, OmitDetails: true}
	if name := request.URL.Query().Get("topic"); name != "" {
		topic, err := findTopic(catalog, name)
		if err != nil {
			return nil, err
		}
		groups, selection.Groups, selection.AllGroups = topic.Groups, topic.Groups, false
	}
	return &api.Groups{Groups: s.collectState(request.Context(), catalog, selection).describeGroups(groups)}, nil
}

// collectGroupState adds what a group's members report of their replicas, and returns these members.
func (s *Service) collectGroupState(ctx context.Context, catalog *controller.Catalog, group *controller.Group) (*clusterState, []ids.Node) {
	state := s.getLocalState(catalog)
	view := state.getView(group.ID)
	members := sortNodes(group.Voters, view.Voters, view.Learners)
	state.reports = reportMethod.callAll(ctx, s, members, reportRequest{Groups: []ids.Group{group.ID}, OmitsNode: true})
	return state, members
}

func (s *Service) describeGroup(request *http.Request, _ *api.Empty) (*api.GroupDetail, error) {
	catalog, group, err := s.getPathGroup(request)
	if err != nil {
		return nil, err
	}
	return s.describeCatalogGroup(request.Context(), catalog, group), nil
}

// getGroup is getPathGroup for an ID.
func (s *Service) getGroup(id ids.Group) (*controller.Catalog, *controller.Group, error) {
	catalog, err := s.getCatalog()
	if err != nil {
		return nil, nil, err
	}
	group, err := findGroup(catalog, strconv.FormatUint(uint64(id), 10))
	return catalog, group, err
}

// DescribeGroup asks the group's members. The caller checks the right.
func (s *Service) DescribeGroup(ctx context.Context, id ids.Group) (*api.GroupDetail, error) {
	catalog, group, err := s.getGroup(id)
	if err != nil {
		return nil, toAPIError(err)
	}
	return s.describeCatalogGroup(ctx, catalog, group), nil
}

func (s *Service) describeCatalogGroup(ctx context.Context, catalog *controller.Catalog, group *controller.Group) *api.GroupDetail {
	state, members := s.collectGroupState(ctx, catalog, group)
	detail := &api.GroupDetail{Group: state.describeGroup(group, state.getLeaderReports()[group.ID]), LeaderChanges: []node.LeaderChange{}}
	for _, id := range members {
		replica := api.Replica{Node: id, Report: state.findReplica(id, group.ID)}
		if registered := catalog.Nodes[id]; registered != nil {
			replica.Rack = registered.Rack
		}
		if replica.Report != nil {
			replica.LagOffsets = max(0, detail.LogEnd-replica.Report.Position.LogEnd)
			detail.LeaderChanges = append(detail.LeaderChanges, replica.Report.LeaderChanges...)
		}
		detail.Replicas = append(detail.Replicas, replica)
	}
	slices.SortStableFunc(detail.LeaderChanges, func(a, b node.LeaderChange) int { return cmp.Compare(a.Term, b.Term) })
	detail.LeaderChanges = slices.CompactFunc(detail.LeaderChanges, func(a, b node.LeaderChange) bool { return a.Term == b.Term })
	return detail
}

type transferRequest struct {
	Group  ids.Group   `json:"group"`
	Target ids.Node    `json:"target"`
	Force  bool        `json:"force"`
	Access *callAccess `json:"access,omitempty"`
}

var transferMethod = method[transferRequest, api.Empty]{"admin.transfer-leader", transport.Control, commandTimeout}

func (s *Service) transferLeader(request *http.Request, body *api.TransferRequest) (*api.TransferResponse, error) {
	catalog, group, err := s.getPathGroup(request)
	if err != nil {
		return nil, err
	}
	return s.transferGroup(request.Context(), catalog, group, body)
}

// TransferLeader moves a group's leadership. The caller checks the right.
func (s *Service) TransferLeader(ctx context.Context, id ids.Group, request api.TransferRequest) (*api.TransferResponse, error) {
	catalog, group, err := s.getGroup(id)
	if err != nil {
		return nil, toAPIError(err)
	}
	return s.transferGroup(ctx, catalog, group, &request)
}

func (s *Service) transferGroup(ctx context.Context, catalog *controller.Catalog, group *controller.Group, body *api.TransferRequest) (*api.TransferResponse, error) {
	target := ids.NoNode
	if body.Target != nil {
		target = *body.Target
		current := s.getLocalState(catalog).describeGroup(group, nil)
		if !slices.Contains(current.Voters, target) {
			return nil, newError(controller.CodeInvalid, "node %d is not a voter of group %s; its voters are %s", target, current.Name, formatList(current.Voters))
		}
		if target == current.Leader {
			return &api.TransferResponse{PreviousLeader: target, Leader: target}, nil
		}
	}
	previous, err := transferMethod.callLeader(ctx, s, group.ID, transferRequest{Group: group.ID, Target: target, Force: body.Force, Access: s.describeAccess(ctx, "")})
	if err != nil {
		return nil, fmt.Errorf("transfer group %s: %w", group.GetName(), err)
	}
	response := &api.TransferResponse{PreviousLeader: previous}
	if !s.waitUntil(ctx, leaderTimeout, func() bool {
		response.Leader = s.node.GetGroupView(group.ID).Leader
		return response.Leader != previous && response.Leader != ids.NoNode
	}) {
		return nil, newError(api.CodeOutcomeUnknown, "group %s announced no new leader within %v", group.GetName(), leaderTimeout)
	}
	return response, nil
}

func (s *Service) transferLocalLeader(ctx context.Context, request transferRequest) (*api.Empty, error) {
	if err := s.checkAccess(request.Access); err != nil {
		return nil, err
	}
	return &api.Empty{}, awaitError(ctx, func(done func(error)) { s.node.TransferLeader(request.Group, request.Target, request.Force, done) })
}
