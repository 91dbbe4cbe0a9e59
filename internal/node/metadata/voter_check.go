package metadata

import (
	"encoding/json"
	"slices"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/rpc"
	"pacelog/internal/raft"
	"pacelog/internal/transport"
	"pacelog/internal/version"
)

// ConfirmTopicNames reports whether no name in the local catalog had passed to a newer topic before the call. It needs
// no metadata leader: a name is reserved until a majority of offsetsGroup, a local group of the offsets topic, knows of
// the deletion. A metadata leader of release 0.3.0 does not wait for that.
func (s *Service) ConfirmTopicNames(offsetsGroup ids.Group, done func(isConfirmed bool)) {
	s.Loop.Post(func() {
		g := s.Groups.FindGroup(offsetsGroup)
		if g == nil || len(g.GetMembership().Members) == 0 || slices.ContainsFunc(s.GetCatalog().GetNodeIDs(), s.mayRunPreviousRelease) {
			done(false)
			return
		}
		membership, local := g.GetMembership(), s.GetCatalogVersion()
		hasNoNewerCatalog, openCount, isDone := map[ids.Node]bool{}, len(membership.Members), false
		for _, member := range membership.Members {
			s.Calls.StartCall(member.Node, transport.Control, methodGetCatalogVersion, rpc.EncodeJSON(local), propagationCallTimeout, func(result rpc.Result) {
				var versions catalogVersions
				hasNoNewerCatalog[member.Node] = json.Unmarshal(result.Payload, &versions) == nil &&
					versions.Published.Number > 0 && !local.IsBefore(versions.Published)
				hasQuorum := membership.HasQuorum(func(voter raft.Member) bool { return hasNoNewerCatalog[voter.Node] })
				if openCount--; !isDone && (hasQuorum || openCount == 0) {
					isDone = true
					done(hasQuorum)
				}
			})
		}
	})
}

// mayRunPreviousRelease also holds for a node that has sent this process no heartbeat.
func (s *Service) mayRunPreviousRelease(id ids.Node) bool {
	if s.Directory.GetClusterVersion() > version.Cluster3 || id == s.Config.ID || s.GetCatalog().Nodes[id].State == controller.NodeDecommissioned {
		return false
	}
	p := s.Peers.FindPeer(id)
	return p == nil || p.GetMaxClusterVersion() <= version.Cluster3
}
