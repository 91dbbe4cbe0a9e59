package node

import (
	"strings"
	"testing"

	"pacelog/internal/expectedtest"
	"pacelog/internal/node/flush"
	"pacelog/internal/version"
)

func TestLargeRetryOfADeletedBatchSucceedsForAnyClient(t *testing.T) {
	t.Parallel()
	c, value := newScenarioAtVersion(t, version.Cluster3).connectProducer(), strings.Repeat("v", 70_000)
	c.requireResult(nil, 0, value)
	c.deleteRecordsBefore(2)
	c.runFor(2 * flush.MaxUnsyncedAge)
	expectedtest.RequireFailure(t, c.sendRequest(c.leader, c.buildRequest(0, value)), "only a CRC-32C of the stored records is left")
}
