package leadership

import (
	"slices"
	"time"
)

const (
	// maxMissShare is the share of appends that may miss the latency target, which is a 99th percentile.
	maxMissShare = 0.01
	// A node serves clearly better than another with under 1/missRatio of its misses.
	missRatio = 4
	// A node in its election backoff is not yet stable with over unstableMissRatio times the misses of half of its peers.
	// A ratio of 1 would keep it there for as long as all hosts are noisy.
	unstableMissRatio = 2
)

// MissesMore reports that a peer misses the latency target too often, and more often than this node.
func MissesMore(peerShare, ownShare float64) bool { return peerShare > max(maxMissShare, ownShare) }

// PeerOutcome is what a node knows of a live peer with which it shares a group.
type PeerOutcome struct {
	Link *LinkMeter
	// Health is the peer's own report, whose MissShare is valid only with HasReport. Release 0.4.0 sends none.
	Health    Health
	HasReport bool
	// MissShare is a result of judgeOutcome: the peer's report, or more if this node has seen more.
	MissShare float64
}

// outcome is the result of judgeOutcome for the node itself.
type outcome struct {
	share         MissShare
	isUnfit       bool
	isUnstable    bool // implied by isUnfit
	hasRecentMiss bool
}

// judgeOutcome is the rule for all intermittent faults. A node is unfit if over maxMissShare of the appends that it led
// would miss the target, and at least half of its peers would serve clearly better. If linksCarryOverload, the
// node's own load explains its round trips and retransmissions, and would move with its groups.
func judgeOutcome(now time.Duration, loop *MissMeter, clientShare float64, peers []PeerOutcome, linksCarryOverload bool) outcome {
	loopShare := loop.GetShare(now)
	linkShare, hasRecentLinkMiss := getOwnLinkShare(now, peers)
	// The peers must learn of every miss, whatever its cause, or they would take an overloaded node for a better one.
	result := outcome{share: MissShare{max(loopShare.Total, linkShare.Total, clientShare), loopShare.Recurring}, hasRecentMiss: loop.HasRecentMiss(now)}
	if !linksCarryOverload {
		result.share.Recurring = max(loopShare.Recurring, linkShare.Recurring, clientShare)
		result.hasRecentMiss = result.hasRecentMiss || hasRecentLinkMiss || clientShare > 0
	}
	betterCount, stablerCount := 0, 0
	for index := range peers {
		peer := &peers[index]
		observed := peer.Link.GetShare(now)
		peer.MissShare = peer.Health.MissShare
		if !peer.HasReport {
			peer.MissShare = max(0, observed.Total-loopShare.Total)
		} else if observed.Recurring > missRatio*max(loopShare.Total, linkShare.Total) {
			peer.MissShare = max(peer.MissShare, observed.Recurring) // a peer with one busy link cannot attribute its misses
		}
		if peer.Health.IsFailed || peer.Health.WasOverloaded {
			continue
		}
		if missRatio*peer.MissShare < result.share.Recurring {
			betterCount++
		}
		if unstableMissRatio*peer.MissShare < result.share.Recurring {
			stablerCount++
		}
	}
	result.isUnfit = result.share.Recurring > maxMissShare && isAtLeastHalf(betterCount, len(peers))
	result.isUnstable = result.share.Recurring > maxMissShare && isAtLeastHalf(stablerCount, len(peers))
	return result
}

func isAtLeastHalf(count, total int) bool { return count > 0 && 2*count >= total }

// getOwnLinkShare returns the misses that most links have in common, which the node itself therefore causes. A single
// link does not show which of its ends is at fault.
func getOwnLinkShare(now time.Duration, peers []PeerOutcome) (share MissShare, hasRecentMiss bool) {
	var totals, recurring []float64
	for _, peer := range peers {
		if peer.Link.IsMeasured(now) {
			observed := peer.Link.GetShare(now)
			totals, recurring = append(totals, observed.Total), append(recurring, observed.Recurring)
			hasRecentMiss = hasRecentMiss || peer.Link.HasRecentMiss(now)
		}
	}
	if len(totals) < 2 {
		return share, false
	}
	slices.Sort(totals)
	slices.Sort(recurring)
	median := (len(totals) - 1) / 2
	return MissShare{totals[median], recurring[median]}, hasRecentMiss
}

// JudgeOutcome updates the node's miss share and each element's MissShare. It is called once per MissInterval. An
// unfit node's election backoff runs from its last miss.
func (m *Monitor) JudgeOutcome(now time.Duration, peers []PeerOutcome) (missShare float64, isUnfit bool) {
	// Followers commit without this node's disk, so its delay counts only while an overload lasts.
	misses := &m.loopMisses
	if now < m.overloadMissEnd {
		misses = &m.overloadMisses
	}
	m.outcome = judgeOutcome(now, misses, m.clientLosses.attributeLoss(now, peers), peers, now < max(m.overloadMemoryEnd, m.queueingMemoryEnd))
	if m.outcome.hasRecentMiss {
		m.recentMissTime = now
	}
	switch {
	case m.outcome.isUnfit && !m.IsActive(now):
		m.RecordFailure(now)
	case m.outcome.isUnstable && m.outcome.hasRecentMiss:
		m.Extend(now)
	}
	return m.outcome.share.Total, m.outcome.isUnfit
}
