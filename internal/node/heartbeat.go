package node

import (
	"encoding/json"
	"fmt"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/transport"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// introduction is the part of a heartbeat that is sent only until the peer has it.
type introduction struct {
	Description controller.Node `json:"description"`
	Founding    founding        `json:"founding"`
	IsCopy      bool            `json:"is_copy,omitempty"` // when this boot started
	// MaxClusterVersion is absent from release 0.2.0.
	MaxClusterVersion version.Cluster `json:"max_cluster_version,omitempty"`
}

func (n *Node) describeSelf() controller.Node {
	return controller.Node{
		ID: n.config.ID, Rack: n.config.Rack, Incarnation: n.identity.Incarnation,
		PeerAddress: n.config.PeerAddress, KafkaAddress: n.config.KafkaAddress, HTTPAddress: n.config.HTTPAddress,
	}
}

func (n *Node) sendHeartbeat(p *peer) {
	p.lastHeartbeat, p.isHeartbeatDue = n.now(), false
	var w wire.Writer
	w.PutByte(messageHeartbeat)
	w.PutUint(uint64(n.identity.Cluster))
	w.PutUint(p.bootID)
	w.PutUint(p.contradictedBootID)
	w.PutBool(p.lastHeard != 0)
	w.PutBool(p.isClose)
	w.PutInt(p.getSendInterval().Milliseconds())
	w.PutInt(n.getWallTime().UnixMilli())
	n.leading.health.Encode(&w)
	w.PutBool(!n.canSaveAsFollower())
	// acceptsUs may be stale while the peer is silent: it may have accepted another process with this ID.
	needsIntroduction := !p.acceptsUs || p.lastHeard == 0 || p.cluster != n.identity.Cluster
	if w.PutBool(needsIntroduction); needsIntroduction {
		encodeBoots(&w, n.boots)
		introduced := introduction{Description: n.describeSelf(), IsCopy: n.marker.wasCopy, MaxClusterVersion: n.getMaxClusterVersion()}
		if p.bootID != 0 && p.cluster == 0 && n.mayShareFounding(p) {
			introduced.Founding = n.identity.founding
		}
		encoded, _ := json.Marshal(introduced) // plain data
		w.PutBytes(encoded)
	}
	w.PutBool(n.isProducerMemoryFull())
	w.PutBool(p.openCheckCount > 0)
	w.PutBool(n.leading.health.IsFailed && n.disk.isFull())
	n.sendFrame(p.id, transport.Control, w.Buffer)
}

// handleHeartbeat is the only handler of frames from a boot that has not been accepted.
func (n *Node) handleHeartbeat(p *peer, bootID uint64, peerVersion version.Cluster, r *wire.Reader) {
	cluster, acceptedBootID, contradictedBootID := ids.Cluster(r.GetUint()), r.GetUint(), r.GetUint()
	hearsUs, requestsFast, interval := r.GetBool(), r.GetBool(), time.Duration(r.GetInt())*time.Millisecond
	clock, health, isFull := time.UnixMilli(r.GetInt()), leadership.DecodeHealth(r), r.GetBool()
	var boots []boot
	var introduced introduction
	if r.GetBool() {
		if boots = decodeBoots(r); json.Unmarshal(r.GetBytes(), &introduced) != nil {
			r.Fail()
		}
	}
	isProducerMemoryFull, isVerifying, isDiskFull := r.GetBool(), r.GetBool(), r.GetBool()
	if r.Err != nil || n.isForeignCluster(cluster) {
		return
	}
	if contradictedBootID == n.getBoot().id {
		n.resetIncarnation(fmt.Sprintf("node %d has seen writes that this disk no longer holds", p.id))
		return
	}
	if bootID != p.bootID && (boots == nil || !n.acceptBoot(p, introduced, boots)) {
		return
	}
	p.clock = peerClock{clock, n.now()}
	wasAccepted, wasHeard, wasFast := p.acceptsUs, p.lastHeard != 0, p.requestsFast
	p.acceptsUs = acceptedBootID == n.getBoot().id
	p.link.IsFull, p.isProducerMemoryFull = isFull, isProducerMemoryFull
	p.link.IsFailed, p.link.IsDiskFull = health.IsFailed, isDiskFull
	p.healthExpiry = n.now() + maxHealthAge
	if p.acceptsUs && !isVerifying {
		p.confirmingIncarnation = p.link.Incarnation
	}
	p.cluster, p.health, p.hearsUs, p.requestsFast, p.interval, p.lastHeard = cluster, health, hearsUs, requestsFast, interval, n.now()
	if wasAccepted != p.acceptsUs || !wasHeard || requestsFast && !wasFast {
		n.sendHeartbeat(p)
	}
	n.updateLiveness(p)
	if introduced.Founding.Cluster != 0 {
		n.joinCluster(introduced.Founding, peerVersion)
	}
}

// acceptBoot checks a peer's new boot against its witness.
func (n *Node) acceptBoot(p *peer, introduced introduction, boots []boot) bool {
	description, current := introduced.Description, boots[len(boots)-1]
	if p.witness.contradicts(description.Incarnation, boots) || current.id == p.contradictedBootID {
		n.contradictBoot(p, current.id)
		return false
	}
	if description.Incarnation != p.witness.incarnation && p.lastHeard != 0 {
		return false // two processes claim one ID, or this frame is old
	}
	p.lastHeard, p.acceptsUs = 0, false
	n.updateLiveness(p)
	p.bootID, p.description = current.id, description
	p.maxClusterVersion = max(introduced.MaxClusterVersion, version.OldestCluster)
	p.link.Incarnation = description.Incarnation
	p.link.Session++
	p.witness.address = description.PeerAddress
	p.previousWitness = p.witness
	p.witness.advance(description.Incarnation, current)
	n.verifyBoot(p, boots, introduced.IsCopy)
	n.forgetLeader(p.id)
	return true
}
