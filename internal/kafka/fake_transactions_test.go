package kafka

import (
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/node/transactions"
)

// unfinalizedTransactions is the coordinator of a cluster below version 5. test/kafka covers the real one.
type unfinalizedTransactions struct{}

func (*fakeNode) GetTransactions() node.Transactions { return unfinalizedTransactions{} }

func (unfinalizedTransactions) FindCoordinatorGroup(string) ids.Group { return 0 }

func (unfinalizedTransactions) CreateTopic() error { return transactions.ErrNotFinalized }

func (unfinalizedTransactions) InitProducer(_ transactions.InitRequest, done func(transactions.Producer, error)) {
	done(transactions.NoProducer, node.ErrNotLeader)
}

func (unfinalizedTransactions) AddGroups(_ transactions.AddRequest, done func(error)) {
	done(node.ErrNotLeader)
}

func (unfinalizedTransactions) EndTransaction(_ transactions.EndRequest, done func(transactions.Producer, error)) {
	done(transactions.NoProducer, node.ErrNotLeader)
}

func (unfinalizedTransactions) DescribeTransaction(_ string, done func(transactions.Description, error)) {
	done(transactions.Description{}, node.ErrNotLeader)
}

func (unfinalizedTransactions) ListTransactions(done func([]transactions.Description, error)) {
	done(nil, nil)
}

func (unfinalizedTransactions) ListGroupTransactions(_ ids.Group, done func([]transactions.Description, error)) {
	done(nil, node.ErrUnavailable)
}

func (unfinalizedTransactions) AbortTransaction(_ ids.Group, _ transactions.Producer, _ transactions.OperatorPermit, done func(error)) {
	done(node.ErrTransactionState)
}
