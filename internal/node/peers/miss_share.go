package peers

import (
	"math"
	"time"

	"pacelog/internal/leadership"
	"pacelog/internal/transport"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

const (
	// missShareScale is the encoding of a share of 1.
	missShareScale = 1_000_000
	// missReportLifetime is how long a report holds. A node without misses and without producers sends none.
	missReportLifetime = 3 * leadership.MissInterval
)

// peerMisses is the evidence of how often a peer would miss the latency target as a leader.
type peerMisses struct {
	link            leadership.LinkMeter
	reportedShare   leadership.MissShare // only Total and Ongoing
	clientMissBound float64
	reportExpiry    time.Duration
	judgedShare     leadership.MissShare // see leadership.PeerOutcome.MissShare
}

func (p *Peer) getReportedMissShare(now time.Duration) (total, ongoing float64) {
	if now >= p.misses.reportExpiry {
		return 0, 0
	}
	return p.misses.reportedShare.Total, p.misses.reportedShare.Ongoing
}

func (p *Peer) exchangesMissShares() bool { return p.maxClusterVersion >= version.Cluster5 }

// ExchangeMissShares passes the live peers that share a group to judge, keeps its results for GetPeerHealth, and sends
// those peers the share that judge returns for this node.
func (t *Table) ExchangeMissShares(judge func([]leadership.PeerOutcome) (ownShare leadership.MissShare, isUnfit bool)) {
	var judged []*Peer
	var outcomes []leadership.PeerOutcome
	for _, p := range t.sharingPeers {
		if p.Link.IsAlive {
			outcome := leadership.PeerOutcome{Link: &p.misses.link, Health: p.Health, HasReport: p.exchangesMissShares()}
			outcome.Health.MissShare, outcome.Health.OngoingMissShare = p.getReportedMissShare(t.Now())
			if t.Now() < p.misses.reportExpiry {
				outcome.Health.ClientMissBound = p.misses.clientMissBound
			}
			judged, outcomes = append(judged, p), append(outcomes, outcome)
		}
	}
	ownShare, isUnfit := judge(outcomes)
	t.EnsurePeer(t.Config.ID).Link.IsUnfit = isUnfit
	clientMissBound := t.Health.GetHealth().ClientMissBound
	report := encodeMissShare(ownShare, clientMissBound)
	for index, p := range judged {
		p.misses.judgedShare = leadership.MissShare{Total: outcomes[index].MissShare, Ongoing: outcomes[index].OngoingMissShare}
		p.Link.IsUnfit = leadership.MissesMore(p.misses.judgedShare.Total, ownShare.Total)
		if (ownShare.Total > 0 || clientMissBound > 0) && p.exchangesMissShares() {
			t.transmitFrame(p.ID, transport.Control, report)
		}
	}
}

// encodeMissShare returns two messages for one frame. Release 0.5.0 keeps the second, and sends only that.
func encodeMissShare(share leadership.MissShare, clientMissBound float64) []byte {
	var report wire.Writer
	for _, value := range []float64{share.Ongoing, share.Total} {
		report.PutByte(messageMissShare)
		report.PutUint(uint64(value * missShareScale))
		report.PutUint(uint64(math.Ceil(clientMissBound * missShareScale)))
	}
	return report.Buffer
}

// decodeMissShare reads the result of encodeMissShare after its first byte.
func decodeMissShare(r *wire.Reader) (share leadership.MissShare, clientMissBound float64) {
	getShare := func() float64 { return float64(min(r.GetUint(), missShareScale)) / missShareScale }
	share.Ongoing, clientMissBound = getShare(), getShare()
	if share.Total = share.Ongoing; len(r.Buffer) > 0 && r.Buffer[0] == messageMissShare {
		r.GetByte()
		share.Total, clientMissBound = getShare(), getShare()
	}
	return share, clientMissBound
}

func (t *Table) handleMissShare(p *Peer, r *wire.Reader) {
	if share, clientMissBound := decodeMissShare(r); r.Err == nil {
		p.misses.reportedShare, p.misses.clientMissBound = share, clientMissBound
		p.misses.reportExpiry = t.Now() + missReportLifetime
	}
}
