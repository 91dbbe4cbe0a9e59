package node

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
	"pacelog/internal/transport"
)

// restartBehindASlowLink gives a node a new incarnation, and a round trip of 1.2 s to the metadata leader.
func restartBehindASlowLink(t *testing.T) *testMember {
	s := newScenario(t)
	s.appendKeys("a")
	_, metadataLeader, m := s.separateLeaders()
	s.droppedLanes = []transport.Lane{transport.Bulk} // the repair waits until the link is slow
	s.quarantine(m)
	s.runFor(2 * time.Second)
	s.delayLink(m, metadataLeader, 1200*time.Millisecond)
	s.droppedLanes = nil
	s.runFor(90 * time.Second)
	require.True(t, m.getGroup().IsInStep())
	return m
}

func TestNodeBehindASlowMetadataLinkBecomesReady(t *testing.T) {
	t.Parallel()
	var err error
	if report := restartBehindASlowLink(t).node.status.BuildReport(nil); !report.IsReady {
		err = errors.New(report.NotReadyReason)
	}
	expectedtest.RequireFailure(t, err, "the node is catching up")
}

func TestNodeBehindASlowMetadataLinkDeletesItsQuarantine(t *testing.T) {
	t.Parallel()
	m := restartBehindASlowLink(t)
	var err error
	if countFileBytes(m.fs, "/data-") > countFileBytes(m.fs, m.node.directory.GetCurrentDirectory()) {
		err = errors.New("the quarantined data is kept")
	}
	expectedtest.RequireFailure(t, err, "quarantined data is kept")
}
