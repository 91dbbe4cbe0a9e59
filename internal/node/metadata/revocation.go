package metadata

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/node/rpc"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
	"pacelog/internal/transport"
)

const errRevocationUnconfirmed unconfirmedError = "the change is committed, but the metadata leader changed before " +
	"every running node had stored it"

// awaitAccessChange follows the commit of a change to users or rights, which must apply to the next request on any node.
// A grant does not wait for an unreachable node, which refuses the new access retriably. A revocation does not succeed
// beside one, because a stopped node and one behind a firewall look the same from here.
func (s *Service) awaitAccessChange(committed commandReply, isRevocation, revokesCertificates bool, done func(unconfirmedError)) {
	s.awaitInStepReplicas(func(unconfirmed unconfirmedError) {
		if unconfirmed != "" {
			done(unconfirmed)
			return
		}
		s.awaitNodes(committed, isRevocation, revokesCertificates, s.Now()+propagationTimeout, done)
	})
}

// awaitNodes is the part of awaitAccessChange that any node can do.
func (s *Service) awaitNodes(committed commandReply, isRevocation, revokesCertificates bool, deadline time.Duration, done func(unconfirmedError)) {
	required := s.getReplyVersion(committed)
	p := &publication{required: required, isRevocation: isRevocation, deadline: deadline}
	s.awaitPublication(p, s.GetCatalog().GetNodeIDs(), func() {
		lagging := p.lagging
		if isRevocation && s.Config.HasAuthentication {
			lagging = append(lagging, slices.DeleteFunc(p.unreachable, func(id ids.Node) bool { return s.hasEndedLogins(id, required, revokesCertificates) })...)
		}
		slices.Sort(lagging)
		switch {
		case len(lagging) == 0 && len(p.replaced) > 0:
			done(unconfirmedError(fmt.Sprintf("the change is committed, but the servers that nodes %v have replaced may still lead a group, and accept "+
				"the previous access; stop them, and repeat the command after 'pacelog group recover' of each group without a leader",
				slices.Sorted(slices.Values(p.replaced)))))
		case len(lagging) == 0 && isRevocation && p.leaseExpiry > s.Now():
			s.Loop.After(p.leaseExpiry-s.Now(), func() { done("") })
		case len(lagging) == 0:
			done("")
		case isRevocation:
			done(unconfirmedError(fmt.Sprintf("the change is committed, but nodes %v have not confirmed it, and may accept the previous access; "+
				"repeat the command once they are reachable or decommissioned", lagging)))
		default:
			done(unconfirmedError(fmt.Sprintf("the change is committed, but nodes %v have not applied it yet", lagging)))
		}
	})
}

// hasEndedLogins reports that the node is decommissioned, so that its loginLease expires, or that it has stopped and its next process will have the
// change at required. That process admits a certificate to a recovery before it has the change.
func (s *Service) hasEndedLogins(id ids.Node, required replica.Version, revokesCertificates bool) bool {
	catalog := s.GetCatalog()
	process, registered := catalog.GetProcess(id), catalog.Nodes[id]
	return registered != nil && registered.State == controller.NodeDecommissioned ||
		!revokesCertificates && process.IsStopped && process.Generation == required.Generation && !s.lacksVersion(required)
}

// publication is the state of awaitPublication.
type publication struct {
	required     replica.Version
	isRevocation bool
	deadline     time.Duration

	lagging, unreachable []ids.Node
	// replaced are the nodes whose previous processes may hold a loginLease indefinitely. It is empty unless isRevocation.
	replaced []ids.Node
	// leaseExpiry is the time from which no removed process holds a loginLease from a node that has answered.
	leaseExpiry time.Duration
}

// awaitPublication asks nodes until each has published p.required or is unreachable by any route, or until p.deadline.
func (s *Service) awaitPublication(p *publication, nodes []ids.Node, done func()) {
	p.lagging, p.replaced = nil, nil
	openCount, payload := len(nodes), rpc.EncodeJSON(p.required)
	for _, id := range nodes {
		s.Indirect.CallWithRouteSearch(id, transport.Control, methodGetCatalogVersion, payload, propagationCallTimeout, func(result rpc.Result) {
			var versions catalogVersions
			switch {
			case p.isRevocation && s.isPredecessorAnnounced(id):
				p.replaced = append(p.replaced, id)
			case result.Err == nodeerr.ErrUnavailable:
				p.unreachable = append(p.unreachable, id)
			case json.Unmarshal(result.Payload, &versions) != nil || versions.Published.IsBefore(p.required):
				p.lagging = append(p.lagging, id)
			case versions.MayPredecessorLead && p.isRevocation: // It is asked again, because a new group may be about to start.
				p.replaced = append(p.replaced, id)
			}
			p.leaseExpiry = max(p.leaseExpiry, s.Now()+min(time.Duration(versions.LeaseWaitMillis)*time.Millisecond, maxLoginLeaseWait))
			switch openCount--; {
			case openCount > 0:
			case len(p.lagging)+len(p.replaced) == 0 || s.IsStopped() || s.Now() >= p.deadline:
				done()
			default:
				s.Loop.After(propagationRetryDelay, func() { s.awaitPublication(p, slices.Concat(p.lagging, p.replaced), done) })
			}
		})
	}
}

// awaitInStepReplicas follows the commit of a revocation, which a recovery from any survivor must not undo. It waits
// until each replica of the catalog has synced it or is no longer in step, which takes at most about a second.
func (s *Service) awaitInStepReplicas(done func(unconfirmedError)) {
	g := s.Groups.FindGroup(ids.MetadataGroup)
	if g == nil {
		done(errRevocationUnconfirmed)
		return
	}
	index, term := g.GetCommitIndex(), g.GetTerm()
	var pollReplicas func()
	pollReplicas = func() {
		if g.IsClosed || g.GetLeaderTerm() != term {
			done(errRevocationUnconfirmed)
			return
		}
		isStored := true
		g.VisitProgress(func(progress raft.Progress) {
			isStored = isStored && (progress.MatchIndex >= index || !progress.IsInStep)
		})
		if isStored {
			done("")
		} else {
			s.Loop.After(propagationRetryDelay, pollReplicas)
		}
	}
	pollReplicas()
}
