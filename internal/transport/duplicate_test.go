package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func startRefusedDuplicate(t *testing.T) (a, member, duplicate *testNode) {
	original := duplicateOverlap
	t.Cleanup(func() { duplicateOverlap = original })
	duplicateOverlap = time.Millisecond
	extendTimeout(t, &duplicateWindow)
	a, member = newTestNode(t, 1), newTestNode(t, 2)
	a.SetCluster(Cluster{ID: 7})
	member.SetCluster(Cluster{ID: 7})
	connectNodes(t, a, member)
	duplicate = newTestNode(t, 2).start(a.address)
	duplicate.waitForLog(t, "give it an unused ID")
	return a, member, duplicate
}

func TestDuplicateIsRefusedByANodeThatNeverSawBothProcesses(t *testing.T) {
	a, member, duplicate := startRefusedDuplicate(t)
	a.close()
	member.close()
	other := newTestNode(t, 3)
	other.SetCluster(Cluster{ID: 7})
	other.start(duplicate.address)
	other.waitForLog(t, errKnownDuplicate.Error())
	require.Empty(t, other.getConnections())
}

func TestNewServerWithARunningNodesIDDoesNotReplaceIt(t *testing.T) {
	a, member, duplicate := startRefusedDuplicate(t)
	member.close()
	require.Eventually(t, func() bool { return len(a.getConnections()) == 0 }, time.Minute, time.Millisecond)
	refusals := make(chan error, 1024)
	a.WatchDuplicateNodes(func(refusal error) { refusals <- refusal })
	require.Eventually(t, func() bool { return len(refusals) > 0 || len(duplicate.getEvents()) > 0 }, time.Minute, time.Millisecond)
	require.Empty(t, duplicate.getEvents())

	duplicate.close()
	newTestNode(t, 2).start(a.address).waitForEvent(t, "connect 1 0", 1)
}
