package node

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/vfs/memfs"
)

func TestNodeThatNeverJoinsReportsAProblem(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.cutPower(s.third)
	s.third.fs = memfs.New(2)
	s.isBlocked = func(a, _ *testMember) bool { return a == s.third }
	s.start(s.third)
	s.runFor(5 * time.Second)
	require.Empty(t, s.third.node.status.BuildReport(nil).Problems)
	s.runFor(30 * time.Second)
	report := s.third.node.status.BuildReport(nil)
	require.Contains(t, strings.Join(report.Problems, "\n"), "has not joined a cluster")
	// PacelogClusterDown recognizes a node without a cluster by these two values.
	require.False(t, report.IsReady)
	require.Zero(t, report.ReplicaCount)
}
