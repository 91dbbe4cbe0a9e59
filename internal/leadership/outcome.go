package leadership

import (
	"cmp"
	"slices"
	"time"
)

const (
	// maxMissShare is the share of appends that may miss the latency target, which is a 99th percentile.
	maxMissShare = 0.01
	// A node serves clearly better than another with under 1/missRatio of its misses.
	missRatio = 4
	// A peer with under 1/lightPeerDivisor of a node's traffic counts as missing at least maxMissShare. On a busy host,
	// the traffic itself causes that many misses, and they would move with the groups.
	lightPeerDivisor = 4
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
	// MissShare and OngoingMissShare are results of judgeOutcome: the peer's report, or more if this node has seen more.
	MissShare, OngoingMissShare float64
}

// isExceeding reports whether a leader with this share misses the target too often, and over ratio times as often as a peer.
func (s MissShare) isExceeding(ratio, peerTotal, peerOngoing float64) bool {
	return s.Recurring > max(maxMissShare, ratio*peerTotal) || s.Recent > max(maxMissShare, ratio*peerOngoing)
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
// node's own load explains its round trips and retransmissions, and would move with its groups. byteRate is its traffic as a leader.
func judgeOutcome(now time.Duration, loop *MissMeter, clientShare float64, byteRate int64, peers []PeerOutcome, linksCarryOverload bool) outcome {
	loopShare := loop.GetShare(now)
	linkShare, hasRecentLinkMiss := getOwnLinkShare(now, peers)
	// The peers must learn of every miss, whatever its cause, or they would take an overloaded node for a better one.
	result := outcome{share: loopShare.getMax(linkShare).getMax(MissShare{Total: clientShare, Recurring: clientShare, Ongoing: clientShare})}
	if result.hasRecentMiss = loop.HasRecentMiss(now); linksCarryOverload {
		result.share.Recurring, result.share.Recent = loopShare.Recurring, loopShare.Recent
	} else {
		result.hasRecentMiss = result.hasRecentMiss || hasRecentLinkMiss || clientShare > 0
	}
	betterCount, stablerCount := 0, 0
	for index := range peers {
		peer := &peers[index]
		observed := peer.Link.GetShare(now)
		peer.MissShare, peer.OngoingMissShare = peer.Health.MissShare, peer.Health.OngoingMissShare
		if !peer.HasReport {
			peer.MissShare = max(0, observed.Total-loopShare.Total)
			peer.OngoingMissShare = peer.MissShare
		} else if observed.Recurring > missRatio*max(loopShare.Total, linkShare.Total) {
			peer.MissShare = max(peer.MissShare, observed.Recurring) // a peer with one busy link cannot attribute its misses
			peer.OngoingMissShare = peer.MissShare
		}
		if peer.Health.IsFailed || peer.Health.WasOverloaded {
			continue
		}
		minPeerShare := 0.0
		if clientShare == 0 && lightPeerDivisor*peer.Health.BytesPerSecond < byteRate {
			minPeerShare = maxMissShare
		}
		if result.share.isExceeding(missRatio, max(peer.MissShare, minPeerShare), max(peer.OngoingMissShare, minPeerShare)) {
			betterCount++
		}
		if result.share.isExceeding(unstableMissRatio, peer.MissShare, peer.OngoingMissShare) {
			stablerCount++
		}
	}
	result.isUnfit, result.isUnstable = isAtLeastHalf(betterCount, len(peers)), isAtLeastHalf(stablerCount, len(peers))
	return result
}

func isAtLeastHalf(count, total int) bool { return count > 0 && 2*count >= total }

// getOwnLinkShare returns the misses that most links have in common, which the node itself therefore causes. A single
// link does not show which of its ends is at fault.
func getOwnLinkShare(now time.Duration, peers []PeerOutcome) (share MissShare, hasRecentMiss bool) {
	var shares []MissShare
	for _, peer := range peers {
		if peer.Link.IsMeasured(now) {
			shares = append(shares, peer.Link.GetShare(now))
			hasRecentMiss = hasRecentMiss || peer.Link.HasRecentMiss(now)
		}
	}
	if len(shares) < 2 {
		return share, false
	}
	getMedian := func(getField func(MissShare) float64) float64 {
		slices.SortFunc(shares, func(a, b MissShare) int { return cmp.Compare(getField(a), getField(b)) })
		return getField(shares[(len(shares)-1)/2])
	}
	return MissShare{
		Total: getMedian(func(s MissShare) float64 { return s.Total }), Recurring: getMedian(func(s MissShare) float64 { return s.Recurring }),
		Ongoing: getMedian(func(s MissShare) float64 { return s.Ongoing }), Recent: getMedian(func(s MissShare) float64 { return s.Recent }),
	}, hasRecentMiss
}

// JudgeOutcome updates the node's miss share and each element's MissShare. It is called once per MissInterval. An
// unfit node's election backoff runs from its last miss.
func (m *Monitor) JudgeOutcome(now time.Duration, peers []PeerOutcome) (share MissShare, isUnfit bool) {
	// Followers commit without this node's disk, so its delay counts only while an overload lasts.
	misses := &m.loopMisses
	if now < m.overloadMissEnd {
		misses = &m.overloadMisses
	}
	m.outcome = judgeOutcome(now, misses, m.clientLosses.attributeLoss(now, peers), m.leaderByteRate, peers, now < max(m.overloadMemoryEnd, m.queueingMemoryEnd))
	if m.outcome.hasRecentMiss {
		m.recentMissTime = now
	}
	switch {
	case m.outcome.isUnfit && !m.IsActive(now):
		m.RecordFailure(now)
	case m.outcome.isUnstable && m.outcome.hasRecentMiss:
		m.Extend(now)
	}
	return m.outcome.share, m.outcome.isUnfit
}
