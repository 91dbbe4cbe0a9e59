// Package appendhealth summarizes the appends that a node did not acknowledge. It judges by outcomes and not by
// known faults, so a cause that nobody foresaw is reported too.
package appendhealth

import (
	"maps"
	"slices"
	"time"

	"pacelog/internal/ids"
)

const (
	// QuietPeriod without a failure ends an episode. It is longer than the retry backoff of stock clients.
	QuietPeriod = 10 * time.Second
	// An episode is persistent once it has persistentSampleCount failures that are sampleSpacing apart. The
	// failures of one election or one burst are not.
	sampleSpacing         = 900 * time.Millisecond
	persistentSampleCount = 3
)

// Cause classifies failures. Name is a metric label, so the set of causes is fixed.
type Cause struct {
	Name string
	// IsClientError means that the request itself is wrong, or that a healthy group can miss its timeout.
	IsClientError bool
}

// Event is one failed append, or one observation of an append that still waits.
type Event struct {
	Cause Cause
	Group ids.Group // 0 if the append has not reached a group
	Err   error
}

// Failure describes the current episode of one cause.
type Failure struct {
	Cause         string        `json:"cause"`
	Message       string        `json:"message"` // explains the latest event
	IsClientError bool          `json:"is_client_error"`
	IsPersistent  bool          `json:"is_persistent"`
	Duration      time.Duration `json:"duration_ns"` // from the first event to the latest
	Groups        []ids.Group   `json:"groups,omitempty"`
}

// IsOutage reports whether the failure makes the cluster unhealthy.
func (f Failure) IsOutage() bool { return f.IsPersistent && !f.IsClientError }

type episode struct {
	latest                          Event
	startTime, sampleTime, lastTime time.Duration
	sampleCount                     int
	lastTimeByGroup                 map[ids.Group]time.Duration
}

// Tracker holds one episode per cause. Its zero value is ready for use, by one goroutine.
type Tracker struct{ episodes []*episode }

// Record adds an event to the episode of its cause.
func (t *Tracker) Record(now time.Duration, event Event) {
	index := slices.IndexFunc(t.episodes, func(e *episode) bool {
		return e.latest.Cause == event.Cause && now-e.lastTime < QuietPeriod
	})
	if index < 0 {
		index = len(t.episodes)
		t.episodes = append(t.episodes, &episode{startTime: now, lastTimeByGroup: map[ids.Group]time.Duration{}})
	}
	e := t.episodes[index]
	e.latest, e.lastTime = event, now
	if e.sampleCount == 0 || now-e.sampleTime >= sampleSpacing {
		e.sampleTime = now
		e.sampleCount++
	}
	if event.Group != 0 {
		e.lastTimeByGroup[event.Group] = now
	}
}

// Expire drops the episodes and the groups without an event in QuietPeriod. Periodic calls bound the memory.
func (t *Tracker) Expire(now time.Duration) {
	t.episodes = slices.DeleteFunc(t.episodes, func(e *episode) bool { return now-e.lastTime >= QuietPeriod })
	for _, e := range t.episodes {
		maps.DeleteFunc(e.lastTimeByGroup, func(_ ids.Group, lastTime time.Duration) bool {
			return now-lastTime >= QuietPeriod
		})
	}
}

// ListFailures returns the current episodes, oldest first. describe turns the latest event into the message.
func (t *Tracker) ListFailures(now time.Duration, describe func(Event) string) []Failure {
	t.Expire(now)
	var failures []Failure
	for _, e := range t.episodes {
		failures = append(failures, Failure{
			Cause: e.latest.Cause.Name, Message: describe(e.latest), IsClientError: e.latest.Cause.IsClientError,
			IsPersistent: e.sampleCount >= persistentSampleCount, Duration: e.lastTime - e.startTime,
			Groups: slices.Sorted(maps.Keys(e.lastTimeByGroup)),
		})
	}
	return failures
}
