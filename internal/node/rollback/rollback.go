// Package rollback decides whether a replica may vote and answer, given that its disk may have lost writes. Its checks
// feed the state machine in replica_state.go:
//   - peer_position.go: peers remember how far this node's WAL was durable, and confirm or contradict its boot.
//   - superseded.go lets a disk return after a start without it.
//   - required_catalog.go makes it wait for the deletions and recoveries that it has missed.
//   - hidden_disks.go remembers the disk that such a return displaces.
//   - mount.go keeps a node out that starts on the bare mount point of its volume.
//   - vote_floor.go covers the writes that no peer has heard of.
//   - planned_leader.go uses its polls to spread the leaders after a restart of whole groups.
//   - marker.go recognises a copied directory, for which a majority's confirmation is not enough.
//   - divergence.go stops a replica after a rollback that passed all of those, such as a block snapshot.
package rollback

import (
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/attachment"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/group"
	"pacelog/internal/node/peers"
	"pacelog/internal/node/process"
	"pacelog/internal/replica"
	"pacelog/internal/version"
)

// Detector runs the checks for this node, and for its peers' boots.
type Detector struct {
	*process.Context
	Dependencies

	marker         markerState
	hasDiverged    bool // some replica has, in this boot
	voterPolling   voterPolling
	floorTransfers floorTransfers
	// advancedPeers includes every peer with an unsaved sequence.
	advancedPeers []*peers.Peer
	// savedVersion is the cluster version at which the positions were last saved together.
	savedVersion    version.Cluster
	historyStep     int
	observedCatalog *controller.Catalog
	requiredCatalog replica.Version // by a witness of this boot
}

// Init must precede any other call.
func (d *Detector) Init(context *process.Context, dependencies Dependencies) {
	d.Context, d.Dependencies = context, dependencies
}

// groupState is this package's state for one replica.
type groupState struct {
	verification replicaState // changed only by applyEvent
	voteFloor    voteFloorState
	isSuspended  bool // see ApplyRequirement
}

var groupKey = attachment.Register[groupState](&group.Registry)

func getState(g *group.Group) *groupState { return groupKey.Get(g.Attachments) }

// peerState is this package's state for one peer.
type peerState struct {
	positionFields
	position           peerWALPosition
	previousPosition   peerWALPosition // before bootID was accepted
	savedSequence      uint64
	hasAdvanced        bool // is in advancedPeers
	contradictedBootID uint64
	announcementEnd    time.Duration // see announceRequirement
	// openCheckCount is the number of steps until this node confirms bootID; see VerifyBoot.
	openCheckCount int
	copyBoots      []datadir.Boot // the history of bootID, if that boot started from a copy
	// confirmingIncarnation is the peer's incarnation that has confirmed this node's boot, or 0. It stays set
	// when the peer restarts.
	confirmingIncarnation ids.Incarnation
}

var peerKey = attachment.Register[peerState](&peers.Registry)

func getPeerState(p *peers.Peer) *peerState { return peerKey.Get(p.Attachments) }

func (d *Detector) StartChecks() {
	d.Calls.RegisterHandler(methodGetPosition, d.servePosition)
	d.Calls.RegisterHandler(methodGetVoterStates, d.serveVoterStates)
	d.Calls.RegisterHandler(methodReadFloorLog, d.serveFloorLog)
	d.Calls.RegisterHandler(methodListIsolatedGroups, d.serveIsolatedGroups)
	d.Calls.RegisterHandler(methodCompareHistories, d.compareHistories)
}

func (d *Detector) TickChecks() {
	d.saveNewFields()
	d.tickMarker()
	d.tickVoteFloors()
	d.tickDivergence()
	d.tickHiddenDisks()
}

func (d *Detector) GetConfirmingIncarnation(p *peers.Peer) ids.Incarnation {
	return getPeerState(p).confirmingIncarnation
}

func (d *Detector) GetContradictedBootID(p *peers.Peer) uint64 {
	return getPeerState(p).contradictedBootID
}
