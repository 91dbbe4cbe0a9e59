package controller

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"pacelog/internal/ids"
)

const (
	// releasedNamePrefix starts the key, among the settings, of the time when a topic's deletion was confirmed.
	// Without a name, the key holds the latest time that was evicted, which then applies to every name.
	releasedNamePrefix = "released.topic/"
	// maxReleasedNameCount bounds the settings record, which every deletion rewrites.
	maxReleasedNameCount = 64
)

// GetNameReleaseTime returns a time, in Unix milliseconds, after which no deleted topic of that name has
// acknowledged an append. It returns 0 if no such topic can have existed.
func (c *Catalog) GetNameReleaseTime(name string) int64 {
	return max(parseReleaseTime(c.SettingOverrides, name), parseReleaseTime(c.SettingOverrides, ""))
}

// IsCreatedAfterRecovery reports whether a recovery of the metadata group preceded the group's creation.
func IsCreatedAfterRecovery(id ids.Group) bool { return id>>generationShift > 0 }

func parseReleaseTime(overrides map[string]string, name string) int64 {
	releaseTime, err := strconv.ParseInt(overrides[releasedNamePrefix+name], 10, 64)
	if err != nil {
		return 0 // the key is absent
	}
	return releaseTime
}

func recordNameRelease(overrides map[string]string, name string, now time.Time) {
	raiseTime := func(name string, releaseTime int64) {
		overrides[releasedNamePrefix+name] = strconv.FormatInt(max(releaseTime, parseReleaseTime(overrides, name)), 10)
	}
	raiseTime(name, now.UnixMilli())
	nameCount, oldest := 0, name
	for _, key := range slices.Sorted(maps.Keys(overrides)) {
		if other, isRelease := strings.CutPrefix(key, releasedNamePrefix); isRelease && other != "" {
			if nameCount++; parseReleaseTime(overrides, other) < parseReleaseTime(overrides, oldest) {
				oldest = other
			}
		}
	}
	if nameCount > maxReleasedNameCount {
		raiseTime("", parseReleaseTime(overrides, oldest))
		delete(overrides, releasedNamePrefix+oldest)
	}
}
