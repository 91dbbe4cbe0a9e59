package transactions

import (
	"maps"
	"slices"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

// A producer identifies a partition by its topic's name. If that topic is deleted and then restored during a transaction,
// the successor continues its log, but has only the transaction's later records, so the transaction must not commit. A created
// successor has none of the earlier log, so the transaction commits as after the deletion of any of its topics,
// unless an undeletion has meanwhile replaced that successor by the original, which has only the earlier records.

// abortIfTopicWasReplaced precedes the commit of e's ongoing transaction. It returns ErrMarkersPending, which blocks
// the request, while the catalog lacks one of several groups.
// A catalog that has a successor also has the deletion before it, so it needs no confirmation.
func (p *partition) abortIfTopicWasReplaced(e *entry) error {
	catalog := p.service.Metadata.GetCatalog()
	if len(e.ongoing.groups) > 1 && slices.ContainsFunc(e.ongoing.groups, func(id ids.Group) bool { return id >= catalog.NextGroup }) {
		return ErrMarkersPending
	}
	if e.hasPendingMarkers() || !hasReplacedTopic(catalog, &e.ongoing) {
		return nil
	}
	p.service.Logger.Warn("aborting a transaction that has written to a deleted topic and to a restored or undeleted one of that name", "transactional_id", e.id)
	e.abortForTimeout(p)
	p.saveChange(e)
	return nil
}

// hasReplacedTopic reports whether t has a group of a deleted topic, and one of a restored or undeleted topic that may have taken its name.
func hasReplacedTopic(catalog *controller.Catalog, t *transaction) bool {
	hasPurgedGroup, hasHiddenGroup := false, false
	for _, id := range t.groups {
		hasPurgedGroup, hasHiddenGroup = hasPurgedGroup || catalog.IsDeleted(id), hasHiddenGroup || catalog.IsHiddenGroup(id)
	}
	if !hasPurgedGroup && !hasHiddenGroup {
		return false
	}
	topicByName := map[string]*controller.Topic{}
	// A successor has higher group IDs, so it follows the topic that it has replaced.
	for _, id := range slices.Sorted(slices.Values(t.groups)) {
		if catalog.Groups[id] == nil {
			for _, name := range slices.Sorted(maps.Keys(topicByName)) {
				if topicByName[name].PublicationGroup > id && catalog.GetNameReleaseTime(name) >= t.startTime {
					return true
				}
			}
			continue
		}
		topic := catalog.Topics[catalog.Groups[id].Topic]
		name := topic.GetPublicName()
		// The catalog has forgotten the name of a purged topic, but not when a name became free.
		other := topicByName[name]
		isSuccessor := other != nil && other != topic
		if isSuccessor && !other.IsHidden() || topic.Restore != nil && (isSuccessor || hasPurgedGroup && catalog.GetNameReleaseTime(name) >= t.startTime) {
			return true
		}
		topicByName[name] = topic
	}
	return false
}
