package metadata

import (
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/replica"
)

// maxOrderedEntityCount bounds commandOrder. It holds two of the largest commands.
const maxOrderedEntityCount = 2 * controller.MaxUsersPerCommand

// The refusals of a command whose Precondition fails. They never leave this package.
const (
	codeTicketExpired controller.ErrorCode = "ticket_expired"
	codeSuperseded    controller.ErrorCode = "superseded"
)

// commandOrder holds the newest ticket that the leader has decided for each entity, also if that command changed
// nothing. Of earlier terms it knows only the log, so their commands leave a record. Only the running plan uses it.
type commandOrder struct {
	term        uint64
	termStart   replica.Version // of the catalog before the first command of term
	recent      controller.RecentCommands
	ticketTimes map[string]time.Duration
	// evictedTime applies to every entity.
	evictedTime, newestTime time.Duration
}

// planCommand is controller.Plan for a command that reached the leader at arrivalTime.
func (o *commandOrder) planCommand(
	catalog *controller.Catalog, view controller.View, command controller.Command, arrivalTime time.Duration,
) ([]batch.Record, *controller.Error) {
	if o.term != view.Term {
		o.term, o.termStart = view.Term, replica.Version{Generation: view.Generation, Number: view.Offset}
	}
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
	origin := replica.Version{Generation: condition.CatalogGeneration, Number: condition.CatalogOffset}
	return condition.StateDigest != "" && (o.mayEarlierTermName(entities, origin) || condition.StateDigest != catalog.DigestEntities(entities))
}

// mayEarlierTermName reports whether a command of an earlier term that origin lacks may have named any of entities.
func (o *commandOrder) mayEarlierTermName(entities []string, origin replica.Version) bool {
	return mayNameEntities(&o.recent, entities, origin, o.termStart)
}

// mayNameEntities reports whether a command that the catalog at end has, and that at start lacks, may have named any of entities.
func mayNameEntities(recent *controller.RecentCommands, entities []string, start, end replica.Version) bool {
	return start.IsBefore(end) && (start.Generation != end.Generation || recent.MayName(entities, start.Number, end.Number))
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
