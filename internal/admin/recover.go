package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/transport"
)

var (
	// Releases before 0.5.0 describe a damaged copy differently, under another method, so none takes part in a recovery.
	copiesMethod  = method[ids.Group, node.GroupCopies]{"admin.group_copies", transport.Bulk, commandTimeout}
	recoverMethod = method[recoverRequest, api.Empty]{"admin.recover", transport.Control, 10 * commandTimeout}
)

type recoverRequest struct {
	node.RecoveryRequest
	Access *callAccess `json:"access,omitempty"`
}

func (s *Service) getLocalCopies(ctx context.Context, group ids.Group) (*node.GroupCopies, error) {
	return node.Await(ctx, func(done func(*node.GroupCopies)) { s.node.GetGroupCopies(group, done) })
}

func (s *Service) recoverLocalGroup(ctx context.Context, request recoverRequest) (*api.Empty, error) {
	if err := s.checkAccess(request.Access); err != nil {
		return nil, err
	}
	return &api.Empty{}, awaitError(ctx, func(done func(error)) { s.node.RecoverGroup(request.RecoveryRequest, done) })
}

func (s *Service) recoverGroup(request *http.Request, body *api.RecoverRequest) (*api.Recovery, error) {
	_, group, err := s.getPathGroup(request)
	if err != nil && request.PathValue("group") == controller.MetadataGroupName && s.node.GetCluster() != 0 {
		// If every copy of the catalog is quarantined, no node can load one before this recovery.
		group, err = &controller.Group{ID: ids.MetadataGroup}, nil
	}
	if err != nil {
		return nil, err
	}
	if s.node.GetCatalog().GetRestoringBackup(group.ID) != "" {
		return nil, newError(controller.CodeConflict, "group %s is being restored; decommission the lost nodes, and repeat `pacelog backup restore`", group.GetName())
	}
	if !slices.Contains([]api.StaleCopyPolicy{"", api.UseStaleCopies, api.IgnoreStaleCopies}, body.StaleCopies) {
		return nil, newError(controller.CodeInvalid, "stale_copies is %.40q, expected %s or %s", body.StaleCopies, api.UseStaleCopies, api.IgnoreStaleCopies)
	}
	if !slices.Contains([]api.UnprovenPolicy{"", api.KeepUnproven, api.ExportUnproven}, body.Unproven) {
		return nil, newError(controller.CodeInvalid, "unproven is %.40q, expected %s or %s", body.Unproven, api.KeepUnproven, api.ExportUnproven)
	}
	abandoned := slices.Clone(body.AbandonedNodes)
	for id, registered := range s.node.GetCatalog().Nodes {
		if registered.State == controller.NodeDecommissioned {
			abandoned = append(abandoned, id)
		}
	}
	if err := awaitError(request.Context(), s.node.CheckRecoveryBuilds); err != nil {
		return nil, err
	}
	group = includeLastSource(group)
	copies, err := s.collectCopies(request.Context(), group, abandoned)
	if err != nil {
		return nil, err
	}
	recovery, command, err := planWithFenced(group, copies, body, abandoned)
	if err == nil {
		err = checkCredentialPolicy(request.Context(), body.Credentials, recovery, command)
	}
	if err != nil {
		return nil, err
	}
	if s.planCommit(recovery, command, copies); body.Confirmation == "" {
		return recovery, nil
	}
	if body.Confirmation != recovery.Confirmation {
		return nil, newError(controller.CodeConflict, "confirmation %.100q does not match the surviving replicas of group %s; repeat the dry run", body.Confirmation, recovery.Group)
	}
	if len(recovery.Refusals) > 0 {
		return nil, newError(controller.CodeConflict, "%s (In a request, these flags are the members abandoned_nodes, stale_copies, accept_loss, unproven, forget_producers, fenced_source and credentials.)",
			strings.Join(recovery.Refusals, ". ")+".")
	}
	if err := s.runRecovery(request.Context(), recovery.Source.Node, command); err != nil {
		return nil, fmt.Errorf("recover group %s: %w", recovery.Group, err)
	}
	recovery.IsDone = true
	return recovery, s.applyCredentialPolicy(request, body.Credentials, recovery)
}

func describeDisplacedReplicas(directories []string) []string {
	if len(directories) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("%d directories hold records that a recovery has left out of the log (the first: %s); read them with `pacelog group print-displaced`, "+
		"append them with `pacelog group append-displaced`, and then delete the directories", len(directories), directories[0])}
}
