package metadata

import (
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
)

// maxOrderedEntityCount bounds commandOrder. It holds two of the largest commands.
const maxOrderedEntityCount = 2 * controller.MaxUsersPerCommand

// The refusals of a command whose Precondition fails. They never leave this package.
const (
	codeTicketExpired controller.ErrorCode = "ticket_expired"
	codeSuperseded    controller.ErrorCode = "superseded"
)

// commandOrder holds the newest ticket that the leader has decided for each entity, also if that command changed
// nothing. A ticket is valid only in its term, so memory suffices. Only the running plan uses it.
type commandOrder struct {
	ticketTimes map[string]time.Duration
	// evictedTime applies to every entity.
	evictedTime, newestTime time.Duration
}

// planCommand is controller.Plan for a command that reached the leader at arrivalTime.
func (o *commandOrder) planCommand(
	catalog *controller.Catalog, view controller.View, command controller.Command, arrivalTime time.Duration,
) ([]batch.Record, *controller.Error) {
	condition, ticketTime := command.Precondition, arrivalTime
	if condition != nil {
		if ticketTime = condition.TicketTime; condition.Term != view.Term || arrivalTime-ticketTime > commandTimeout {
			return nil, &controller.Error{Code: codeTicketExpired}
		}
	}
	if refusal := catalog.AuthorizeCommand(&command); refusal != nil {
		return nil, refusal
	}
	records, refusal := controller.Plan(catalog, view, command)
	entities := command.ListEntities()
	if len(records) > 0 && condition != nil && o.isSuperseded(catalog, condition, entities) {
		return nil, &controller.Error{Code: codeSuperseded}
	}
	if !command.ValidateOnly {
		o.recordDecision(entities, ticketTime)
	}
	return records, refusal
}

func (o *commandOrder) isSuperseded(catalog *controller.Catalog, condition *controller.Precondition, entities []string) bool {
	for _, entity := range entities {
		if decided := max(o.ticketTimes[entity], o.evictedTime); decided != 0 && decided >= condition.TicketTime-condition.Age {
			return true
		}
	}
	return condition.StateDigest != "" && condition.StateDigest != catalog.DigestEntities(entities)
}

func (o *commandOrder) recordDecision(entities []string, ticketTime time.Duration) {
	if o.ticketTimes == nil || len(o.ticketTimes)+len(entities) > maxOrderedEntityCount {
		o.ticketTimes, o.evictedTime = map[string]time.Duration{}, o.newestTime
	}
	o.newestTime = max(o.newestTime, ticketTime)
	for _, entity := range entities {
		o.ticketTimes[entity] = max(o.ticketTimes[entity], ticketTime)
	}
}
