package iosched

import (
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/load"
)

// peerLatenessLifetime covers a few reports.
const peerLatenessLifetime = 350 * time.Millisecond

// Lateness describes the recent commits of one leader.
type Lateness struct {
	CommitsPerSecond float64
	// Excess is 1 if as many were late as is tolerated.
	Excess float64
}

type peerLateness struct {
	Lateness
	peer       ids.Node
	expiryTime time.Duration
}

// sharedLateness combines this node's commits with those of the leaders that it follows.
type sharedLateness struct {
	peers []peerLateness
	// The commits since startTime, and the sum of their excesses.
	commitCount, excessSum float64
	startTime              time.Duration
	commitRate             float64 // as of startTime
}

// TakeLateness describes this node's commits since the previous call.
func (s *Scheduler) TakeLateness() Lateness {
	l, now := &s.shared, s.loop.Now()
	own := Lateness{l.commitCount / max(now-l.startTime, time.Millisecond).Seconds(), l.excessSum / max(l.commitCount, 1)}
	l.commitCount, l.excessSum, l.startTime, l.commitRate = 0, 0, now, own.CommitsPerSecond
	return own
}

// ObservePeerLateness takes the result of TakeLateness on a node whose commits may wait for this disk.
func (s *Scheduler) ObservePeerLateness(peer ids.Node, reported Lateness) {
	if s.load.Redundancy >= load.Redundant {
		return
	}
	reported.Excess = min(reported.Excess, maxDecreaseFactor)
	s.shared.peers = append(slices.DeleteFunc(s.shared.peers, func(other peerLateness) bool { return other.peer == peer }),
		peerLateness{reported, peer, s.loop.Now() + peerLatenessLifetime})
}

// combineExcess returns the mean of ownExcess and that of an average peer, weighted by their commits.
func (l *sharedLateness) combineExcess(now time.Duration, ownExcess float64, commitCount int) (excess float64, hasCommits bool) {
	ownExcess = min(ownExcess, maxDecreaseFactor)
	l.commitCount, l.excessSum = l.commitCount+float64(commitCount), l.excessSum+ownExcess*float64(commitCount)
	l.peers = slices.DeleteFunc(l.peers, func(peer peerLateness) bool { return now > peer.expiryTime })
	if len(l.peers) == 0 {
		return ownExcess, commitCount > 0
	}
	weightSum, excessSum := l.commitRate, l.commitRate*ownExcess
	for _, peer := range l.peers {
		weight := peer.CommitsPerSecond / float64(len(l.peers))
		weightSum, excessSum = weightSum+weight, excessSum+weight*peer.Excess
	}
	return excessSum / max(weightSum, 1), true
}
