package metadata

import (
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/rpc"
)

// Release 0.4.0 ignores a command's version. Its nodes first ask the metadata leader for a ticket, and its leader
// refuses a command if it has decided one with a later ticket on the same entity. This file speaks that protocol until
// the cluster has version.Cluster5.

// ticketRequest is the payload that asks for a ticket.
const ticketRequest = "{}"

// The refusals of a command whose ticket is from another term, or older than a change of its entity.
const (
	codeTicketExpired controller.ErrorCode = "ticket_expired"
	codeSuperseded    controller.ErrorCode = "superseded"
)

// ticket is the precondition of release 0.4.0. A node of that release adds the last two fields to a delayed command.
type ticket struct {
	Term uint64 `json:"term"`
	// Number is opaque to the requesting node. It is never 0.
	Number            int64  `json:"ticket_time"`
	CatalogGeneration uint64 `json:"catalog_generation,omitempty"`
	CatalogOffset     int64  `json:"catalog_offset,omitempty"`
}

// ticketedCommand is a command as it crosses nodes.
type ticketedCommand struct {
	controller.Command
	Ticket *ticket `json:"precondition,omitempty"`
}

// issueTicket derives the number from the end of the log, so that it stands for a version.
func (s *Service) issueTicket(reply func([]byte)) {
	s.Access.ConfirmLeader(ids.MetadataGroup, func(g *group.Group, err error) {
		result := commandReply{IsUnavailable: true}
		if err == nil {
			result = commandReply{Offset: g.GetState().NextOffset, Term: g.GetTerm(), TicketNumber: g.GetState().NextOffset + 1}
		}
		reply(rpc.EncodeJSON(result))
	})
}

// checkVersion is controller.Catalog.CheckVersion, also for a command of release 0.4.0, which has only a ticket.
func (c *ticketedCommand) checkVersion(catalog *controller.Catalog, view controller.View, origin uint64) *controller.Error {
	current := controller.Version{Origin: origin, Generation: view.Generation, Offset: view.Offset}
	if c.Version != nil || c.Ticket == nil {
		return catalog.CheckVersion(current, &c.Command)
	}
	if c.Ticket.Term != view.Term {
		return &controller.Error{Code: codeTicketExpired}
	}
	c.Version = &controller.Version{Origin: origin, Generation: view.Generation, Offset: c.Ticket.Number - 1}
	if c.Ticket.CatalogOffset != 0 {
		c.Version.Generation, c.Version.Offset = c.Ticket.CatalogGeneration, c.Ticket.CatalogOffset
	}
	if catalog.CheckVersion(current, &c.Command) != nil {
		return &controller.Error{Code: codeSuperseded}
	}
	return nil
}

// sendWithTicket checks the command's version on a catalog that is at least as new as the ticket. The ticket covers
// the time from then on.
func (r *commandRequest) sendWithTicket() {
	s := r.service
	s.sendCommand(s.selectCommandTarget(), methodRelay, []byte(ticketRequest), func(issued commandReply) {
		if issued.IsUnavailable || issued.IsUnknown {
			r.retryOrFail(errNoMetadataLeader)
			return
		}
		s.awaitCatalog(issued, r.deadline, func(isReflected bool) {
			if !isReflected || s.Now() >= r.deadline {
				r.fail(errNoMetadataLeader)
				return
			}
			s.publishCommandVersion()
			r.needsNodeConfirmation = r.needsNodeConfirmation || s.Config.HasAuthentication && s.GetCatalog().MayRevokeAccess(&r.command)
			command := r.buildAttempt()
			command.Ticket = &ticket{Term: issued.Term, Number: issued.TicketNumber}
			if refusal := s.GetCatalog().CheckVersion(s.GetCommandVersion(), &command.Command); refusal != nil {
				r.handleReply(commandReply{Refusal: refusal, Offset: issued.Offset, Term: issued.Term})
			} else {
				r.sendAttempt(command)
			}
		})
	})
}
