package admission

import "time"

const (
	// stepLifetime lets baseLatency confirm a rise before the step that anticipates it ends.
	stepLifetime = (basePeriodCount + 1) * probePeriod
	// maxStepLatency bounds the queue that a wrong step can cause.
	maxStepLatency = 500 * time.Millisecond
)

// latencyStep is a provisional base latency. A queue grows commit by commit, so a sudden rise under a load that the
// node kept up with is probably a longer path. If it was a stall or a slower disk, the next prompt commit or probe
// lowers it again.
type latencyStep struct {
	latency time.Duration // the lowest since the rise, or 0
	expiry  time.Duration
	// A rise counts if the window has not been full for a probePeriod, or until riseDeadline.
	fullTime, riseDeadline time.Duration
}

func (s *latencyStep) hasHadRoom(now time.Duration) bool {
	return s.fullTime == 0 || now-s.fullTime > probePeriod
}

// recordFullWindow takes whether commits had paused before the window filled. A burst fills it without a pause.
func (s *latencyStep) recordFullWindow(now time.Duration, haveCommitsPaused bool) {
	if s.hasHadRoom(now) && haveCommitsPaused {
		s.riseDeadline = now + maxStepLatency
	}
	s.fullTime = now
}

func (s *latencyStep) recordCommit(now, latency time.Duration, isSuddenRise bool) {
	switch {
	case isSuddenRise && (s.hasHadRoom(now) || now < s.riseDeadline):
		s.latency, s.expiry = min(latency, maxStepLatency), now+stepLifetime
	case now >= s.expiry:
		s.latency = 0
	default:
		s.latency = min(s.latency, latency)
	}
}
