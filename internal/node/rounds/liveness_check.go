package rounds

import (
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/node/peers"
)

const (
	// LivenessPollInterval bounds the rate of the topic confirmations that a reconnecting fleet causes.
	LivenessPollInterval = 5 * time.Millisecond
	// answerPollInterval is short because a producer's appends may wait behind its Metadata request.
	answerPollInterval = time.Millisecond
	// LivenessTimeout bounds ConfirmLiveness.
	LivenessTimeout = 500 * time.Millisecond
	// livenessMessageInterval spaces those rounds by their size, so that their cost does not grow with the cluster.
	livenessMessageInterval = 500 * time.Microsecond
)

// livenessCheck waits for a read round that started after it.
type livenessCheck struct {
	round    uint64 // 0 until the round is requested
	peers    []*peers.Peer
	deadline time.Duration
	done     func(error)
}

// ConfirmLiveness calls done once each of nodes has answered a new message or counts as down, so that the topology
// reflects those that had died before the call. After LivenessTimeout the error is ErrUnavailable.
func (t *Tracker) ConfirmLiveness(nodes []ids.Node, done func(error)) {
	t.Loop.Post(func() {
		check := livenessCheck{deadline: t.Now() + LivenessTimeout, done: done}
		for _, id := range nodes {
			if p := t.Peers.EnsurePeer(id); id != t.Config.ID && p.Link.IsAlive {
				check.peers = append(check.peers, p)
			}
		}
		if len(check.peers) == 0 {
			done(nil)
		} else if t.livenessChecks = append(t.livenessChecks, check); len(t.livenessChecks) == 1 {
			t.pollLiveness()
		}
	})
}

// requestLivenessRound serves all checks that have no round yet with one message per peer.
func (t *Tracker) requestLivenessRound() {
	t.nextLivenessRound = t.Now()
	for index := len(t.livenessChecks) - 1; index >= 0 && t.livenessChecks[index].round == 0; index-- {
		check := &t.livenessChecks[index]
		check.round, t.isNeeded = t.startedRound+1, true
		for _, p := range check.peers {
			if p.Link.IsAlive && !p.Link.NeedsRound {
				p.Link.NeedsRound = true
				t.livenessPeers = append(t.livenessPeers, p)
				t.nextLivenessRound += livenessMessageInterval
			}
		}
	}
}

func (t *Tracker) pollLiveness() {
	if t.Now() >= t.nextLivenessRound {
		t.requestLivenessRound()
	}
	t.livenessChecks = slices.DeleteFunc(t.livenessChecks, func(check livenessCheck) bool {
		switch {
		case check.round != 0 && !slices.ContainsFunc(check.peers, func(p *peers.Peer) bool {
			return p.Link.IsAlive && p.Link.Round < check.round
		}):
			check.done(nil)
		case t.Now() >= check.deadline || t.IsStopped():
			check.done(nodeerr.ErrUnavailable)
		default:
			return false
		}
		return true
	})
	if len(t.livenessChecks) > 0 {
		t.Loop.After(answerPollInterval, t.pollLiveness)
	}
}
