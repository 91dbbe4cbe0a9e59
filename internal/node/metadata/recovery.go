package metadata

import (
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/node/group"
	"pacelog/internal/node/rpc"
)

// RecordRecovery completes once the local catalog has the recovery. The command is its own compare-and-set.
func (s *Service) RecordRecovery(command *controller.RecordRecovery, timeout time.Duration, done func(error)) {
	s.executeCommand(rpc.EncodeJSON(controller.Command{RecordRecovery: command}), s.Now()+timeout, done)
}

// ReplaceForgottenGroupCount runs replica.Replica.StartGroupCountCheck for g.
func (s *Service) ReplaceForgottenGroupCount(g *group.Group) {
	if finish := g.StartGroupCountCheck(); finish != nil {
		s.ConfirmCatalogInBackground(func(isConfirmed, _ bool) {
			// A growth after the confirmation completes only once the log has its settings.
			finish(isConfirmed && !s.IsStopped() && !g.IsClosed && !s.lacksVersion(g.GetProposedSettings().Version))
		})
	}
}
