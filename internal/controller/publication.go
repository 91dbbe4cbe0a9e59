package controller

import (
	"cmp"
	"maps"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/raft"
)

// A topic that is undeleted or restored takes its name later than its groups were created. Clients must be able to tell
// it from the topics that had the name in between, as they can a created one.

// restoredTermKey holds, among the settings, the highest term in which a restore has finished a group.
const restoredTermKey = "restored.term"

// GetPublicationGroup returns the catalog's next group ID at the time when the topic took its name.
func (t *Topic) GetPublicationGroup() ids.Group { return max(t.Groups[0], t.PublicationGroup) }

// GetFirstPublicationGroup returns the earliest publication group since which no other topic has had the topic's name.
func (t *Topic) GetFirstPublicationGroup() ids.Group {
	return cmp.Or(t.FirstPublicationGroup, t.GetPublicationGroup())
}

// markPredecessors returns the records that set HasSuccessor in the deleted topics of name, whose current topic is being deleted.
func markPredecessors(catalog *Catalog, name string) (records []batch.Record) {
	for _, topic := range catalog.findDeletedTopics(&DeletedTopic{Name: name}) {
		if !topic.Deletion.HasSuccessor {
			marked, deletion := *topic, *topic.Deletion
			deletion.HasSuccessor, marked.Deletion = true, &deletion
			records = append(records, newTopicRecord(&marked))
		}
	}
	return records
}

// markPublication makes topic, the public copy of hidden, the successor of every earlier topic of its name. It returns the
// records that must accompany the topic's own.
func markPublication(catalog *Catalog, view View, hidden, topic *Topic) (records []batch.Record) {
	exceededTerm := hidden.PreviousTerm
	if hidden.Deletion != nil {
		exceededTerm = hidden.Deletion.Term
	}
	skipped := catalog.getSkippedRange(view.Generation)
	deletion := hidden.Deletion
	isRecovered := deletion != nil && (deletion.PrecedesRecovery || deletion.Generation < view.Generation)
	topic.FirstPublicationGroup, topic.MayHaveForgottenSuccessor = 0, isRecovered
	if term := catalog.GetReleasedTerm(topic.Name); term > exceededTerm { // another topic has had the name meanwhile
		topic.PreviousTerm = term
	} else if deletion != nil && !deletion.HasSuccessor && !isRecovered {
		topic.FirstPublicationGroup, topic.MayHaveForgottenSuccessor = hidden.GetFirstPublicationGroup(), hidden.MayHaveForgottenSuccessor
	}
	if topic.PublicationGroup = skipped.End; skipped.Start < skipped.End {
		records = append(records, newSkippedRecord(skipped))
	}
	return append(records, newRecord(kindNextGroup, "", encodeJSON(topic.PublicationGroup+1)))
}

// recordRestoredTerms returns the catalog's setting overrides with the terms of groups, whose restore is finishing. Each
// has started a generation that its snapshot chose, and a recovery of the metadata group must start above it.
func recordRestoredTerms(catalog *Catalog, view View, groups []ids.Group) map[string]string {
	term := raft.GetFirstTerm(1) // of a group that has not announced a leader yet
	for _, id := range groups {
		term = max(term, view.GetGroup(id).Term)
	}
	overrides := map[string]string{}
	maps.Copy(overrides, catalog.SettingOverrides)
	raiseReleaseValue(overrides, restoredTermKey, int64(term))
	return overrides
}

// GetHighestTerm returns the highest term that the catalog knows any group to have reached or reserved.
func (c *Catalog) GetHighestTerm() uint64 {
	term := uint64(parseReleaseValue(c.SettingOverrides, restoredTermKey))
	for _, group := range c.Groups {
		term = max(term, c.GetMinTerm(group))
	}
	return term
}
