package node

import (
	"slices"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

const controlEntryTimeout = 10 * time.Second

// proposeDecisions proposes the leader's decisions: membership steps, retention and producer expiry.
func (g *group) proposeDecisions() {
	n := g.node
	if !g.CanPropose() || !g.IsEstablishedLeader() || g.placement == nil || g.config == nil || !n.IsCatalogCurrent() {
		return
	}
	now := n.getClusterTime().earliest.UnixMilli()
	g.isLeaving = g.Reconfigure(g.getPlacements(), now)
	if !n.isDue(time.Second, uint64(g.id)) {
		return
	}
	if n.IsIsolated() && !slices.ContainsFunc(n.peerList, (*peer).hasClock) {
		now = 0 // Nothing is old by one unconfirmed clock. Limits on size still apply.
	}
	settings := g.getDeletionSettings()
	g.proposeProducerExpiry(now, settings.ProducerExpiry, settings.NamedProducerExpiry)
	// A catalog that is catching up may be about to bring settings that the group has not stored yet.
	isMetadataDown := n.GetGroupView(ids.MetadataGroup).Leader == ids.NoNode
	if g.store != nil && !g.maintaining.isDeciding && (n.isCatalogFresh() || isMetadataDown) {
		g.decideRetention(now, settings.Config)
	}
}

// getPlacements returns where the group's replicas should be. A node that has taken a new incarnation gets
// a new replica, without any change to the catalog.
func (g *group) getPlacements() []raft.Placement {
	n, catalog := g.node, g.node.catalog.Load()
	nodes := g.placement.Voters
	if g.id == ids.MetadataGroup {
		nodes = nil
		for id, registered := range catalog.Nodes {
			// A decommissioned node stays a learner while it runs, or it might never learn that it is done.
			if registered.State != controller.NodeDecommissioned || slices.Contains(g.placement.Voters, id) || n.getPeer(id).link.IsAlive {
				nodes = append(nodes, id)
			}
		}
		slices.Sort(nodes)
	}
	placements := make([]raft.Placement, len(nodes))
	for i, id := range nodes {
		placement := raft.Placement{Node: id, IsVoter: slices.Contains(g.placement.Voters, id)}
		if registered := catalog.Nodes[id]; registered != nil {
			placement.Incarnation = registered.Incarnation
		}
		for _, member := range g.GetMembership().Members {
			if member.Node == id {
				placement.Incarnation = member.Incarnation
			}
		}
		if p := n.getPeer(id); id == n.config.ID {
			placement.Incarnation = n.identity.Incarnation
		} else if p.link.IsAlive && p.cluster == n.identity.Cluster {
			placement.Incarnation = p.link.Incarnation
		}
		placements[i] = placement
	}
	return placements
}

// getPurgePoint returns the next purge point if it is old enough and every member has compacted through
// it. Otherwise a replica could copy a record from one source and miss its tombstone at the next.
func (g *group) getPurgePoint(now, deleteRetentionMillis int64) int64 {
	state := g.GetState()
	compactedThrough := max(g.GetCoverage().CompactedThrough, state.LogStart)
	g.VisitProgress(func(progress raft.Progress) {
		if compactedThrough = min(compactedThrough, progress.Status.CompactedThrough); !progress.Status.IsComplete {
			compactedThrough = 0
		}
	})
	if now-state.PurgeCandidateTime < deleteRetentionMillis || compactedThrough < state.PurgeCandidate {
		return 0
	}
	return state.PurgeCandidate
}

func (g *group) decideRetention(now int64, config controller.TopicConfig) {
	state, coverage := g.GetState(), g.GetCoverage()
	var proposed replica.Retention
	// A gap only makes the store look smaller and younger, so deletion goes on; the gap may never be filled.
	mayCompact := config.Compact && len(g.GetGaps()) == 0
	if mayCompact {
		proposed.PurgePoint = g.getPurgePoint(now, config.DeleteRetentionMillis)
	}
	retainBytes := config.CompactionRetainBytes
	needsCompaction := mayCompact && max(coverage.CompactedThrough, state.LogStart) >= state.CompactionPoint &&
		coverage.UncompactedBytes > retainBytes+getCompactionSlack(retainBytes)
	keptBytes := g.getBytesAfterPass(retainBytes)
	isTooLarge := config.Delete && config.RetentionBytes >= 0 && coverage.RawBytes > config.RetentionBytes
	oldestOffset := state.LogStart
	if gaps := g.GetGaps(); len(gaps) > 0 && gaps[0].Start == oldestOffset {
		oldestOffset = gaps[0].End
	}
	oldestTime := g.store.EstimateAppendTime(oldestOffset)
	isTooOld := config.Delete && config.RetentionMillis >= 0 && oldestTime != 0 && oldestTime < now-config.RetentionMillis
	if !needsCompaction && !isTooLarge && !isTooOld && proposed.PurgePoint <= state.PurgePoint {
		return
	}
	g.maintaining.isDeciding = true
	g.runStoreJob(iosched.Flush, vfs.Alignment, func(store *segment.Store) (total vfs.Usage, err error) {
		find := func(isNeeded bool, offset *int64, search func(int64) (int64, vfs.Usage, error), argument int64) {
			if isNeeded && err == nil {
				found, usage, searchErr := search(argument)
				total.Add(usage)
				*offset, err = max(*offset, found), searchErr
			}
		}
		find(needsCompaction, &proposed.CompactionPoint, store.FindOffsetBySize, keptBytes)
		find(isTooLarge, &proposed.LogStart, store.FindOffsetBySize, config.RetentionBytes)
		find(isTooOld, &proposed.LogStart, store.FindOffsetByAge, now-config.RetentionMillis)
		return total, err
	}, func(err error) {
		// The settings may have changed during the search.
		if err != nil || g.config == nil || g.getDeletionSettings().Config != config {
			proposed = replica.Retention{}
		}
		g.proposeRetention(proposed, func(error) { g.maintaining.isDeciding = false })
	})
}

func (g *group) proposeRetention(proposed replica.Retention, done func(error)) {
	switch current := g.GetState().Retention; {
	case g.isClosed || !g.CanPropose():
		done(ErrNotLeader)
	case proposed.LogStart <= current.LogStart && proposed.CompactionPoint <= current.CompactionPoint && proposed.PurgePoint <= current.PurgePoint:
		done(nil)
	default:
		g.ProposeRetention(proposed, g.node.now()+controlEntryTimeout, replica.CompleterFunc(func(outcome replica.Outcome) { done(outcome.Err) }))
	}
}

// DeleteRecords, on the leader, commits a log start of at least offset; -1 means the log end.
func (n *Node) DeleteRecords(id ids.Group, offset int64, done func(error)) {
	n.loop.Post(func() {
		n.confirmAccess(id, Linearizable, NoTerm, func(g *group, err error) {
			switch {
			case err != nil:
				done(err)
			case offset < -1 || offset > g.GetState().NextOffset:
				done(ErrOffsetOutOfRange)
			case offset == -1:
				g.proposeRetention(replica.Retention{LogStart: g.GetState().NextOffset}, done)
			default:
				g.proposeRetention(replica.Retention{LogStart: offset}, done)
			}
		})
	})
}

// CompactGroup, on the leader, commits a compaction point that keeps the newest retainBytes whole.
func (n *Node) CompactGroup(id ids.Group, retainBytes int64, done func(error)) {
	n.loop.Post(func() {
		n.confirmAccess(id, Linearizable, NoTerm, func(g *group, err error) {
			switch {
			case err != nil:
				done(err)
			case g.config == nil || !g.getDeletionSettings().Config.Compact:
				done(&controller.Error{Code: controller.CodeInvalidConfig, Message: "the topic's cleanup.policy does not include compact"})
			case retainBytes == 0:
				g.proposeRetention(replica.Retention{CompactionPoint: g.GetState().NextOffset}, done)
			case g.store == nil || len(g.GetGaps()) > 0:
				done(ErrUnavailable)
			default:
				var point int64
				storedRetainBytes := max(0, retainBytes-int64(g.GetUnflushedBytes()))
				g.runStoreJob(iosched.Flush, vfs.Alignment, func(store *segment.Store) (usage vfs.Usage, err error) {
					point, usage, err = store.FindOffsetBySize(storedRetainBytes)
					return usage, err
				}, func(err error) {
					if err != nil {
						done(ErrUnavailable)
						return
					}
					g.proposeRetention(replica.Retention{CompactionPoint: point}, done)
				})
			}
		})
	})
}
