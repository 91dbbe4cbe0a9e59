package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/diskcosts"
	"pacelog/internal/node/group"
	"pacelog/internal/node/metadata"
	"pacelog/internal/node/peers"
	"pacelog/internal/raft"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

// events implements the Events interface of each component, on the loop. A component reports what has happened, and
// this file says who acts on it, in which order.
type events struct{ *Node }

// HandlePeerMessage consumes the body of one message of a frame from an accepted boot.
func (n events) HandlePeerMessage(p *peers.Peer, lane transport.Lane, kind byte, r *wire.Reader) {
	switch kind {
	case peers.MessageRaft:
		n.replicas.ReceiveRaftMessage(p, r)
	case peers.MessageAnnouncement:
		n.routes.HandleAnnouncement(p, r)
	case peers.MessageAnnouncementRequest:
		n.routes.RepeatAnnouncements(p)
	case peers.MessageLinkProbe:
		n.leaders.HandleLinkProbe(p.ID, r)
	case peers.MessageRound:
		n.rounds.HandleRound(p, r)
	case peers.MessageRoundReply:
		n.rounds.HandleRoundReply(p, r)
	case peers.MessageQuiescenceDigest:
		n.activity.HandleDigest(p, r)
	case peers.MessageQuiescenceReply:
		n.activity.HandleDigestReply(p, r)
	case peers.MessageCatchUp:
		n.catchUp.HandleMessage(p.ID, r.Buffer)
		r.Buffer = nil
	case peers.MessageCall:
		n.calls.HandleCall(p, lane, r)
	case peers.MessageReply:
		n.calls.HandleReply(p, r)
	default:
		r.Fail()
	}
}

func (n events) HandleLiveFrameEnd(p *peers.Peer, isSent bool) { n.calls.SettleOutboxCalls(p, isSent) }

func (n events) HandleControlConnect(p *peers.Peer) { n.routes.RepeatAnnouncements(p) }

func (n events) HandlePeerRestart(p *peers.Peer) { n.routes.ForgetLeader(p.ID) }

func (n events) HandleLivenessChange(p *peers.Peer) {
	n.routes.PublishLiveness(p)
	if p.Link.IsAlive {
		n.rollback.RelayCopyBoots(p)
		n.rollback.SendHistories(p)
	} else {
		n.catchUp.HandlePeerDown(p.ID)
		n.calls.FailCalls(func(target ids.Node) bool { return target == p.ID })
	}
	if p.SharesGroup {
		n.replicas.PostGroupTick(n.activity.ActivateReplicas) // elections and probes start now, not at the next tick
	}
}

func (n events) HandleIdentityChange() {
	n.peers.ConfigureNetwork()
	n.peers.RepeatHandshakes()
}

func (n events) HandleLaterLineage(peer ids.Node, lineage datadir.Lineage) {
	n.recovery.FollowLineage(peer, lineage)
}

// HandleClusterJoin follows the durable storage of the cluster's ID.
func (n events) HandleClusterJoin() {
	n.health.StartElectionBackoff()
	n.metadata.BootstrapMetadataGroup()
	n.peers.SendHeartbeats()
	n.peers.HandleDeferredFrames()
}

func (n events) HandleCatalogChange(update metadata.CatalogUpdate) {
	catalog := update.Catalog
	n.peers.RaiseClusterVersion(catalog.ClusterVersion)
	n.rollback.ObserveCatalog(catalog, update.Change.AffectsDeletions)
	if update.Change.AffectsDeletions {
		n.routes.DropDeletedRoutes(catalog)
	}
	n.routes.AdvanceTopologyVersion()
	n.applyCatchUpLimits()
	if update.Change.AffectsNodes {
		n.peers.ConnectCatalogNodes()
	}
	n.replicas.ReconcileGroups(update.Previous, catalog, update.Change, update.LocalGroups)
}

// HandleMembershipAnnouncement takes a committed membership, which may be older than the known one.
func (n events) HandleMembershipAnnouncement(id ids.Group, membership *raft.Membership) {
	n.rollback.ObserveMembership(id, membership)
	n.replicas.RemoveIfExcluded(id, membership)
}

// HandleRouteChange lets the appends that wait for an election name the new leader.
func (n events) HandleRouteChange(id ids.Group) {
	if g := n.groups.FindGroup(id); g != nil && n.appends.HasHeldAppends(g) {
		g.MarkDirty()
	}
}

// HandleWALWriteStart may add records to the write.
func (n events) HandleWALWriteStart() { n.rollback.SaveChangedSequences() }

func (n events) HandleWALWriteEnd(duration time.Duration) {
	n.health.ObserveDiskDelay(duration)
}

func (n events) HandleStoreOpen(g *group.Group) {
	n.catchUp.AddGroup(g.ID)
	n.flusher.ScheduleFlush(g)
	n.reads.WakeReaders(g)
}

func (n events) HandleFirstGap(g *group.Group) {
	n.catchUp.AddGroup(g.ID)
	n.flusher.RequestNamedSnapshot(g)
}

func (n events) HandleGapsFilled(g *group.Group) { n.reads.WakeReaders(g) }

// FinishStop completes Stop once no file is in use.
func (n events) FinishStop() {
	if n.onStopped == nil || n.wal.IsWriting() || n.wal.IsExtending() || n.stores.GetOpenStoreCount() > 0 ||
		n.directory.IsUpdatingIdentity() || n.prober.IsActive() ||
		slices.ContainsFunc(n.costs, func(keeper diskcosts.Keeper) bool { return keeper.IsActive() }) {
		return
	}
	done := n.onStopped
	n.onStopped = nil
	var err error
	runFinalProbe := n.prober.NewFinalProbe()
	n.process.Loop.Go(func() { err = errors.Join(runFinalProbe(), n.wal.CloseLog()) }, func() { done(err) })
}

// HaltWithError stops a running node by itself; see WatchFailure.
func (n events) HaltWithError(err error) {
	n.stopComponents()
	n.err = err
	close(n.failed)
}

// ResetIncarnation stops the node at once and has the next start quarantine its data.
func (n events) ResetIncarnation(cause string) {
	n.process.Logger.Error("this node's disk has lost confirmed writes", "cause", cause)
	n.stopComponents()
	n.directory.StoreResetCause(cause, func(err error) {
		if err == nil {
			n.requestRestart(nil)
			return
		}
		n.rollback.CreateResetMarker(func(markerErr error) { n.requestRestart(errors.Join(err, markerErr)) })
	})
}

// FenceIncarnation is ResetIncarnation for a node that rejoins with lineage, and keeps its data for the operator.
func (n events) FenceIncarnation(lineage datadir.Lineage, cause string) {
	n.process.Logger.Error("fencing this node's data", "cause", cause)
	n.stopComponents()
	n.directory.StoreFence(lineage, cause, n.requestRestart)
}

// RefuseStart stops a node that must not join its cluster.
func (n events) RefuseStart(err error) {
	n.stopComponents()
	n.err = err
	close(n.failed)
}

func (n events) requestRestart(err error) {
	n.err = ErrRestart
	if err != nil {
		n.err = fmt.Errorf("quarantine data directory %s: %w", n.process.Config.DataDirectory, err)
	}
	close(n.failed)
}
