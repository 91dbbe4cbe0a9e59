package appendhealth

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

func TestEpisodeBecomesPersistentAndEnds(t *testing.T) {
	var tracker Tracker
	record := func(now time.Duration, group ids.Group) []Failure {
		tracker.Record(now, Event{Cause{Name: "cause"}, group, errors.New("text")})
		return tracker.ListFailures(now, func(event Event) string { return event.Err.Error() })
	}
	for now := range time.Duration(1500) {
		require.False(t, record(now*time.Millisecond, 2)[0].IsPersistent, "a burst is not persistent")
	}
	expected := Failure{Cause: "cause", Message: "text", IsPersistent: true, Duration: 9 * time.Second, Groups: []ids.Group{2, 3}}
	require.Equal(t, []Failure{expected}, record(9*time.Second, 3))
	require.Equal(t, []ids.Group{3}, record(18*time.Second, 3)[0].Groups)
	require.Equal(t, []Failure{{Cause: "cause", Message: "text"}}, record(18*time.Second+QuietPeriod, 0))
}
