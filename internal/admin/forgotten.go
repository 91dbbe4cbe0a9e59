package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/raft"
	"pacelog/internal/transport"
)

// unplacedMethod returns a node's replicas of groups that its catalog lacks. A quarantined one has only Group set.
var unplacedMethod = method[api.Empty, []node.CopyReport]{"admin.unplaced", transport.Bulk, commandTimeout}

func (s *Service) getLocalUnplaced(ctx context.Context, _ api.Empty) (*[]node.CopyReport, error) {
	reports, err := node.Await(ctx, s.node.GetUnplacedReplicas)
	return &reports, err
}

// findForgottenGroups asks the live nodes, of which failedNodes have not answered.
func (s *Service) findForgottenGroups(ctx context.Context) (groups map[ids.Group]api.ForgottenGroup, failedNodes []ids.Node, err error) {
	catalog, err := s.getCatalog()
	if err != nil {
		return nil, nil, err
	}
	generation := raft.GetGeneration(s.node.GetGroupView(ids.MetadataGroup).Term)
	if generation == 0 {
		return nil, nil, nil // only a recovery forgets groups
	}
	liveNodes := s.node.GetLiveNodes()
	answers := unplacedMethod.callAll(ctx, s, liveNodes, api.Empty{})
	groups = map[ids.Group]api.ForgottenGroup{}
	for _, id := range liveNodes {
		if _, hasAnswered := answers[id]; !hasAnswered {
			failedNodes = append(failedNodes, id)
		}
		if answers[id] == nil {
			continue
		}
		for _, report := range *answers[id] {
			if !catalog.IsForgotten(report.Group, generation) {
				continue // that node's catalog lags
			}
			group := groups[report.Group]
			group.ID, group.Nodes = report.Group, slices.Compact(append(group.Nodes, id))
			if report.History != nil && report.History.EndOffset >= group.LogEnd {
				group.Voters, group.LogStart, group.LogEnd, group.RawBytes = nil, report.Position.LogStart, report.History.EndOffset, report.RawBytes
				for _, member := range report.Members {
					if member.IsVoter && !slices.Contains(group.Voters, member.Node) {
						group.Voters = append(group.Voters, member.Node)
					}
				}
			}
			groups[report.Group] = group
		}
	}
	return groups, failedNodes, nil
}

// findForgottenIDs returns the forgotten groups for whose live holders isSelected returns true.
func (s *Service) findForgottenIDs(ctx context.Context, isSelected func(holders []ids.Node) bool) ([]ids.Group, error) {
	groups, _, err := s.findForgottenGroups(ctx)
	return slices.DeleteFunc(slices.Sorted(maps.Keys(groups)), func(id ids.Group) bool { return !isSelected(groups[id].Nodes) }), err
}

func describeForgottenIDs(groups []ids.Group) string {
	return fmt.Sprintf("forgotten groups (%d, the first with ID %d); adopt or delete them, see pacelog group forgotten --help", len(groups), groups[0])
}

func (s *Service) listForgottenGroups(request *http.Request, _ *api.Empty) (*api.ForgottenGroups, error) {
	groups, failedNodes, err := s.findForgottenGroups(request.Context())
	if len(groups) == 0 && len(failedNodes) > 0 { // a backup takes an empty list for proof
		return nil, newError(api.CodeUnavailable, "nodes %v are alive, but have not listed their replicas", failedNodes)
	}
	list := &api.ForgottenGroups{Groups: []api.ForgottenGroup{}}
	for _, id := range slices.Sorted(maps.Keys(groups)) {
		list.Groups = append(list.Groups, groups[id])
	}
	return list, err
}

func (s *Service) adoptTopic(request *http.Request, body *api.AdoptTopicRequest) (*api.Topic, error) {
	if err := checkPolicyIsSet(body.Config); err != nil {
		return nil, err
	}
	groups, _, err := s.findForgottenGroups(request.Context())
	if err != nil {
		return nil, err
	}
	command := &controller.AdoptTopic{CreateTopic: controller.CreateTopic{Name: body.Name, ReplicaCount: cmp.Or(body.ReplicaCount, -1), Config: body.Config}}
	for _, id := range body.Groups {
		group, isFound := groups[id]
		if !isFound {
			return nil, newError(controller.CodeNotFound, "no reachable node holds a forgotten group with ID %d", id)
		}
		if len(group.Voters) == 0 {
			group.Voters = group.Nodes
		}
		command.Groups = append(command.Groups, controller.AdoptedGroup{ID: id, Voters: group.Voters})
	}
	catalog, err := s.execute(request.Context(), controller.Command{AdoptTopic: command})
	if err != nil {
		return nil, err
	}
	topic, err := findTopic(catalog, body.Name)
	if err != nil {
		return nil, err
	}
	return new(s.summarizeTopic(topic)), nil
}

func (s *Service) deleteForgottenGroups(request *http.Request, body *api.DeleteForgottenRequest) (*api.Empty, error) {
	return s.runCommand(request, controller.Command{DeleteForgotten: &controller.DeleteForgotten{Groups: body.Groups}})
}
