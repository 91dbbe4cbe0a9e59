package node

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/node/flush"
	"pacelog/internal/replica"
	"pacelog/internal/version"
)

// Only a CRC-32C is left, and the client may have given the sequence to other records.
func TestLargeRetryOfADeletedBatchIsUnverifiable(t *testing.T) {
	t.Parallel()
	c, value := newScenarioAtVersion(t, version.Cluster3).connectProducer(), strings.Repeat("v", 70_000)
	c.requireResult(nil, 0, value)
	c.deleteRecordsBefore(2)
	c.runFor(2 * flush.MaxUnsyncedAge)
	endOffset := c.leader.getGroup().GetState().NextOffset
	for _, refusal := range []error{nil, nil, batch.ErrTooLarge} { // the topic's settings must not call it invalid either
		retry := c.buildRequest(0, value)
		retry.Refusal = refusal
		require.Equal(t, replica.ErrBatchRemoved, c.sendRequest(c.leader, retry))
	}
	require.Equal(t, endOffset, c.leader.getGroup().GetState().NextOffset)
}
