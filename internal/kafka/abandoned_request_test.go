package kafka

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/node"
)

func closeClientOutput(t *testing.T, h *harness, c *client) {
	require.NoError(t, c.Conn.(*net.TCPConn).CloseWrite())
	require.Eventually(t, func() bool { return hasClosedClient(h.server) }, testTimeout, pollInterval)
}

func TestCommitBehindAnotherRequestOfAClosedConnectionYieldsOnlyToALaterCommit(t *testing.T) {
	for _, hasLaterCommit := range []bool{false, true} {
		gates, gate := make(chan chan struct{}, 1), make(chan struct{})
		h := startHarness(t, func(n *fakeNode, config *Config) { config.Node = delayedConfirmationNode{n, gates} })
		c, other := h.newConsumer(), h.newConsumer()
		requireCode(t, nil, c.commit(1))
		gates <- gate
		metadata := newMetadata(12, testTopic)
		other.send(metadata)
		other.send(other.newCommit(2))
		require.Eventually(t, func() bool { return len(gates) == 0 }, testTimeout, pollInterval)
		closeClientOutput(t, h, other.client)
		expectedOffset := int64(2)
		if waitForArrivalTolerance(t); hasLaterCommit {
			expectedOffset = 4
			requireCode(t, nil, c.commit(4))
		}
		close(gate)
		receive[kmsg.Response](other.client, metadata)
		other.finishCommit()
		c.requireOffset(expectedOffset)
	}
}

// delayedLookupNode answers one linearizable lookup late for each channel in gates, once that channel is closed.
type delayedLookupNode struct {
	*fakeNode
	gates chan chan struct{}
}

func (n delayedLookupNode) StartLookup(lookup *node.Lookup) {
	gates := n.gates
	if lookup.Consistency != node.Linearizable {
		gates = nil
	}
	select {
	case gate := <-gates:
		go func() {
			<-gate
			n.fakeNode.StartLookup(lookup)
		}()
	default:
		n.fakeNode.StartLookup(lookup)
	}
}

// commitDuringGroupDeletion commits offset 4 while a DeleteGroups waits for the group before testGroup. It returns the
// offset that is stored after both.
func commitDuringGroupDeletion(t *testing.T, isClosed bool) int64 {
	gates, gate := make(chan chan struct{}, 1), make(chan struct{})
	h := startHarness(t, func(n *fakeNode, config *Config) { config.Node = delayedLookupNode{n, gates} })
	c, other := h.newConsumer(), h.connect()
	for _, group := range []string{"other", testGroup} {
		commit := c.newCommit(1)
		commit.Group = group
		c.send(commit)
		requireCode(t, nil, c.finishCommit())
	}
	requireCode(t, nil, exchange[*kmsg.ListGroupsResponse](other, &kmsg.ListGroupsRequest{}).ErrorCode) // all shards have loaded
	gates <- gate
	deletion := &kmsg.DeleteGroupsRequest{Groups: []string{"other", testGroup}}
	other.send(deletion)
	require.Eventually(t, func() bool { return len(gates) == 0 }, testTimeout, pollInterval)
	if isClosed {
		closeClientOutput(t, h, other)
	}
	requireCode(t, nil, c.commit(4))
	close(gate)
	results := receive[*kmsg.DeleteGroupsResponse](other, deletion).Groups
	requireCode(t, nil, results[0].ErrorCode)
	require.Equal(t, isClosed, results[1].ErrorCode != 0)
	return c.fetchOffset().Offset
}

func TestDeletionOfSeveralGroupsEndsWhenItsClientCloses(t *testing.T) {
	require.EqualValues(t, 4, commitDuringGroupDeletion(t, true))
}

func TestDeletionOfSeveralGroupsOnAnOpenConnectionDeletesAConcurrentCommit(t *testing.T) {
	require.EqualValues(t, -1, commitDuringGroupDeletion(t, false))
}
