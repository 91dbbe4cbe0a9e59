package metadata

import (
	"encoding/json"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/rounds"
	"pacelog/internal/node/rpc"
	"pacelog/internal/transport"
)

const (
	// backgroundCheckTimeout bounds a confirmation for which no client waits. The loss of the link ends it earlier.
	backgroundCheckTimeout = 15 * time.Second
	replicaCheckInterval   = time.Second
)

// replicaCheck compares the local replica with the metadata leader while their link is too slow for it to be in step.
type replicaCheck struct {
	isOpen           bool
	nextTime, expiry time.Duration
}

// ConfirmCatalogInBackground is ConfirmCatalog for work that no client waits for. It also succeeds over a link whose
// round trip exceeds access.ConfirmationTimeout.
func (s *Service) ConfirmCatalogInBackground(done func(isConfirmed, isBehind bool)) {
	s.ConfirmCatalog(func(isConfirmed, isBehind bool) {
		leader := s.Indirect.GetClientGroupView(ids.MetadataGroup).Leader
		if isConfirmed || leader == ids.NoNode || s.IsStopped() {
			done(isConfirmed, isBehind)
			return
		}
		s.awaitCatalogEnd(leader, s.catchUpWith, func(hasAnswer, isReached bool) {
			done(isReached, !isReached && (hasAnswer || isBehind))
		})
	})
}

// awaitCatalogEnd asks leader for the confirmed end of its log, and waits until hasReached accepts that.
func (s *Service) awaitCatalogEnd(leader ids.Node, hasReached func(commandReply) bool, done func(hasAnswer, isReached bool)) {
	deadline := s.Now() + backgroundCheckTimeout
	s.Indirect.CallByAnyRoute(leader, transport.Control, methodGetCatalogEnd, nil, backgroundCheckTimeout, func(result rpc.Result) {
		var reply commandReply
		if json.Unmarshal(result.Payload, &reply) != nil || reply.Offset <= 0 {
			done(false, false)
			return
		}
		var pollCatalog func()
		pollCatalog = func() {
			if isReached := hasReached(reply); isReached || s.Now() >= deadline || s.IsStopped() {
				done(true, isReached)
			} else {
				s.Loop.After(rounds.LivenessPollInterval, pollCatalog)
			}
		}
		pollCatalog()
	})
}

// IsReplicaCaughtUp reports that the local replica of the metadata group is in step, or trails its leader only by the
// delay of their link: it has no gap, and has applied what the leader had confirmed at the latest check.
func (s *Service) IsReplicaCaughtUp() bool {
	g := s.Groups.FindGroup(ids.MetadataGroup)
	return g != nil && (g.IsInStep() || s.hasPassedReplicaCheck())
}

// IsCatalogCaughtUp is IsCatalogFresh, and also holds behind a slow link, where the catalog can be seconds older.
func (s *Service) IsCatalogCaughtUp() bool { return s.IsCatalogFresh() || s.hasPassedReplicaCheck() }

func (s *Service) hasPassedReplicaCheck() bool {
	return s.Now() < s.replicaCheck.expiry && s.findSlowLeader() != ids.NoNode
}

// findSlowLeader returns the metadata leader if the local replica follows it, without a gap, over a delayed link.
func (s *Service) findSlowLeader() ids.Node {
	g := s.Groups.FindGroup(ids.MetadataGroup)
	if g == nil || g.GetLeader() == ids.NoNode || g.GetLeader() == s.Config.ID || !g.GetLink(g.GetLeader()).IsDelayed ||
		!g.IsComplete() {
		return ids.NoNode
	}
	return g.GetLeader()
}

func (s *Service) tickReplicaCheck() {
	check, leader := &s.replicaCheck, s.findSlowLeader()
	if leader == ids.NoNode {
		check.expiry, check.nextTime = 0, s.Now()+replicaCheckInterval // every link counts as delayed just after it connects
		return
	}
	startTime := s.Now()
	if check.isOpen || startTime < check.nextTime || s.IsStopped() {
		return
	}
	check.isOpen, check.nextTime = true, startTime+replicaCheckInterval
	hasStored := func(reply commandReply) bool { return !s.getStoredVersion().IsBefore(s.getReplyVersion(reply)) }
	s.awaitCatalogEnd(leader, hasStored, func(_, isReached bool) {
		if check.isOpen, check.expiry = false, 0; isReached {
			// The result lasts until the next check is overdue. A pause of this process during the check ages it too.
			duration := min(s.Now()-startTime, backgroundCheckTimeout)
			check.expiry = startTime + 3*duration + 2*replicaCheckInterval
		}
	})
}
