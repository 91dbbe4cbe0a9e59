package metadata

import (
	"fmt"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/node/rpc"
	"pacelog/internal/version"
)

var (
	errNoMetadataLeader = fmt.Errorf("the metadata group has no leader that this node can reach: %w", nodeerr.ErrUnavailable)
	errContended        = fmt.Errorf("other commands kept changing what the command names: %w", nodeerr.ErrUnavailable)
	errAbandoned        = fmt.Errorf("the client has closed its connection: %w", nodeerr.ErrUnavailable)
)

const errCatalogBehind unconfirmedError = "the command has taken effect, but this node's catalog does not show it yet"

// commandRequest is one call of Execute.
type commandRequest struct {
	service  *Service
	command  controller.Command
	deadline time.Duration
	// attemptVersion is that of the latest attempt.
	attemptVersion controller.Version
	// mayHaveRun is set once an attempt has had no outcome. Later attempts keep its version, so at most one runs.
	mayHaveRun bool
	// needsNodeConfirmation is set once an attempt before version.Cluster5 may revoke access.
	needsNodeConfirmation bool
	done                  func(error)
}

func (r *commandRequest) startAttempt() {
	if r.service.GetCatalog().ClusterVersion < version.Cluster5 {
		r.sendWithTicket()
	} else {
		r.sendAttempt(r.buildAttempt())
	}
}

// buildAttempt gives a command without a version that of the local catalog. An attempt that is delayed on its way to the
// metadata leader then cannot undo a later command.
func (r *commandRequest) buildAttempt() *ticketedCommand {
	if r.command.Version != nil {
		r.attemptVersion = *r.command.Version
	} else if !r.mayHaveRun {
		r.attemptVersion = r.service.GetCommandVersion()
	}
	attempt := &ticketedCommand{Command: r.command}
	attempt.Version = new(r.attemptVersion)
	return attempt
}

func (r *commandRequest) sendAttempt(command *ticketedCommand) {
	s := r.service
	var payload []byte
	var refusal *controller.Error
	catalog := s.GetCatalog()
	s.Loop.Go(func() {
		payload, refusal = rpc.EncodeJSON(command), command.Connection.CheckCommand(catalog, *command.Version, &command.Command)
	}, func() {
		switch {
		case r.isAbandoned():
			r.fail(errAbandoned)
		case refusal != nil:
			r.fail(refusal)
		default:
			s.sendCommand(s.selectCommandTarget(), methodRelayChecked, payload, r.handleReply)
		}
	})
}

func (r *commandRequest) handleReply(reply commandReply) {
	s := r.service
	hasCode := func(code controller.ErrorCode) bool { return reply.Refusal != nil && reply.Refusal.Code == code }
	switch {
	case reply.IsUnavailable || hasCode(codeTicketExpired):
		r.retryOrFail(errNoMetadataLeader)
	case hasCode(codeSuperseded), hasCode(controller.CodeVersionMismatch) && r.command.Version == nil && !r.mayHaveRun:
		s.awaitCatalog(reply, r.deadline, func(bool) { r.retryOrFail(errContended) })
	case reply.IsUnknown && reply.Unconfirmed == "":
		// An operator often acts just after a node has died, and it may have led the metadata group. If the attempt has run,
		// the next one is refused, and the outcome stays unknown.
		r.mayHaveRun = true
		r.retryOrFail(errNoMetadataLeader)
	case r.command.DeleteTopic != nil && reply.Unconfirmed == newUnreleasedNameError(r.command.DeleteTopic.Name):
		deadline := min(s.Now()+propagationTimeout, r.deadline-propagationDeadlineMargin)
		s.awaitNameRelease(r.command.DeleteTopic.Name, reply, deadline, r.done)
	case reply.Refusal != nil && r.mayHaveRun:
		r.fail(reply.Refusal)
	default:
		// An unknown outcome that reaches this case is that of a command which has committed.
		if !r.command.ValidateOnly && (reply.Refusal == nil || hasCode(controller.CodeNotFound)) {
			r.command.Connection.RecordCommand(&r.command, r.attemptVersion, reply.Offset)
			if r.command.HandleVersion != nil {
				next := r.attemptVersion
				next.Offset = reply.Offset
				r.command.HandleVersion(next, reply.IsLastStep)
			}
		}
		r.completeCommand(reply)
	}
}

// completeCommand confirms a revocation itself while the metadata leader may be of release 0.4.0, which skips unreachable nodes.
func (r *commandRequest) completeCommand(reply commandReply) {
	s := r.service
	if !r.needsNodeConfirmation || reply.IsUnknown || reply.Refusal != nil && reply.Refusal.Code != controller.CodeNotFound {
		s.completeCommand(reply, r.deadline, r.done)
		return
	}
	deadline := min(s.Now()+propagationTimeout, r.deadline-propagationDeadlineMargin)
	s.awaitNodes(reply, true, r.command.MayRevokeCertificates(), deadline, func(unconfirmed unconfirmedError) {
		reply.IsUnknown, reply.Unconfirmed = unconfirmed != "", unconfirmed
		s.completeCommand(reply, r.deadline, r.done)
	})
}

func (r *commandRequest) isAbandoned() bool {
	return r.command.IsAbandoned != nil && r.command.IsAbandoned()
}

// retryOrFail waits for a random time, so that concurrent commands on one entity do not collide again.
func (r *commandRequest) retryOrFail(err error) {
	if s := r.service; !s.IsStopped() && s.Now()+2*commandRetryDelay < r.deadline && !r.isAbandoned() {
		s.Loop.After(time.Duration(s.Random.Int64N(int64(2*commandRetryDelay))), r.startAttempt)
	} else {
		r.fail(err)
	}
}

// fail takes an error of an attempt that changed nothing.
func (r *commandRequest) fail(err error) {
	if r.mayHaveRun {
		err = nodeerr.ErrOutcomeUnknown
	}
	r.done(err)
}
