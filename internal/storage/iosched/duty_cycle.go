package iosched

import (
	"math"
	"time"

	"pacelog/internal/load"
)

const (
	// allowedLateShare of the commits may be late, because the latency target is a p99.
	allowedLateShare = 0.01
	// levelGain is the change of dutyCycle.level per second and per unit of excess late share.
	levelGain = 30
	// maxSlowdown is the inverse of the lowest duty cycle, so a backfill ends whatever delays the commits.
	maxSlowdown = 8
	// maxBackfillPause keeps the pause after a stalled job below the timeout of a stream.
	maxBackfillPause = 250 * time.Millisecond
	// baselinePeriod is the time constant of dutyCycle.baseMissedShare.
	baselinePeriod = 5 * time.Second
)

// dutyCycle inserts pauses between backfill jobs while the p99 of the node's commits is near the latency target. The
// rates and windows cannot ensure that: one block can exceed the window of a slow disk, and a commit waits for several
// WAL writes on several nodes.
type dutyCycle struct {
	// level is 0 for no pauses and 1 for maxSlowdown. It also follows the commits before a backfill starts.
	level float64
	// baseMissedShare is the share of commits that missed the target while no backfill ran.
	baseMissedShare float64
	commits         load.CommitCounts // of the current control interval
	completionTime  time.Duration     // of the latest job
	resumeTime      time.Duration
}

func (d *dutyCycle) addCommits(counts load.CommitCounts) {
	d.commits.Total += counts.Total
	d.commits.Late += counts.Late
	d.commits.Missed += counts.Missed
}

// adjustLevel ends a control interval of length elapsed.
func (d *dutyCycle) adjustLevel(elapsed time.Duration, isBackfillRunning bool) {
	total := float64(max(d.commits.Total, 1))
	seconds := min(elapsed, 2*controlInterval).Seconds()
	d.level = min(max(d.level+levelGain*seconds*(float64(d.commits.Late)/total-allowedLateShare), 0), 1)
	if !isBackfillRunning {
		d.baseMissedShare += (float64(d.commits.Missed)/total - d.baseMissedShare) * seconds / baselinePeriod.Seconds()
	}
	d.commits = load.CommitCounts{}
}

// recordJob charges the time in which jobs overlap once. No pause helps a load that misses the target without backfill.
func (d *dutyCycle) recordJob(startTime, now time.Duration) {
	busyTime := now - max(startTime, d.completionTime)
	d.completionTime = now
	if d.level > 0 && d.baseMissedShare <= 2*allowedLateShare {
		pause := time.Duration(float64(busyTime) * (math.Pow(maxSlowdown, d.level) - 1))
		d.resumeTime = min(max(d.resumeTime, now)+pause, now+maxBackfillPause)
	}
}
