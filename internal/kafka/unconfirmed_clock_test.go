package kafka

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node"
)

// unconfirmedNode has no cluster time until isConfirmed is set.
type unconfirmedNode struct {
	*fakeNode
	isConfirmed atomic.Bool
}

func (n *unconfirmedNode) GetClusterTime() time.Time {
	if !n.isConfirmed.Load() {
		return time.Time{}
	}
	return n.fakeNode.GetClusterTime()
}

func startUnconfirmedHarness(t *testing.T) (*harness, *unconfirmedNode) {
	n := &unconfirmedNode{}
	return startHarness(t, func(fake *fakeNode, config *Config) { n.fakeNode, config.Node = fake, n }), n
}

func TestUnconfirmedClockExpiresNoOffset(t *testing.T) {
	h, n := startUnconfirmedHarness(t)
	n.isConfirmed.Store(true)
	c := h.newConsumer()
	requireCode(t, nil, c.commit(3))
	n.isConfirmed.Store(false)
	n.clockError.Store(-int64(expiredAge))
	h.requireOffsetAfterSweep(c, 3)
}

func TestCommitUnderAnUnconfirmedClockAgesFromTheConfirmation(t *testing.T) {
	h, n := startUnconfirmedHarness(t)
	c := h.newConsumer()
	n.clockError.Store(int64(expiredAge))
	requireCode(t, nil, c.commit(3))
	n.clockError.Store(0)
	h.requireOffsetAfterSweep(c, 3)

	var isWritten atomic.Bool
	n.setAppendHandler(func(request *node.AppendRequest) {
		n.commit(request)
		isWritten.Store(true)
	})
	n.isConfirmed.Store(true)
	h.requireOffsetAfterSweep(c, 3)
	require.Eventually(t, isWritten.Load, testTimeout/2, pollInterval)
	n.clockError.Store(-int64(expiredAge))
	h.requireDeletionBySweep(c)
}
