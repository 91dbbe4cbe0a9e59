package admin

import (
	"context"
	"time"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
)

// callAccess accompanies a call that changes something, because it may wait on its link while its caller is revoked.
// Release 0.5.0 omits and ignores it.
type callAccess struct {
	Caller *controller.Caller `json:"caller"`
	// Topic is that on which the caller needs the admin right, or empty for the cluster.
	Topic string `json:"topic,omitempty"`
	// Version is that of a catalog of the sender which has allowed the call.
	Version controller.Version `json:"version"`
}

// describeAccess returns nil for a request without a login. The call checks the permit after it.
func (s *Service) describeAccess(ctx context.Context, topic string) *callAccess {
	if caller := auth.GetPermit(ctx).GetCaller(); caller != nil {
		return &callAccess{Caller: caller, Topic: topic, Version: s.node.GetCommandVersion()}
	}
	return nil
}

// checkAccess follows the receiver's last wait. Only a catalog that is newer than the sender's refuses the call. access may be nil.
func (s *Service) checkAccess(access *callAccess) error {
	if access == nil {
		return nil
	}
	current := s.node.GetCommandVersion()
	if refusal := s.node.GetCatalog().ReauthorizeCaller(access.Caller, controller.Admin, access.Topic, access.Version, current, time.Now()); refusal != nil {
		return refusal
	}
	return nil
}
