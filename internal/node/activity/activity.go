// Package activity decides which replicas are idle, and does for them, once per peer, what their ticks and heartbeats would.
package activity

import (
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/peers"
	"pacelog/internal/node/process"
	"pacelog/internal/raft"
	"pacelog/internal/version"
)

// When a node dies or returns, idle replicas become active as others finish, so that the ticks stay short. The active set then
// grows by about activationWindow. One tick activates between minActivationCount and maxActivationCount.
const (
	activationWindow   = 1024
	minActivationCount = 32
	maxActivationCount = 512
	// minUrgentRate, per second, bounds the time until the last election starts, however slow the ticks are.
	minUrgentRate = 8000
)

// Scheduler moves replicas into and out of the active set.
type Scheduler struct {
	*process.Context
	Dependencies

	conditions nodeConditions
	hasBacklog bool          // of queued activations
	baseCount  int           // the fewest active replicas since that backlog began
	visitTime  time.Duration // of the last ActivateReplicas
}

// nodeConditions is the state of the node on which the deadlines of all idle replicas depend.
type nodeConditions struct {
	clusterVersion    version.Cluster
	settings          controller.Settings
	catalogGeneration uint64
	isDiskFull        bool
}

// Init must precede any other call.
func (s *Scheduler) Init(context *process.Context, dependencies Dependencies) {
	s.Context, s.Dependencies = context, dependencies
}

func (s *Scheduler) getConditions() nodeConditions {
	return nodeConditions{
		s.Directory.GetClusterVersion(), s.Metadata.GetCatalog().Settings, s.Metadata.GetCatalogVersion().Generation, s.Disk.IsFull(),
	}
}

// ActivateReplicas precedes all periodic work on the replicas.
func (s *Scheduler) ActivateReplicas() {
	activeCount := len(s.Groups.ListActiveGroups())
	if !s.hasBacklog || activeCount < s.baseCount {
		s.baseCount = activeCount
	}
	observed := s.Peers.ListActivePeers()
	if s.IsDue(peers.SlowHeartbeatInterval, 0) {
		observed = s.Peers.ListPeers() // a learner that returns may get sparse heartbeats at once
	}
	for _, p := range observed {
		s.observeLink(p)
	}
	if conditions := s.getConditions(); conditions != s.conditions {
		s.conditions = conditions
		for _, g := range s.Groups.ListGroups() {
			s.Groups.QueueActivation(g)
		}
	}
	// The peers activate replicas of this node too, so each takes a part of the room.
	roomCount := maxActivationCount
	if s.hasBacklog {
		roomCount = (activationWindow + s.baseCount - activeCount) / 4
	}
	minUrgentCount := min(int(minUrgentRate*(s.Now()-s.visitTime).Seconds()), maxImmediateElectionCount)
	s.visitTime = s.Now()
	s.hasBacklog = s.Groups.ActivateQueuedGroups(min(max(roomCount, minActivationCount), maxActivationCount), minUrgentCount)
	s.Groups.ExpireTimers(maxActivationCount / 2)
}

// DeactivateReplicas follows all periodic work on the replicas.
func (s *Scheduler) DeactivateReplicas() {
	s.Groups.DeactivateGroups(func(g *group.Group) (time.Duration, group.IdleTotals) {
		deadline, _ := s.getDeadline(g)
		if deadline <= s.Now() || g.IsPinOld() && !s.Flusher.IsSyncQueued(g) {
			return 0, group.IdleTotals{}
		}
		return deadline, s.computeTotals(g)
	})
}

// getDeadline returns the time before which no component has anything to do for a quiescent replica, and which one does then.
func (s *Scheduler) getDeadline(g *group.Group) (deadline time.Duration, source any) {
	if g.ID == ids.MetadataGroup || g.Config == nil || len(g.GetGaps()) > 0 || g.NeedsRefresh() || g.GetWaiterCount() > 0 ||
		g.LedTerm != g.GetLeaderTerm() || g.HasNewMembership() || s.Disk.IsFull() {
		return 0, g
	}
	deadline = raft.NoDeadline
	for _, component := range s.Components {
		if next := component.GetIdleDeadline(g); next < deadline {
			if deadline, source = next, component; deadline <= s.Now() {
				break
			}
		}
	}
	return deadline, source
}

func (s *Scheduler) computeTotals(g *group.Group) group.IdleTotals {
	totals := group.IdleTotals{
		UnsyncedBytes: s.Flusher.CountUnsyncedBytes(g), RebaseBytes: s.Flusher.CountRebaseBytes(g),
		ProducerBytes: g.GetProducerBytes(), ProducerTableBytes: g.GetProducerTableBytes(),
	}
	if s.Flusher.IsSyncQueued(g) {
		totals.SyncQueuedBytes = totals.UnsyncedBytes
	}
	if g.LedTerm != 0 {
		totals.LeaderCount, totals.LeaderByteRate = 1, int64(g.ByteRate.PerSecond)
	}
	return totals
}
