package metadata

import (
	"encoding/json"

	"pacelog/internal/ids"
	"pacelog/internal/node/rpc"
	"pacelog/internal/raft"
	"pacelog/internal/transport"
)

// ConfirmTopicNames reports whether no name in the local catalog had passed to a newer topic before the call. It needs
// no metadata leader: a name is reserved until a majority of offsetsGroup, a local group of the offsets topic, knows of
// the deletion. A voter counts only if a metadata leader has confirmed its catalog since it started.
func (s *Service) ConfirmTopicNames(offsetsGroup ids.Group, done func(isConfirmed bool)) {
	s.Loop.Post(func() {
		g := s.Groups.FindGroup(offsetsGroup)
		if g == nil || len(g.GetMembership().Members) == 0 {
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
