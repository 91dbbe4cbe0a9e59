package auth

import (
	"context"
	"time"

	"github.com/go-jose/go-jose/v4"
)

// A node that starts while the issuer is unreachable would refuse every token, and still lead partitions. It takes the
// keys of its peers instead. A copy on its own disk could hold a key that was withdrawn while it was down.

const (
	// A node without keys asks its peers at intervals that double between these bounds.
	minPeerKeyInterval = 100 * time.Millisecond
	maxPeerKeyInterval = 5 * time.Second
	// peerKeyRefreshInterval applies once it has keys, for as long as its own loads fail.
	peerKeyRefreshInterval = time.Minute
)

// SharedKeys is a node's copy of the issuer's public keys, as it crosses nodes.
type SharedKeys struct {
	// Source is the TokenConfig.KeySet of the node.
	Source string            `json:"source"`
	Keys   []jose.JSONWebKey `json:"keys"`
	// Age is the time since the issuer was asked for Keys. It does not depend on the clocks agreeing.
	Age time.Duration `json:"age"`
}

// ShareKeys returns nil if the node has no keys from a URL.
func (s *keySet) ShareKeys() *SharedKeys {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if keys := s.keys.Load(); keys != nil && s.isURL() {
		return &SharedKeys{Source: s.source, Keys: *keys, Age: time.Since(s.fetchTime)}
	}
	return nil
}

// NotePeerChange makes FollowPeers ask the peers, one of which has loaded a different set. The keys do not come with
// that notice, because a delay on its way would make them look newer than they are.
func (s *keySet) NotePeerChange() { signalChange(s.peerChanges) }

func signalChange(changes chan struct{}) {
	select {
	case changes <- struct{}{}:
	default:
	}
}

// FollowPeers takes the newest keys of the peers while this node cannot load its own, and after NotePeerChange, until ctx
// ends. With hasChanged, listPeerKeys calls NotePeerChange on the peers, so that a withdrawal survives this node's restart.
func (s *keySet) FollowPeers(ctx context.Context, listPeerKeys func(ctx context.Context, hasChanged bool) []*SharedKeys) {
	for delay := minPeerKeyInterval; s.isURL() && ctx.Err() == nil; {
		var hasChanged, hasPeerChanged bool
		select {
		case <-s.ownChanges:
			hasChanged = true
		case <-s.peerChanges:
			hasPeerChanged = true
		case <-time.After(delay):
		case <-ctx.Done():
			return
		}
		if hasChanged || hasPeerChanged || s.keys.Load() == nil || s.lastLoad.Load().err != nil {
			startTime := time.Now()
			for _, shared := range listPeerKeys(ctx, hasChanged) {
				if shared != nil && shared.Source == s.source {
					s.storeKeys(shared.Keys, startTime.Add(-shared.Age))
				}
			}
		}
		if delay = min(2*delay, maxPeerKeyInterval); s.keys.Load() != nil {
			delay = peerKeyRefreshInterval
		}
	}
}
