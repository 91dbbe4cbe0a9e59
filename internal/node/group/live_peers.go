package group

import (
	"pacelog/internal/ids"
	"pacelog/internal/raft"
)

// ListLivePeers returns the nodes of the other members that answer the leader. On a follower it is empty.
func (g *Group) ListLivePeers() (nodes []ids.Node) {
	if g.GetRole() != raft.Leader {
		return nil
	}
	g.VisitProgress(func(progress raft.Progress) {
		if progress.IsAlive && progress.Member.Node != g.GetSelf().Node {
			nodes = append(nodes, progress.Member.Node)
		}
	})
	return nodes
}
