package controller

import (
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
	// maxReleasedNameCount bounds the settings record, which every deletion rewrites.
	maxReleasedNameCount = 64
)

// GetNameReleaseTime returns a time, in Unix milliseconds, after which no deleted topic of that name has
// acknowledged an append. It returns 0 if no such topic can have existed.
func (c *Catalog) GetNameReleaseTime(name string) int64 {
	return c.getReleaseValue(releasedNamePrefix, name)
}

// GetReleasedTerm returns a term that no deleted topic of that name has exceeded, or 0. The groups of a successor start
// above it: a Kafka client ignores a lower leader epoch, and detects from a higher one that its position is past the log's end.
func (c *Catalog) GetReleasedTerm(name string) uint64 {
	return uint64(c.getReleaseValue(releasedTermPrefix, name))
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
	raiseValue := func(key string, value int64) {
		overrides[key] = strconv.FormatInt(max(value, parseReleaseValue(overrides, key)), 10)
	}
	raiseValue(releasedNamePrefix+name, now.UnixMilli())
	raiseValue(releasedTermPrefix+name, int64(min(term, maxReleasedTerm)))
	nameCount, oldest := 0, name
	for _, key := range slices.Sorted(maps.Keys(overrides)) {
		if other, isRelease := strings.CutPrefix(key, releasedNamePrefix); isRelease && other != "" {
			if nameCount++; parseReleaseValue(overrides, key) < parseReleaseValue(overrides, releasedNamePrefix+oldest) {
				oldest = other
			}
		}
	}
	if nameCount > maxReleasedNameCount {
		raiseValue(releasedNamePrefix, parseReleaseValue(overrides, releasedNamePrefix+oldest))
		// A group that starts in a later generation counts as recovered, which must not spread to unrelated topics.
		if evictedTerm := parseReleaseValue(overrides, releasedTermPrefix+oldest); raft.GetGeneration(uint64(evictedTerm)) == 0 {
			raiseValue(releasedTermPrefix, evictedTerm)
		}
		delete(overrides, releasedNamePrefix+oldest)
		delete(overrides, releasedTermPrefix+oldest)
	}
}
