package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNewServerWithARunningNodesIDDoesNotReplaceIt(t *testing.T) {
	original := duplicateOverlap
	t.Cleanup(func() { duplicateOverlap = original })
	duplicateOverlap = time.Millisecond
	extendTimeout(t, &duplicateWindow)
	a, member := newTestNode(t, 1), newTestNode(t, 2)
	a.SetCluster(Cluster{ID: 7})
	member.SetCluster(Cluster{ID: 7})
	connectNodes(t, a, member)
	duplicate := newTestNode(t, 2).start(a.address)
	duplicate.waitForLog(t, "give it an unused ID")

	member.close()
	require.Eventually(t, func() bool { return len(a.getConnections()) == 0 }, time.Minute, time.Millisecond)
	refusals := make(chan error, 1024)
	a.WatchDuplicateNodes(func(refusal error) { refusals <- refusal })
	require.Eventually(t, func() bool { return len(refusals) > 0 || len(duplicate.getEvents()) > 0 }, time.Minute, time.Millisecond)
	require.Empty(t, duplicate.getEvents())

	duplicate.close()
	newTestNode(t, 2).start(a.address).waitForEvent(t, "connect 1 0", 1)
}
