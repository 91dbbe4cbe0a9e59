package leadership

import "time"

const (
	// StallTimeout is how long entries wait without any commit before their leader may be forced to step down.
	StallTimeout = 2 * time.Second
	// Commits are slow once consecutive samples above the latency target add up to slowCommitTime. A pause that has
	// ended is fewer than minSlowSampleCount of them.
	slowCommitTime     = overloadEnterCount * sampleInterval
	minSlowSampleCount = 3
	// slowCommitMemory is how long an idle group keeps its samples.
	slowCommitMemory = 5 * time.Second
)

// CommitProgress measures how long the entries of one leader wait. Each sample follows the newest entry until it commits.
type CommitProgress struct {
	commitIndex  uint64
	observedTime time.Duration
	stallTime    time.Duration

	sampleIndex   uint64 // 0 while nothing waits
	sampleDelay   time.Duration
	previousDelay time.Duration
	sampleEnd     time.Duration // of the previous sample

	slowTime        time.Duration // the sum of the latest finished samples, all of them slow
	slowSampleCount int
}

// Observe takes the leader's indexes at each tick. Delays are rounded down to ticks.
func (p *CommitProgress) Observe(now time.Duration, commitIndex, lastIndex uint64, latencyTarget time.Duration) {
	elapsed := now - p.observedTime
	if p.stallTime += elapsed; p.sampleIndex == 0 || commitIndex > p.commitIndex {
		p.stallTime = 0
	}
	p.commitIndex, p.observedTime = commitIndex, now
	switch {
	case commitIndex < p.sampleIndex:
		p.sampleDelay += elapsed
		return
	case p.sampleDelay >= latencyTarget:
		p.previousDelay, p.sampleEnd = p.sampleDelay, now
		p.slowTime += p.sampleDelay
		p.slowSampleCount++
	case p.sampleIndex != 0 || now-p.sampleEnd > slowCommitMemory:
		p.previousDelay, p.slowTime, p.slowSampleCount = 0, 0, 0
	}
	p.sampleIndex, p.sampleDelay = 0, 0
	if lastIndex > commitIndex {
		p.sampleIndex = lastIndex
	}
}

// GetDelay returns how long a commit takes at least.
func (p *CommitProgress) GetDelay() time.Duration { return max(p.previousDelay, p.sampleDelay) }

// GetStallTime returns how long entries have waited without any commit.
func (p *CommitProgress) GetStallTime() time.Duration { return p.stallTime }

// WasLastCommitSlow reports that the latest finished sample missed the latency target.
func (p *CommitProgress) WasLastCommitSlow() bool { return p.slowSampleCount > 0 }

// IsBecomingSlow reports that probes should start, so that their results are there when IsSlow holds.
func (p *CommitProgress) IsBecomingSlow() bool { return p.slowTime+p.sampleDelay >= slowCommitTime/2 }

// IsSlow reports that every commit has missed the latency target for over a second.
func (p *CommitProgress) IsSlow() bool {
	return p.sampleDelay >= slowCommitTime ||
		p.slowSampleCount >= minSlowSampleCount && p.slowTime+p.sampleDelay >= slowCommitTime
}
