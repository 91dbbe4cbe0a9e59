package grouploads

import (
	"slices"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

const (
	// An average is used from minSampleCount samples on, and then decays over about maxSampleCount.
	minSampleCount = 10
	maxSampleCount = 60
	// A group whose placement has changed does not move for its load within cooldownRoundCount rounds.
	cooldownRoundCount = 360
)

// sample is a leader's report. appliedBytes is a counter of its process, so only samples of one term are comparable.
type sample struct {
	group                     ids.Group
	term                      uint64 // 0 if no leader answered
	appliedBytes, storedBytes int64
	time                      time.Duration
}

type average struct {
	controller.GroupLoad
	last                   sample
	sampleCount            int
	voters                 []ids.Node
	remainingCooldownCount int
}

func (a *average) addRound(current sample, voters []ids.Node) {
	a.remainingCooldownCount = max(a.remainingCooldownCount-1, 0)
	if !slices.Equal(a.voters, voters) {
		a.voters, a.remainingCooldownCount = voters, cooldownRoundCount
	}
	a.HasMovedRecently = a.remainingCooldownCount > 0
	if current.term == 0 {
		return
	}
	if current.term == a.last.term && current.time > a.last.time {
		a.sampleCount = min(a.sampleCount+1, maxSampleCount)
		rate := float64(current.appliedBytes-a.last.appliedBytes) / (current.time - a.last.time).Seconds()
		a.BytesPerSecond += (rate - a.BytesPerSecond) / float64(a.sampleCount)
		a.StoredBytes += (float64(current.storedBytes) - a.StoredBytes) / float64(a.sampleCount)
	}
	a.last = current
}
