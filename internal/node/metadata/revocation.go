package metadata

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/node/rpc"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
	"pacelog/internal/transport"
	"pacelog/internal/version"
)

const errRevocationUnconfirmed unconfirmedError = "the change is committed, but the metadata leader changed before " +
	"every running node had stored it"

// awaitAccessChange follows the commit of a change to users or rights, which must apply to the next request on any node.
func (s *Service) awaitAccessChange(committed commandReply, done func(unconfirmedError)) {
	s.awaitInStepReplicas(func(unconfirmed unconfirmedError) {
		if unconfirmed != "" {
			done(unconfirmed)
		} else {
			s.awaitPublication(s.getReplyVersion(committed), s.GetCatalog().GetNodeIDs(), s.Now()+propagationTimeout, done)
		}
	})
}

// awaitPublication waits until each of nodes has published required, or refuses the call: it is then unreachable by
// any route, or runs release 0.3.0.
func (s *Service) awaitPublication(required replica.Version, nodes []ids.Node, deadline time.Duration, done func(unconfirmedError)) {
	var remaining []ids.Node
	openCount, payload := len(nodes), rpc.EncodeJSON(required)
	startCall := s.Indirect.CallWithRouteSearch
	if oldest := slices.Sorted(maps.Values(s.Peers.GetMaxClusterVersions()))[0]; oldest <= version.Cluster3 {
		startCall = s.Calls.StartCall // a node cannot copy the catalog from such a peer
	}
	for _, id := range nodes {
		startCall(id, transport.Control, methodGetCatalogVersion, payload, propagationCallTimeout, func(result rpc.Result) {
			var versions catalogVersions
			if result.Err != nodeerr.ErrUnavailable && (json.Unmarshal(result.Payload, &versions) != nil || versions.Published.IsBefore(required)) {
				remaining = append(remaining, id)
			}
			switch openCount--; {
			case openCount > 0:
			case len(remaining) == 0:
				done("")
			case s.IsStopped() || s.Now() >= deadline:
				slices.Sort(remaining)
				done(unconfirmedError(fmt.Sprintf("the change is committed, but nodes %v have not applied it yet", remaining)))
			default:
				s.Loop.After(propagationRetryDelay, func() { s.awaitPublication(required, remaining, deadline, done) })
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
