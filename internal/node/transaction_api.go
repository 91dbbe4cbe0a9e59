package node

import (
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/transactions"
)

// Transactions is the node's side of Kafka's transaction requests. Each method is documented on transactions.Service,
// and any goroutine may call it.
type Transactions interface {
	FindCoordinatorGroup(transactionalID string) ids.Group
	CreateTopic() error
	InitProducer(request transactions.InitRequest, done func(transactions.Producer, error))
	AddGroups(request transactions.AddRequest, done func(error))
	EndTransaction(request transactions.EndRequest, done func(transactions.Producer, error))
	DescribeTransaction(transactionalID string, done func(transactions.Description, error))
	ListTransactions(done func([]transactions.Description, error))
	ListGroupTransactions(id ids.Group, done func([]transactions.Description, error))
	AbortTransaction(id ids.Group, producer transactions.Producer, permit transactions.OperatorPermit, done func(error))
}

// GetTransactions returns the coordinator of the transactional IDs whose groups this node leads.
func (n *Node) GetTransactions() Transactions { return &n.transactions }

// AwaitCommitMarker is documented on transactions.Service. Any goroutine may call it.
func (n *Node) AwaitCommitMarker(group ids.Group, producerID, offset int64, timeout time.Duration, done func(error)) {
	n.transactions.AwaitCommitMarker(group, producerID, offset, timeout, done)
}
