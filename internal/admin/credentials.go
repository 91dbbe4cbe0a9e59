package admin

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"

	"pacelog/internal/api"
	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
)

// A recovered or restored catalog lacks the revocations that only the lost records held. Nothing tells which they were,
// so the operator either accepts that or revokes everything.

// checkCredentialPolicy adds the effect of policy to the plan and the request of a recovery, or the refusal to run without one.
func checkCredentialPolicy(ctx context.Context, policy api.CredentialPolicy, plan *api.Recovery, request *node.RecoveryRequest) error {
	caller := auth.GetPrincipal(ctx).GetCaller()
	if caller != nil && caller.User == "" {
		request.CertificateStart = caller.CertificateStart.Unix()
	}
	switch isRequired := request.Group == ids.MetadataGroup && caller != nil; {
	case policy != "" && policy != api.KeepCredentials && policy != api.ResetCredentials:
		return newError(controller.CodeInvalid, "credentials is %.40q, expected %s or %s", policy, api.KeepCredentials, api.ResetCredentials)
	case policy == api.ResetCredentials && (!isRequired || caller.User != ""):
		return newError(controller.CodeInvalid, "credentials %s applies only to the metadata group, and needs the admin certificate", policy)
	case !isRequired:
	case policy == "":
		plan.Refusals = append(plan.Refusals, "The survivors may lack revocations, so --credentials must be "+api.CredentialPolicyHelp)
	case policy == api.KeepCredentials:
		plan.MayBeLost = append(plan.MayBeLost, "A user, password, ACL or admin certificate whose revocation no survivor has is valid again.")
	default:
		request.ResetCutoff = caller.GetCutoff()
		plan.MayBeLost = append(plan.MayBeLost, "Every user and ACL is deleted, and every older admin certificate is revoked.")
	}
	return nil
}

// applyCredentialPolicy follows a recovery. The metadata leader runs its reset unasked, so the command here waits for it
// and names the nodes that cannot confirm it. Only the repair of a leader's gaps depends on this command.
func (s *Service) applyCredentialPolicy(request *http.Request, policy api.CredentialPolicy, result *api.Recovery) error {
	if policy != api.ResetCredentials {
		return nil
	}
	// The recovery has outdated every earlier version.
	_, err := s.revokeAll(request.WithContext(WithConnectionVersion(request.Context(), nil)), nil)
	if err != nil && s.node.GetCatalog().HasCredentials(auth.GetPrincipal(request.Context()).GetCaller()) {
		return newError(controller.CodeConflict, "the metadata group is recovered, but the reset of its credentials is not confirmed; run pacelog user revoke-all: %v", err)
	} else if err != nil {
		result.Warning = fmt.Sprintf("credentials reset: %v", err)
	}
	return nil
}

// revokeAll continues after an unknown outcome that has made progress, because one unreachable node causes that. Each
// further step has the version at which the previous one ended, so it deletes no user who was created since.
func (s *Service) revokeAll(request *http.Request, _ *api.Empty) (*api.Empty, error) {
	caller := auth.GetPrincipal(request.Context()).GetCaller()
	var expected *controller.Version
	for {
		var next atomic.Pointer[controller.Version]
		var isComplete atomic.Bool
		previousCount := s.node.GetCatalog().CountCredentials()
		_, err := s.execute(request.Context(), controller.Command{
			RevokeAll: &struct{}{}, Version: expected, HandleVersion: func(ended controller.Version, isLastStep bool) {
				isComplete.Store(isLastStep)
				next.Store(&ended)
			},
		})
		if err != nil && expected != nil && next.Load() == nil {
			return nil, newError(api.CodeOutcomeUnknown, "some or all users are revoked, but a further step failed with %s; "+
				"check pacelog user list, and repeat the command", toAPIError(err).Code)
		}
		catalog := s.node.GetCatalog()
		if expected = next.Load(); expected == nil || isComplete.Load() || !catalog.HasCredentials(caller) || err != nil && catalog.CountCredentials() >= previousCount {
			return &api.Empty{}, err
		}
	}
}
