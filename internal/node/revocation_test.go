package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/storage/vfs/memfs"
)

func TestRecoveryFromTheSlowestNodeKeepsARevocation(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	leaderID := s.leader.node.GetGroupView(ids.MetadataGroup).Leader
	leader, slow, other := s.members[leaderID-1], s.members[leaderID%3], s.members[(leaderID+1)%3]
	executeCommand := func(command controller.Command) {
		s.awaitCall(func(done func(error)) { leader.node.Execute(command, time.Minute, done) })
	}
	const cutoff = "2020-01-01T00:00:00Z"
	s.isBlocked = func(a, _ *testMember) bool { return a == slow }
	s.scheduler.After(100*time.Millisecond, func() { s.isBlocked = nil })
	executeCommand(controller.Command{AlterSettings: &controller.AlterSettings{
		Set: map[string]string{controller.AdminCertificateCutoffSetting: cutoff},
	}})

	s.cutPower(s.members...)
	leader.fs, other.fs = memfs.New(2), memfs.New(2)
	s.start(s.members...)
	s.runFor(2 * time.Second)
	s.awaitCall(func(done func(error)) { slow.node.RecoverGroup(RecoveryRequest{Group: ids.MetadataGroup}, done) })
	s.runFor(2 * time.Second)
	require.Equal(t, cutoff, slow.node.GetCatalog().SettingOverrides[controller.AdminCertificateCutoffSetting])
}
