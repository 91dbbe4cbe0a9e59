package node

import (
	"pacelog/internal/ids"
	"pacelog/internal/node/transactions"
)

// ListCommits is transactions.Service.ListCommits.
func (n *Node) ListCommits(id ids.Group, query transactions.CommitQuery, done func(*transactions.Commits, error)) {
	n.transactions.ListCommits(id, query, done)
}

// GetReplicasReport is status.Reporter.GetReplicasReport.
func (n *Node) GetReplicasReport(groups []ids.Group, done func(*Report)) {
	n.status.GetReplicasReport(groups, done)
}

// ListFencedPeers is recovery.Service.ListFencedPeers.
func (n *Node) ListFencedPeers() []ids.Node { return n.recovery.ListFencedPeers() }
