package iosched

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/load"
)

func TestOnlyANeededNodeKeepsAGuessedThrottle(t *testing.T) {
	hasLimit := func(redundancy load.Redundancy, isConfirmed bool) bool {
		node := newTestNode(newThrottledDevice(getConstant(100*mebibyte)), getConstant(mebibyte))
		node.scheduler.throttle.setLimit(node.scheduler.loop.Now(), 50*time.Millisecond, minGuessBytesPerSecond, isConfirmed)
		node.scheduler.ObserveLoad(load.Load{Budget: load.DivideTarget(defaultLatencyTarget), Redundancy: redundancy})
		return node.scheduler.throttle.limit > 0
	}
	require.True(t, hasLimit(load.Needed, false))
	require.True(t, hasLimit(load.Awaited, true))
	require.False(t, hasLimit(load.Awaited, false))
}
