package peers

import (
	"encoding/json"
	"fmt"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/process"
	"pacelog/internal/transport"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// AnnouncementInterval is how often a heartbeat carries the digest of a leader's announcements, which reveals lost ones.
const AnnouncementInterval = 5 * time.Second

// handshake is the part of a heartbeat that is sent only until the peer has it.
type handshake struct {
	Description       controller.Node   `json:"description"`
	Bootstrap         datadir.Bootstrap `json:"founding"`
	Lineage           datadir.Lineage   `json:"lineage,omitempty"`
	IsCopy            bool              `json:"is_copy,omitempty"` // when this boot started
	MaxClusterVersion version.Cluster   `json:"max_cluster_version,omitempty"`
	// Mounts are the sender's, and ExpectedMount the one that the sender last knew the receiver to have.
	Mounts         []process.Mount `json:"mounts,omitempty"`
	ExpectedMount  process.Mount   `json:"expected_mount,omitzero"`
	AbandonsVolume bool            `json:"abandons_volume,omitempty"`
	// RefusedBootID is a boot of the receiver that lacks ExpectedMount.
	RefusedBootID uint64 `json:"refused_boot_id,string,omitempty"`
	// Requirement names the catalog that some earlier disks of the receiver need, from version.Cluster6.
	Requirement []byte `json:"requirement,omitempty"`
}

func (t *Table) SendHeartbeat(p *Peer) {
	p.lastHeartbeat, p.isHeartbeatDue = t.Now(), false
	p.sentInterval = t.getSendInterval(p)
	t.activatePeer(p)
	t.updateKeepalives(p)
	var w wire.Writer
	w.PutByte(messageHeartbeat)
	w.PutUint(uint64(t.Directory.GetCluster()))
	w.PutUint(p.BootID)
	w.PutUint(t.Rollback.GetContradictedBootID(p))
	w.PutBool(p.LastHeard != 0)
	w.PutBool(t.needsFastHeartbeats(p))
	w.PutInt(p.sentInterval.Milliseconds())
	w.PutInt(t.GetWallTime().UnixMilli())
	t.Health.GetHealth().Encode(&w)
	w.PutBool(!t.Health.CanSaveAsFollower())
	// HasAcceptedBoot may be stale while the peer is silent: it may have accepted another process with this ID.
	needsHandshake := !p.HasAcceptedBoot || p.LastHeard == 0 || p.Cluster != t.Directory.GetCluster() || p.refusedBootID != 0 ||
		t.Rollback.IsAnnouncingRequirement(p)
	w.PutBool(needsHandshake)
	if needsHandshake {
		datadir.EncodeBoots(&w, t.Rollback.ListBootsFor(p))
		own := handshake{
			Description: t.Directory.DescribeSelf(), IsCopy: t.Rollback.WasCopy(), Lineage: t.Directory.GetIdentity().Lineage,
			MaxClusterVersion: t.GetMaxClusterVersion(),
			Mounts:            t.Config.ListMounts(), ExpectedMount: t.Rollback.GetKnownMount(p), AbandonsVolume: t.Config.AbandonsVolume,
			RefusedBootID: p.refusedBootID, Requirement: t.Rollback.EncodeRequirement(p),
		}
		if p.BootID != 0 && p.Cluster == 0 && t.Metadata.MayShareBootstrap(p) {
			own.Bootstrap = t.Directory.GetIdentity().Bootstrap
		}
		encoded, _ := json.Marshal(own) // plain data
		w.PutBytes(encoded)
	}
	w.PutBool(t.Producers.IsProducerMemoryFull())
	w.PutBool(t.Rollback.IsVerifyingBoot(p))
	w.PutBool(t.Health.GetHealth().IsFailed && t.Disk.IsFull())
	isDigestDue := t.Now()/AnnouncementInterval != p.lastDigest/AnnouncementInterval
	if isDigestDue && p.Link.IsAlive {
		p.lastDigest = t.Now()
		w.PutUint(t.Routes.GetAnnouncementDigest()) // optional, so it must stay last
	}
	t.transmitFrame(p.ID, transport.Control, w.Buffer)
}

// handleHeartbeat is the only handler of frames from a boot that has not been accepted.
func (t *Table) handleHeartbeat(p *Peer, bootID uint64, peerVersion version.Cluster, r *wire.Reader) {
	cluster, acceptedBootID, contradictedBootID := ids.Cluster(r.GetUint()), r.GetUint(), r.GetUint()
	receivesHeartbeats, requestsFast, interval := r.GetBool(), r.GetBool(), time.Duration(r.GetInt())*time.Millisecond
	clock, health, isFull := time.UnixMilli(r.GetInt()), leadership.DecodeHealth(r), r.GetBool()
	var boots []datadir.Boot
	var received handshake
	if r.GetBool() {
		boots = datadir.DecodeBoots(r)
		if json.Unmarshal(r.GetBytes(), &received) != nil {
			r.Fail()
		}
	}
	isProducerMemoryFull, isVerifying, isDiskFull := r.GetBool(), r.GetBool(), r.GetBool()
	if r.Err != nil || t.Directory.IsForeignCluster(cluster) {
		return
	}
	p.lastReceipt = t.Now()
	if !t.checkMounts(p, cluster, &received, boots) || !t.checkLineage(p, cluster, boots != nil, received.Lineage) {
		return
	}
	if contradictedBootID == t.Directory.GetBoot().ID {
		t.Events.ResetIncarnation(fmt.Sprintf("node %d has seen writes that this disk no longer holds", p.ID))
		return
	}
	if received.Requirement != nil {
		t.Rollback.ApplyRequirement(received.Requirement)
	}
	if bootID != p.BootID && (boots == nil || !t.acceptBoot(p, received, boots)) {
		return
	}
	if !p.HasClock() {
		t.clusterClock.earliest.asOf = 0 // the cached median lacks this clock
	}
	p.clock = peerClock{clock, t.Now()}
	wasAccepted, wasHeard, wasFast := p.HasAcceptedBoot, p.LastHeard != 0, p.requestsFast
	p.HasAcceptedBoot = acceptedBootID == t.Directory.GetBoot().ID
	p.Link.IsFull, p.IsProducerMemoryFull = isFull, isProducerMemoryFull
	p.Link.IsFailed, p.Link.IsDiskFull = health.IsFailed, isDiskFull
	p.healthExpiry = t.Now() + maxHealthAge
	if p.HasAcceptedBoot && !isVerifying {
		t.Rollback.RecordConfirmation(p)
	}
	p.Cluster, p.Health, p.receivesHeartbeats, p.requestsFast, p.interval, p.LastHeard = cluster, health, receivesHeartbeats, requestsFast, interval, t.Now()
	p.probe.isOpen, p.probe.isReported = false, false
	t.extendSparseExpiry(interval)
	if wasAccepted != p.HasAcceptedBoot || !wasHeard || (requestsFast && !wasFast) {
		t.SendHeartbeat(p)
	}
	t.updateLiveness(p)
	t.activatePeer(p)
	t.updateKeepalives(p)
	if len(r.Buffer) > 0 {
		t.Routes.HandleAnnouncementDigest(p, r.GetUint())
	}
	// A peer that had no cluster at its hello may have joined an older one since.
	if received.Bootstrap.Cluster != 0 && peerVersion >= min(version.OldestCluster, t.GetMaxClusterVersion()) {
		t.Metadata.JoinCluster(received.Bootstrap, peerVersion)
	}
}

// checkMounts keeps a node out whose volume is not mounted, if it has no cluster or runs on old data under the mount point.
// A data directory that was moved there has neither. boots is nil without a handshake.
func (t *Table) checkMounts(p *Peer, cluster ids.Cluster, received *handshake, boots []datadir.Boot) bool {
	own := t.Config.ListMounts()
	isOwnBootRefused := received.RefusedBootID == t.Directory.GetBoot().ID ||
		cluster != 0 && t.Directory.GetCluster() == 0 && !t.Config.AbandonsVolume && process.IsVolumeMissing(own, received.ExpectedMount)
	if isOwnBootRefused {
		t.Events.RefuseStart(fmt.Errorf("data directory %s holds no current data of the cluster, and its volume seems not to be mounted: node %d knows "+
			"it with directory %s of a file system at %s, but it has the mounts %+v; mount the volume, or add --abandon-volume if the node "+
			"is to rebuild its replicas here", t.Config.DataDirectory, p.ID, received.ExpectedMount.Root, received.ExpectedMount.Point, own))
		return false
	}
	if boots == nil || t.Directory.GetCluster() == 0 || received.AbandonsVolume || !process.IsVolumeMissing(received.Mounts, t.Rollback.GetKnownMount(p)) ||
		cluster != 0 && !t.Rollback.IsEarlierDisk(p, received.Description.Incarnation, boots) {
		return true
	}
	if bootID := boots[len(boots)-1].ID; p.refusedBootID != bootID {
		p.refusedBootID = bootID
		t.SendHeartbeat(p)
	}
	return false
}

// acceptBoot checks a peer's new boot against its recorded WAL position.
func (t *Table) acceptBoot(p *Peer, received handshake, boots []datadir.Boot) bool {
	description, current := received.Description, boots[len(boots)-1]
	if !t.Rollback.CheckBoot(p, description.Incarnation, boots) {
		return false
	}
	if description.Incarnation != t.Rollback.GetKnownIncarnation(p) && p.LastHeard != 0 {
		return false // two processes claim one ID, or this frame is old
	}
	p.LastHeard, p.HasAcceptedBoot = 0, false
	t.updateLiveness(p)
	p.BootID, p.Description, p.isExcluded = current.ID, description, false
	p.maxClusterVersion, p.refusedBootID = received.MaxClusterVersion, 0
	p.Link.Incarnation = description.Incarnation
	p.Link.Session++
	// No group is quiescent with a restarted peer. They are activated in turn, where a comparison would activate all at once.
	p.Link.LedGroups.DetachMembers()
	p.Link.FollowedGroups.DetachMembers()
	var walMount process.Mount
	if len(received.Mounts) > 0 {
		walMount = received.Mounts[0]
	}
	t.Rollback.RecordMount(p, walMount)
	t.Rollback.VerifyBoot(p, boots, received.IsCopy)
	t.Events.HandlePeerRestart(p)
	return true
}

// SendHeartbeats tells every peer of a change at once.
func (t *Table) SendHeartbeats() {
	for _, p := range t.peerList {
		t.SendHeartbeat(p)
	}
}
