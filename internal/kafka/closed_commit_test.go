package kafka

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// The client's kernel answers the first response with a reset, so the later responses cannot be written.
func TestLastOfManyCommitsBeforeACloseIsStored(t *testing.T) {
	t.Parallel()
	const lastOffset = 20
	h := startHarness(t)
	closing, other := h.newConsumer(), h.newConsumer()
	requireCode(t, nil, closing.commit(1))
	h.runWithBlockedLoop(func() {
		for offset := range int64(lastOffset) {
			closing.send(&kmsg.HeartbeatRequest{Group: testGroup})
			closing.send(closing.newCommit(offset + 1))
		}
		require.NoError(t, closing.Close())
	})
	require.Eventually(t, func() bool { return other.fetchOffset().Offset == lastOffset }, testTimeout, pollInterval)
}
