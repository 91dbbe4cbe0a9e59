package metadata

import (
	"fmt"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/node/rpc"
	"pacelog/internal/replica"
)

const (
	// maxTicketDelay is the age up to which a request counts as concurrent with the commands before its ticket. An older
	// one may have been given up and replaced by its client.
	maxTicketDelay = 500 * time.Millisecond
	// pauseBacklogDuration is how long after a pause the front ends may read requests that arrived during it.
	pauseBacklogDuration = time.Second
)

var (
	errNoMetadataLeader = fmt.Errorf("the metadata group has no leader that this node can reach: %w", nodeerr.ErrUnavailable)
	errSuperseded       = fmt.Errorf("the command was delayed, and a later one may have changed what it names: %w", nodeerr.ErrUnavailable)
	errAbandoned        = fmt.Errorf("the client has closed its connection: %w", nodeerr.ErrUnavailable)
)

const errCatalogBehind unconfirmedError = "the command has taken effect, but this node's catalog does not show it yet"

// emptyCommand requests a ticket. A leader of release 0.3.0 refuses it, with a confirmed offset.
const emptyCommand = "{}"

// requestOrigin is the earliest time at which a request may have reached this node, and the catalog at that time.
type requestOrigin struct {
	time    time.Duration
	catalog *controller.Catalog
	version replica.Version
}

// commandRequest is one call of Execute.
type commandRequest struct {
	service  *Service
	command  controller.Command
	origin   requestOrigin
	deadline time.Duration
	// mayHaveRun is set once an attempt has had no outcome.
	mayHaveRun bool
	done       func(error)
}

// ObservePause takes the lateness of the loop's tick.
func (s *Service) ObservePause(lateness time.Duration) {
	s.extendTickExpiry()
	if lateness > maxTicketDelay {
		if s.Now() >= s.pauseBacklogEnd {
			s.pauseOrigin = requestOrigin{s.Now() - lateness, s.GetCatalog(), s.publishedVersion}
		}
		s.pauseBacklogEnd = s.Now() + pauseBacklogDuration
	} else if s.Now() >= s.pauseBacklogEnd {
		s.pauseOrigin = requestOrigin{}
	}
}

func (s *Service) getRequestOrigin() requestOrigin {
	if s.ObservePause(s.GetTickLateness()); s.Now() < s.pauseBacklogEnd { // a request can precede the first tick
		return s.pauseOrigin
	}
	return requestOrigin{s.Now(), s.GetCatalog(), s.GetCatalogVersion()}
}

func (r *commandRequest) requestTicket() {
	s := r.service
	s.sendCommand(s.selectCommandTarget(), methodRelay, []byte(emptyCommand), func(ticket commandReply) {
		switch {
		case ticket.IsUnavailable || ticket.IsUnknown || s.Now() >= r.deadline:
			r.retryOrFail(errNoMetadataLeader)
		case ticket.TicketTime != 0:
			r.sendWithTicket(ticket)
		default:
			s.awaitCatalog(ticket, r.deadline, func(isReflected bool) {
				if isReflected {
					r.sendToPreviousRelease()
				} else {
					r.fail(errNoMetadataLeader)
				}
			})
		}
	})
}

func (r *commandRequest) sendWithTicket(ticket commandReply) {
	command, age := r.command, r.service.Now()-r.origin.time
	isDelayed := age > maxTicketDelay || r.mayHaveRun
	command.Precondition = &controller.Precondition{Term: ticket.Term, TicketTime: ticket.TicketTime}
	r.sendAttempt(methodRelayChecked, &command, func() error {
		if isDelayed {
			command.Precondition.Age = age
			if len(r.origin.catalog.Nodes) > 0 {
				command.Precondition.StateDigest = r.origin.catalog.DigestEntities(command.ListEntities())
				command.Precondition.CatalogGeneration, command.Precondition.CatalogOffset = r.origin.version.Generation, r.origin.version.Number
			}
		}
		return nil
	})
}

// sendToPreviousRelease makes, on the confirmed catalog, the checks that a leader of release 0.3.0 omits.
func (r *commandRequest) sendToPreviousRelease() {
	command, catalog := r.command, r.service.GetCatalog()
	isDelayed := r.service.Now()-r.origin.time > maxTicketDelay && len(r.origin.catalog.Nodes) > 0
	recent, catalogVersion := r.service.reader.partial.recent, r.service.GetCatalogVersion()
	// The digest misses a reverted change. Node commands rely on it alone, because restarts in an upgrade write node records too.
	checksRecords := command.GetTopicName() != "" || command.AlterSettings != nil || command.MayChangeAccess()
	r.sendAttempt(methodRelay, &command, func() error {
		if refusal := catalog.AuthorizeCommand(&command); refusal != nil {
			return refusal
		}
		if entities := command.ListEntities(); isDelayed && (catalog.DigestEntities(entities) != r.origin.catalog.DigestEntities(entities) ||
			checksRecords && mayNameEntities(&recent, entities, r.origin.version, catalogVersion)) {
			return errSuperseded
		}
		switch topic := catalog.Topics[command.GetTopicName()]; {
		case topic == nil && (command.AlterTopic != nil || command.DeleteTopic != nil && catalog.FindDeletion(command.DeleteTopic.Name) == nil):
			return controller.NewUnknownTopicError(command.GetTopicName())
		case topic == nil:
		case command.DeleteTopic != nil && command.DeleteTopic.ID == [16]byte{}:
			command.DeleteTopic = &controller.DeleteTopic{Name: topic.Name, ID: topic.ID}
		case command.AlterTopic != nil:
			resolved := *command.AlterTopic
			config, refusal := resolved.ResolveListChanges(topic)
			if refusal != nil {
				return refusal
			}
			resolved.SetConfig, resolved.ListChanges, command.AlterTopic = config, nil, &resolved
		}
		return nil
	})
}

// sendAttempt runs prepare, which may change command, and the encoding off the loop.
func (r *commandRequest) sendAttempt(method string, command *controller.Command, prepare func() error) {
	s := r.service
	var payload []byte
	var err error
	s.Loop.Go(func() {
		if err = prepare(); err == nil {
			payload = rpc.EncodeJSON(command)
		}
	}, func() {
		switch {
		case err != nil:
			r.fail(err)
		case r.isAbandoned():
			r.fail(errAbandoned)
		default:
			s.sendCommand(s.selectCommandTarget(), method, payload, func(reply commandReply) { r.handleReply(command.Precondition, reply) })
		}
	})
}

func (r *commandRequest) handleReply(condition *controller.Precondition, reply commandReply) {
	hasCode := func(code controller.ErrorCode) bool { return reply.Refusal != nil && reply.Refusal.Code == code }
	switch {
	case reply.IsUnavailable || hasCode(codeTicketExpired):
		r.retryOrFail(errNoMetadataLeader)
	case hasCode(codeSuperseded) && condition.Age == 0 && r.service.Now() < r.deadline:
		r.requestTicket()
	case hasCode(codeSuperseded):
		r.fail(errSuperseded)
	case reply.IsUnknown && reply.Unconfirmed == "" && condition != nil && r.command.IsIdempotent():
		// An operator often acts just after a node has died, and it may have led the metadata group. The next attempt's
		// ticket supersedes this one.
		r.mayHaveRun = true
		r.retryOrFail(errNoMetadataLeader)
	case r.command.DeleteTopic != nil && reply.Unconfirmed == newUnreleasedNameError(r.command.DeleteTopic.Name):
		deadline := min(r.service.Now()+propagationTimeout, r.deadline-propagationDeadlineMargin)
		r.service.awaitNameRelease(r.command.DeleteTopic.Name, reply, deadline, r.done)
	case reply.Refusal != nil && r.mayHaveRun:
		r.fail(reply.Refusal)
	default:
		r.service.completeCommand(reply, r.deadline, r.done)
	}
}

func (r *commandRequest) isAbandoned() bool {
	return r.command.IsAbandoned != nil && r.command.IsAbandoned()
}

func (r *commandRequest) retryOrFail(err error) {
	if s := r.service; !s.IsStopped() && s.Now()+commandRetryDelay < r.deadline && !r.isAbandoned() {
		s.Loop.After(commandRetryDelay, r.requestTicket)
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
