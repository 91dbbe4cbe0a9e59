package leadership

import (
	"net/netip"
	"slices"
	"time"
)

const (
	// Client hosts are hashed into clientBucketCount buckets. A loss is the node's only if three quarters of the buckets
	// with traffic have it, which no few hosts can cause, however much they send.
	clientBucketCount    = 32
	minClientBucketCount = 3
	// clientWindowLength is in units of MissInterval.
	clientWindowLength = 20
	// An append needs a request and a response, and only the losses of responses are counted.
	packetsPerAppend = 2
	// unseenLossCount is added to the losses in a bound, so that a node with few responses proves nothing.
	unseenLossCount = 2
	// minClientLossIntervalCount lets the peers' reports of a common loss arrive, and ignores a brief one.
	minClientLossIntervalCount = 3
	// maxSuspectSegmentCount suffices to show a loss of 1% in three quarters of the buckets.
	maxSuspectSegmentCount = 16_384
)

type segmentCounts struct{ sent, retransmitted int64 }

// getMissShare returns the share of appends with a retransmission, or 0 without any segment.
func (c segmentCounts) getMissShare() float64 {
	if c.sent == 0 {
		return 0
	}
	return min(1, float64(packetsPerAppend*c.retransmitted)/float64(c.sent))
}

// ClientSegments counts the TCP segments of responses to producers. A retransmitted one has missed the latency target.
type ClientSegments [clientBucketCount]segmentCounts

// AddSegments counts segments that were sent to host. Consecutive addresses get different buckets.
func (s *ClientSegments) AddSegments(host netip.Addr, sentCount, retransmittedCount int64) {
	index := 0
	for _, part := range host.As16() {
		index += int(part)
	}
	s[index%clientBucketCount].sent += sentCount
	s[index%clientBucketCount].retransmitted += retransmittedCount
}

func (s *ClientSegments) addAll(other *ClientSegments) {
	for index, counts := range other {
		s[index].sent += counts.sent
		s[index].retransmitted += counts.retransmitted
	}
}

func (s *ClientSegments) getTotal() (total segmentCounts) {
	for _, counts := range s {
		total = segmentCounts{total.sent + counts.sent, total.retransmitted + counts.retransmitted}
	}
	return total
}

// getMissBound returns a share of appends that the client links are unlikely to exceed, or 0 without any segment.
func (s *ClientSegments) getMissBound() float64 {
	total := s.getTotal()
	total.retransmitted += unseenLossCount
	return total.getMissShare()
}

// getCommonMissShare returns the share of appends that most client hosts lose.
func (s *ClientSegments) getCommonMissShare() float64 {
	var shares []float64
	for _, counts := range s {
		if counts.sent > 0 {
			shares = append(shares, counts.getMissShare())
		}
	}
	if len(shares) < minClientBucketCount {
		return 0
	}
	slices.Sort(shares)
	return shares[len(shares)/4]
}

// clientLossMeter measures the appends that miss the target because of packet loss between this node and its clients.
type clientLossMeter struct {
	intervals   [clientWindowLength]ClientSegments
	newestIndex int64
	// suspect has the segments since the window's total loss began to exceed the peers'. With little traffic, the window has
	// too few per bucket to show that most hosts share that loss.
	suspect ClientSegments
	// suspectIntervalCount is the age of suspect. While that is less than the window's, it lacks hosts that the window has.
	suspectIntervalCount int
	// missBound is the latest ClientSegments.getMissBound.
	missBound float64
	// lossIntervalCount is the number of consecutive evaluations that attributed a loss to this node.
	lossIntervalCount int
}

func (m *clientLossMeter) expireIntervals(now time.Duration) {
	index := int64(now / MissInterval)
	for expired := max(m.newestIndex, index-clientWindowLength) + 1; expired <= index; expired++ {
		m.intervals[expired%clientWindowLength] = ClientSegments{}
	}
	m.newestIndex = index
}

// attributeLoss returns the miss share that this node's client links cause. A loss that half of the peers do not
// show to be absent on their own client links may be that of the clients, and would follow the groups.
func (m *clientLossMeter) attributeLoss(now time.Duration, peers []PeerOutcome) float64 {
	m.expireIntervals(now)
	var window ClientSegments
	for index := range m.intervals {
		window.addAll(&m.intervals[index])
	}
	m.missBound = window.getMissBound()
	totalShare := window.getTotal().getMissShare()
	if m.suspectIntervalCount++; !exceedsPeerLoss(totalShare, peers) {
		m.suspect, m.suspectIntervalCount = ClientSegments{}, 0
	} else if m.suspect.getTotal().sent > maxSuspectSegmentCount {
		for index, counts := range m.suspect {
			m.suspect[index] = segmentCounts{(counts.sent + 1) / 2, counts.retransmitted / 2}
		}
	}
	share := window.getCommonMissShare()
	if m.suspectIntervalCount >= clientWindowLength {
		share = max(share, min(totalShare, m.suspect.getCommonMissShare()))
	}
	if m.lossIntervalCount++; !exceedsPeerLoss(share, peers) {
		m.lossIntervalCount = 0
	}
	if m.lossIntervalCount < minClientLossIntervalCount {
		return 0
	}
	return share
}

// exceedsPeerLoss reports whether share misses the target, and half of the peers show far less on their client links.
func exceedsPeerLoss(share float64, peers []PeerOutcome) bool {
	betterCount := 0
	for _, peer := range peers {
		if bound := peer.Health.ClientMissBound; bound > 0 && missRatio*bound < share {
			betterCount++
		}
	}
	return share > maxMissShare && isAtLeastHalf(betterCount, len(peers))
}

// ObserveClientSegments records the segments that a front end has counted since its previous call.
func (m *Monitor) ObserveClientSegments(now time.Duration, segments *ClientSegments) {
	m.clientLosses.expireIntervals(now)
	m.clientLosses.intervals[m.clientLosses.newestIndex%clientWindowLength].addAll(segments)
	m.clientLosses.suspect.addAll(segments)
}
