package kafka

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/node/transactions"
)

// endRecordingNode coordinates every transactional ID, and passes each EndTxn to a channel.
type endRecordingNode struct {
	*fakeNode
	unfinalizedTransactions
	ends chan transactions.EndRequest
}

func (n endRecordingNode) GetTransactions() node.Transactions { return n }

func (endRecordingNode) FindCoordinatorGroup(string) ids.Group { return 2 }

func (n endRecordingNode) EndTransaction(end transactions.EndRequest, done func(transactions.Producer, error)) {
	n.ends <- end
	done(end.Producer, nil)
}

func TestEndOfACoordinatorsTermLeavesNoUnrepeatableClientOnARefusedConnection(t *testing.T) {
	t.Parallel()
	ends := make(chan transactions.EndRequest, 1)
	h := startHarness(t, func(n *fakeNode, config *Config) { config.Node = endRecordingNode{fakeNode: n, ends: ends} })
	endTransaction := func(c *client) time.Duration {
		exchange[*kmsg.EndTxnResponse](c, &kmsg.EndTxnRequest{Version: 1, TransactionalID: "pipeline", Commit: true})
		return (<-ends).ProduceTime
	}
	idle, named := h.connect(), h.connectLibrary("librdkafka")
	require.Zero(t, endTransaction(idle))
	require.Zero(t, endTransaction(named))
	h.node.electLeader(2)
	idle.requireClosed()
	require.Zero(t, endTransaction(named), "a client that repeats its EndTxn keeps its connection")
}

func TestConnectionThatDeliversARequestAfterACoordinatorsTermIsTrusted(t *testing.T) {
	h := startHarness(t, func(n *fakeNode, config *Config) { config.Node = endRecordingNode{fakeNode: n} })
	c := &connection{server: h.server} // unlisted, so only the test settles it
	c.noteCoordinatorUse("pipeline")
	c.noteRequest()
	h.server.settleFormerCoordinators([]*connection{c})
	h.node.electLeader(2)
	h.server.settleFormerCoordinators([]*connection{c})
	require.Zero(t, c.getLiveTime(), "a request from before the end of the term proves nothing")
	c.noteRequest()
	h.server.settleFormerCoordinators([]*connection{c})
	require.Positive(t, c.getLiveTime())
}
