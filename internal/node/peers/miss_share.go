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
	reportedShare   float64
	clientMissBound float64
	reportExpiry    time.Duration
	judgedShare     float64 // see leadership.PeerOutcome.MissShare
}

func (p *Peer) getReportedMissShare(now time.Duration) float64 {
	if now >= p.misses.reportExpiry {
		return 0
	}
	return p.misses.reportedShare
}

func (p *Peer) exchangesMissShares() bool { return p.maxClusterVersion >= version.Cluster5 }

// ExchangeMissShares passes the live peers that share a group to judge, keeps its results for GetPeerHealth, and sends
// those peers the share that judge returns for this node.
func (t *Table) ExchangeMissShares(judge func([]leadership.PeerOutcome) (ownShare float64, isUnfit bool)) {
	var judged []*Peer
	var outcomes []leadership.PeerOutcome
	for _, p := range t.sharingPeers {
		if p.Link.IsAlive {
			outcome := leadership.PeerOutcome{Link: &p.misses.link, Health: p.Health, HasReport: p.exchangesMissShares()}
			outcome.Health.MissShare = p.getReportedMissShare(t.Now())
			if t.Now() < p.misses.reportExpiry {
				outcome.Health.ClientMissBound = p.misses.clientMissBound
			}
			judged, outcomes = append(judged, p), append(outcomes, outcome)
		}
	}
	ownShare, isUnfit := judge(outcomes)
	t.EnsurePeer(t.Config.ID).Link.IsUnfit = isUnfit
	report := wire.Writer{Buffer: []byte{messageMissShare}}
	report.PutUint(uint64(ownShare * missShareScale))
	clientMissBound := t.Health.GetHealth().ClientMissBound
	report.PutUint(uint64(math.Ceil(clientMissBound * missShareScale)))
	for index, p := range judged {
		p.misses.judgedShare = outcomes[index].MissShare
		p.Link.IsUnfit = leadership.MissesMore(p.misses.judgedShare, ownShare)
		if (ownShare > 0 || clientMissBound > 0) && p.exchangesMissShares() {
			t.transmitFrame(p.ID, transport.Control, report.Buffer)
		}
	}
}

func (t *Table) handleMissShare(p *Peer, r *wire.Reader) {
	if share, clientMissBound := r.GetUint(), r.GetUint(); r.Err == nil {
		p.misses.reportedShare = float64(min(share, missShareScale)) / missShareScale
		p.misses.clientMissBound = float64(min(clientMissBound, missShareScale)) / missShareScale
		p.misses.reportExpiry = t.Now() + missReportLifetime
	}
}
