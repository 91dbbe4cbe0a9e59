package metadata

import (
	"slices"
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

// decisionKey is what a command was about.
type decisionKey struct {
	entity    string
	scope     decisionScope
	attribute string // for scopeAttribute
}

type decisionScope int

const (
	scopeEntity decisionScope = iota
	scopeAttribute
	scopeAnyAttribute // accompanies each key of scopeAttribute
)

type decision struct {
	ticketTime time.Duration
	// changeVersion is the first version of the catalog that may hold the last change.
	changeVersion replica.Version
}

// commandOrder holds the newest ticket that the leader has decided for each key, also if that command changed
// nothing. Of earlier terms it knows only the log, so their commands leave a record. Only the running plan uses it.
type commandOrder struct {
	term      uint64
	termStart replica.Version // of the catalog before the first command of term
	recent    controller.RecentCommands
	decisions map[decisionKey]decision
	evicted   decision // applies to every key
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
	entities, attributes := command.ListEntities(), command.ListAttributes()
	if len(records) > 0 && condition != nil && o.isSuperseded(catalog, condition, entities, attributes) {
		return nil, &controller.Error{Code: codeSuperseded}
	}
	if !command.ValidateOnly {
		decided := decision{ticketTime: ticketTime}
		if len(records) > 0 {
			decided.changeVersion = replica.Version{Generation: view.Generation, Number: view.Offset + 1}
		}
		scope := scopeEntity
		if len(attributes) > 0 {
			scope = scopeAnyAttribute
		}
		o.recordDecision(listDecisionKeys(entities, attributes, scope), decided)
	}
	return records, refusal
}

func (o *commandOrder) isSuperseded(catalog *controller.Catalog, condition *controller.Precondition, entities, attributes []string) bool {
	conflict := o.findLastDecision(listDecisionKeys(entities, attributes, scopeEntity))
	// Any attribute supersedes an attempt without an Age, which its node repeats only if the client still waits.
	if len(attributes) == 0 || condition.Age == 0 {
		conflict = mergeDecisions(conflict, o.findLastDecision(listDecisionKeys(entities, nil, scopeAnyAttribute)))
	}
	if conflict.ticketTime != 0 && conflict.ticketTime >= condition.TicketTime-condition.Age {
		return true
	}
	if condition.StateDigest == "" {
		return false
	}
	origin := replica.Version{Generation: condition.CatalogGeneration, Number: condition.CatalogOffset}
	// The digest covers whole entities, so it also differs after changes of other attributes.
	conflict = mergeDecisions(conflict, o.decisions[decisionKey{entity: controller.RestoreEntity}])
	checksDigest := len(attributes) == 0 || origin.IsBefore(conflict.changeVersion)
	return o.mayEarlierTermName(entities, origin) || checksDigest && condition.StateDigest != catalog.DigestEntities(entities)
}

// listDecisionKeys returns, for each entity, its key of scope and the keys of attributes.
func listDecisionKeys(entities, attributes []string, scope decisionScope) (keys []decisionKey) {
	for _, entity := range entities {
		keys = append(keys, decisionKey{entity: entity, scope: scope})
		for _, attribute := range attributes {
			keys = append(keys, decisionKey{entity, scopeAttribute, attribute})
		}
	}
	return keys
}

func (o *commandOrder) findLastDecision(keys []decisionKey) (last decision) {
	for _, key := range keys {
		last = mergeDecisions(last, mergeDecisions(o.decisions[key], o.evicted))
	}
	return last
}

// mergeDecisions returns the maximum of each field.
func mergeDecisions(a, b decision) decision {
	if a.changeVersion.IsBefore(b.changeVersion) {
		a.changeVersion = b.changeVersion
	}
	return decision{max(a.ticketTime, b.ticketTime), a.changeVersion}
}

// mayEarlierTermName reports whether a command of an earlier term that origin lacks may have named any of entities.
func (o *commandOrder) mayEarlierTermName(entities []string, origin replica.Version) bool {
	return mayNameEntities(&o.recent, entities, origin, o.termStart)
}

// mayNameEntities reports whether a command that the catalog at end has, and that at start lacks, may have named any of entities.
func mayNameEntities(recent *controller.RecentCommands, entities []string, start, end replica.Version) bool {
	return start.IsBefore(end) && (start.Generation != end.Generation || recent.MayName(entities, start.Number, end.Number))
}

func (o *commandOrder) recordDecision(keys []decisionKey, decided decision) {
	if o.decisions == nil {
		o.decisions = map[decisionKey]decision{}
	}
	for len(o.decisions) > 0 && len(o.decisions)+len(keys) > maxOrderedEntityCount {
		o.evictOlderHalf()
	}
	for _, key := range keys {
		o.decisions[key] = mergeDecisions(o.decisions[key], decided)
	}
}

// evictOlderHalf keeps the newer decisions, because an evicted one supersedes every command with an older ticket.
func (o *commandOrder) evictOlderHalf() {
	ticketTimes := make([]time.Duration, 0, len(o.decisions))
	for _, decided := range o.decisions {
		ticketTimes = append(ticketTimes, decided.ticketTime)
	}
	slices.Sort(ticketTimes)
	median := ticketTimes[(len(ticketTimes)-1)/2]
	for key, decided := range o.decisions {
		if decided.ticketTime <= median {
			o.evicted = mergeDecisions(o.evicted, decided)
			delete(o.decisions, key)
		}
	}
}
