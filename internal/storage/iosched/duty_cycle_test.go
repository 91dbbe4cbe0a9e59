package iosched

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/load"
)

const testJobDuration = 10 * time.Millisecond

func (d *dutyCycle) repeatCommits(duration time.Duration, counts load.CommitCounts, isBackfillRunning bool) {
	for range duration / controlInterval {
		d.addCommits(counts)
		d.adjustLevel(controlInterval, isBackfillRunning)
	}
}

// measurePause returns the pause that follows one more job.
func (d *dutyCycle) measurePause(jobDuration time.Duration) time.Duration {
	startTime := max(d.resumeTime, d.completionTime)
	d.recordJob(startTime, startTime+jobDuration)
	return max(d.resumeTime-d.completionTime, 0)
}

func TestBackfillPausesAreBoundedAndEndWithTheLateCommits(t *testing.T) {
	var duty dutyCycle
	duty.repeatCommits(time.Minute, load.CommitCounts{Total: 1000, Late: 5}, true)
	require.Zero(t, duty.measurePause(testJobDuration))

	duty.repeatCommits(time.Minute, load.CommitCounts{Total: 1000, Late: 1000, Missed: 1000}, true)
	require.Equal(t, (maxSlowdown-1)*testJobDuration, duty.measurePause(testJobDuration))
	require.Equal(t, maxBackfillPause, duty.measurePause(time.Minute))

	duty.repeatCommits(4*time.Second, load.CommitCounts{}, true)
	require.Zero(t, duty.measurePause(testJobDuration))
}

func TestBackfillDoesNotPauseForALoadThatMissedTheTargetBeforeIt(t *testing.T) {
	var duty dutyCycle
	overload := load.CommitCounts{Total: 1000, Late: 200, Missed: 100}
	duty.repeatCommits(10*time.Second, overload, false)
	duty.repeatCommits(time.Minute, overload, true)
	require.Zero(t, duty.measurePause(testJobDuration))
}
