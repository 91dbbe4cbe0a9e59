package peers

import (
	"errors"
	"slices"

	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
)

// Two members of a cluster accept each other's boots only if their lineages are equal. Until then they exchange nothing
// but heartbeats, so nothing from before a recovery of the metadata group merges with what came after it.

// A diverged peer counts as stopped once this many of its heartbeats are missing.
const divergedHeartbeatCount = 5

var errDivergedLineage = errors.New("it belongs to another recovery of the metadata group, so both sides refuse appends while they reach each other; " +
	"to reset one side, stop all of its nodes, " +
	"move their data directories aside, and start them with empty ones")

// checkLineage reports whether a heartbeat of p may be handled. Only one with a handshake has a lineage.
func (t *Table) checkLineage(p *Peer, cluster ids.Cluster, hasHandshake bool, lineage datadir.Lineage) bool {
	own := t.Directory.GetIdentity().Lineage
	if hasHandshake {
		p.lineage = lineage
	}
	if cluster == 0 || t.Directory.GetCluster() == 0 || slices.Equal(own, p.lineage) {
		p.Mismatch = nil
		return true
	}
	t.excludePeer(p) // the next heartbeat of p then has a handshake
	switch {
	case !hasHandshake:
	case own.IsBefore(p.lineage):
		t.Events.HandleLaterLineage(p.ID, p.lineage)
	case p.lineage.IsBefore(own):
		p.Mismatch = nil
	case p.Mismatch == nil:
		p.Mismatch = errDivergedLineage
		t.Logger.Error("refusing a peer", "peer", p.ID, "error", p.Mismatch)
	}
	if p.Mismatch != nil {
		t.divergenceExpiry = t.Now() + divergedHeartbeatCount*t.getSparseInterval()
	}
	return false
}

// HasDivergedPeer reports whether a node of another recovery of the metadata group is running. The operator must discard
// one of the two sides, with whatever it has acknowledged, and no node can tell which.
func (t *Table) HasDivergedPeer() bool {
	return t.divergenceExpiry != 0 && t.Now() < t.divergenceExpiry
}

// excludePeer stops all frames but heartbeats, in both directions, until a boot of p is accepted.
func (t *Table) excludePeer(p *Peer) {
	if !p.isExcluded {
		p.isExcluded, p.HasAcceptedBoot, p.isHeartbeatDue = true, false, true
		t.RejectBoot(p)
		t.activatePeer(p)
	}
}

// RepeatHandshakes disconnects all peers if the local lineage has changed.
func (t *Table) RepeatHandshakes() {
	length := len(t.Directory.GetIdentity().Lineage)
	if length != t.lineageLength && t.networkStartTime != 0 {
		for _, p := range t.peerList {
			t.excludePeer(p)
		}
		t.SendHeartbeats()
	}
	t.lineageLength = length
}
