package node

import (
	"pacelog/internal/ids"
	"pacelog/internal/node/transactions"
)

// ListCommits is transactions.Service.ListCommits.
func (n *Node) ListCommits(id ids.Group, query transactions.CommitQuery, done func(*transactions.Commits, error)) {
	n.transactions.ListCommits(id, query, done)
}
