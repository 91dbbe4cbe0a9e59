package scrub

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/stores"
)

func TestScrubSweepTakesLessThanAWeekDuringEndlessBackfill(t *testing.T) {
	const week = 7 * 24 * time.Hour
	var pause scrubPause
	var runningTime time.Duration
	require.True(t, pause.updatePause(0, true))
	for now := time.Duration(0); now < week; now += time.Second {
		if !pause.updatePause(now, true) {
			runningTime += time.Second
		}
	}
	for _, storedBytes := range []int64{1 << 30, 1 << 40, 4 << 40} {
		require.Less(t, time.Duration(storedBytes/stores.StepBytes)*getScrubStepTime(stores.StepBytes, storedBytes), runningTime)
	}
}
