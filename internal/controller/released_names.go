package controller

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/raft"
)

const (
	// releasedNamePrefix starts the key, among the settings, of the time when a topic's deletion was confirmed.
	// Without a name, the key holds the latest time that was evicted, which then applies to every name.
	releasedNamePrefix = "released.topic/"
	// releasedTermPrefix starts the key of the highest term of that topic's groups, and is evicted in the same way.
	releasedTermPrefix = "released.term/"
	// maxReleasedTerm leaves a successor half of the terms that are Kafka leader epochs.
	maxReleasedTerm = math.MaxInt32 / 2
	// These bound the settings record, which every deletion rewrites.
	maxReleasedNameCount  = 64
	maxRecoveredNameCount = 1024
)

// GetNameReleaseTime returns a time, in Unix milliseconds, after which no deleted topic of that name has
// acknowledged an append. It returns 0 if no such topic can have existed.
func (c *Catalog) GetNameReleaseTime(name string) int64 {
	return c.getReleaseValue(releasedNamePrefix, name)
}

// GetReleasedTerm returns a term that no deleted topic of that name has exceeded, or 0. The groups of a successor start
// above it: a Kafka client ignores a lower leader epoch, and detects from a higher one that its position is past the log's end.
func (c *Catalog) GetReleasedTerm(name string) uint64 {
	return max(uint64(c.getReleaseValue(releasedTermPrefix, name)), c.getForgottenTerm(name))
}

// getForgottenTerm returns a term above those of a TransactionsTopic that a recovery of the metadata group may have forgotten
// before the current one was created, or 0. Serials derive from terms, and data groups still ask for the forgotten ones.
func (c *Catalog) getForgottenTerm(name string) uint64 {
	topic, firstID := c.Topics[name], c.getFirstGroupID(0)
	if name != TransactionsTopic || topic == nil || len(topic.Groups) == 0 || topic.Groups[0] < firstID {
		return 0
	}
	return raft.GetFirstTerm(uint64(topic.Groups[0]-firstID) >> generationShift)
}

func (c *Catalog) getReleaseValue(prefix, name string) int64 {
	return max(parseReleaseValue(c.SettingOverrides, prefix+name), parseReleaseValue(c.SettingOverrides, prefix))
}

// IsCreatedAfterRecovery reports whether a recovery of the metadata group preceded the group's creation.
func IsCreatedAfterRecovery(id ids.Group) bool { return id>>generationShift > 0 }

func parseReleaseValue(overrides map[string]string, key string) int64 {
	value, _ := strconv.ParseInt(overrides[key], 10, 64) // 0 if the key is absent
	return value
}

func recordNameRelease(overrides map[string]string, name string, term uint64, now time.Time) {
	raiseReleaseValue(overrides, releasedNamePrefix+name, now.UnixMilli())
	raiseReleaseValue(overrides, releasedTermPrefix+name, int64(min(term, maxReleasedTerm)))
	evictReleaseValues(overrides, releasedNamePrefix, maxReleasedNameCount, math.MaxInt64)
	// A group that starts in a later generation counts as recovered, so such a term reaches unrelated topics last.
	evictReleaseValues(overrides, releasedTermPrefix, maxReleasedNameCount, int64(raft.GetFirstTerm(1)))
	evictReleaseValues(overrides, releasedTermPrefix, maxRecoveredNameCount, math.MaxInt64)
}

func raiseReleaseValue(overrides map[string]string, key string, value int64) {
	overrides[key] = strconv.FormatInt(max(value, parseReleaseValue(overrides, key)), 10)
}

// evictReleaseValues merges the lowest values below valueLimit into the key without a name, until maxNameCount names are left.
func evictReleaseValues(overrides map[string]string, prefix string, maxNameCount int, valueLimit int64) {
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(overrides)), func(key string) bool { return key == prefix || !strings.HasPrefix(key, prefix) })
	slices.SortStableFunc(keys, func(a, b string) int {
		return cmp.Compare(parseReleaseValue(overrides, a), parseReleaseValue(overrides, b))
	})
	for _, key := range keys[:max(0, len(keys)-maxNameCount)] {
		if value := parseReleaseValue(overrides, key); value < valueLimit {
			raiseReleaseValue(overrides, prefix, value)
			delete(overrides, key)
		}
	}
}
