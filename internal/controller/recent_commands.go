package controller

import (
	"slices"
	"strings"

	"pacelog/internal/batch"
)

// maxRecentScopeCount bounds RecentCommands.
const maxRecentScopeCount = 1024

// RecentCommands tells from the end of the metadata log which entities its commands may have named. A copy is not
// affected by later batches, but only one of the two may take any.
type RecentCommands struct {
	// startOffset follows the last record that is missing, evicted, or may be about any entity.
	startOffset, endOffset int64
	scopes                 []recordScope // sorted by offset
}

// recordScope holds a result of getEntityScope, and the offset of a record in it.
type recordScope struct {
	name   string
	offset int64
}

// getEntityScope returns a topic itself, and otherwise the kind: a command on several entities leaves records only
// for those that it changes.
func getEntityScope(entity string) string {
	switch kind, _, _ := strings.Cut(entity, "/"); kind {
	case kindTopic:
		return entity
	case kindUser, kindACL, kindRevoked:
		return kindUser
	case kindNode, kindSettings:
		return kind
	}
	return ""
}

// AddBatch takes the records of the log's next batch.
func (r *RecentCommands) AddBatch(records []batch.Record) {
	for _, record := range records {
		if record.Offset != r.endOffset { // compaction has removed records
			r.startOffset = max(r.startOffset, record.Offset)
		}
		r.endOffset = record.Offset + 1
		key := string(record.Key)
		if scope := getEntityScope(key); scope == "" {
			if len(records) == 1 && strings.HasPrefix(key, kindNextGroup) { // see NewUnchangedRecord
				r.startOffset = r.endOffset
			}
		} else if r.scopes = append(r.scopes, recordScope{scope, record.Offset}); len(r.scopes) > maxRecentScopeCount {
			r.startOffset, r.scopes = max(r.startOffset, r.scopes[0].offset+1), r.scopes[1:]
		}
	}
}

// MayName reports whether a command with a record from startOffset to before endOffset may have named any of entities.
func (r *RecentCommands) MayName(entities []string, startOffset, endOffset int64) bool {
	if startOffset < r.startOffset || endOffset > r.endOffset {
		return true
	}
	isNamed := map[string]bool{"": true}
	for _, scope := range r.scopes {
		if scope.offset >= startOffset && scope.offset < endOffset {
			isNamed[scope.name] = true
		}
	}
	return slices.ContainsFunc(entities, func(entity string) bool { return isNamed[getEntityScope(entity)] })
}
