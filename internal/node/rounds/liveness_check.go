package rounds

import (
	"slices"
	"time"

	"pacelog/internal/node/nodeerr"
	"pacelog/internal/node/peers"
)

const (
	// LivenessPollInterval also bounds the rate of the rounds that a reconnecting fleet causes.
	LivenessPollInterval = 5 * time.Millisecond
	// LivenessTimeout bounds ConfirmLiveness.
	LivenessTimeout = 500 * time.Millisecond
	// livenessMessageInterval spaces those rounds by their size, so that their cost does not grow with the cluster.
	livenessMessageInterval = 500 * time.Microsecond
)

// livenessCheck waits for a round of confirm.go that started after it.
type livenessCheck struct {
	round    uint64 // 0 until the round is requested
	peers    []*peers.Peer
	deadline time.Duration
	done     func(error)
}

// ConfirmLiveness calls done once every live peer has answered a new message or counts as down, so that the
// topology reflects each process that had died before the call. After LivenessTimeout the error is ErrUnavailable.
func (t *Tracker) ConfirmLiveness(done func(error)) {
	t.Loop.Post(func() {
		t.livenessChecks = append(t.livenessChecks, livenessCheck{deadline: t.Now() + LivenessTimeout, done: done})
		if len(t.livenessChecks) == 1 {
			t.pollLiveness()
		}
	})
}

func (t *Tracker) pollLiveness() {
	var livePeers []*peers.Peer
	if last := len(t.livenessChecks) - 1; t.livenessChecks[last].round == 0 && t.Now() >= t.nextLivenessRound {
		for _, p := range t.Peers.ListPeers() {
			if p.Link.IsAlive {
				livePeers, p.Link.NeedsRound, t.isNeeded = append(livePeers, p), true, true
			}
		}
		t.nextLivenessRound = t.Now() + time.Duration(len(livePeers))*livenessMessageInterval
		for index := last; index >= 0 && t.livenessChecks[index].round == 0; index-- {
			t.livenessChecks[index].round, t.livenessChecks[index].peers = t.startedRound+1, livePeers
		}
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
		t.Loop.After(LivenessPollInterval, t.pollLiveness)
	}
}
