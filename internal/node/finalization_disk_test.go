package node

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/storage/vfs/memfs"
	"pacelog/internal/version"
)

func TestFinalizationIsRefusedWhileADiskIsFull(t *testing.T) {
	t.Parallel()
	s := newScenarioOfLastRelease(t)
	s.restartWithVersion(version.NewestCluster, s.members...)
	s.fillToReserve(s.third)
	for _, m := range s.members {
		require.ErrorContains(t, s.finalizeUpgrade(m), fmt.Sprintf("node %d may be unable to store cluster version 6", s.third.id))
	}
	s.third.setDiskFull(false)
	s.runFor(3 * time.Second)
	require.NoError(t, s.finalizeUpgrade(s.leader))
	s.fillToReserve(s.third)
	require.NoError(t, s.finalizeUpgrade(s.leader), "a repeated finalization changes nothing")
}

func TestNodeThatCannotStoreTheClusterVersionCountsAsDown(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"follower", "metadata leader", "group leader"} {
		t.Run(role, func(t *testing.T) {
			s := newScenarioOfLastRelease(t)
			s.restartWithVersion(version.NewestCluster, s.members...)
			s.appendKeys("a")
			metadataLeader, follower, _ := s.getMetadataRoles()
			failed := map[string]*testMember{"follower": follower, "metadata leader": metadataLeader, "group leader": s.findLeader()}[role]
			healthy := s.members[failed.id%3]
			failed.fs.SetFaultHook(func(_ memfs.Operation, path string) error {
				if strings.Contains(path, datadir.IdentityFileName) {
					return syscall.ENOSPC
				}
				return nil
			})
			require.NoError(t, s.finalizeUpgrade(metadataLeader))
			s.runFor(8 * time.Second)
			require.Equal(t, []ids.Node{failed.id}, healthy.node.status.BuildReport(nil).UnreachablePeers)
			report := failed.node.status.BuildReport(nil)
			require.False(t, report.IsReady)
			require.Zero(t, report.LeaderCount)
			require.Contains(t, strings.Join(report.Problems, "\n"), "has not stored the new cluster version")

			revocation := controller.Command{AlterSettings: &controller.AlterSettings{
				Set: map[string]string{controller.AdminCertificateCutoffSetting: "2020-01-01T00:00:00Z"},
			}}
			s.awaitCall(func(done func(error)) { healthy.node.Execute(revocation, time.Minute, done) })
			s.appendKeys("b")

			failed.fs.SetFaultHook(nil)
			s.requireConvergence("a", "b")
			s.waitUntil("the node is ready", func() bool { return failed.node.status.BuildReport(nil).IsReady })
			require.Equal(t, version.NewestCluster, failed.node.GetClusterVersion())
			require.Empty(t, failed.node.status.BuildReport(nil).Problems)
		})
	}
}
