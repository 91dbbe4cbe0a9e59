package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/vfs"
)

// Each group's log start passes a remembered batch about once a second.
func TestRetentionOfManyGroupsCostsLittleDiskTime(t *testing.T) {
	t.Parallel()
	const groupCount, duration = 60, 10 * time.Second
	c := newTestCluster()
	c.memoryBytes = 512 << 20
	s := newScenarioOn(t, c)
	groups := s.createTopicWithConfig("bounded", groupCount, map[string]string{"cleanup.policy": "delete", "retention.bytes": "300000"})
	s.startProducerFleet(groups, 100, 1500)
	s.runFor(20 * time.Second)
	before := s.leader.node.scheduler.GetStatus()
	s.runFor(duration)
	after := s.leader.node.scheduler.GetStatus()
	getUsage := func(status iosched.Status) vfs.Usage { return status.UsageByClass[iosched.Flush] }
	require.Positive(t, s.leader.node.groups.FindGroup(groups[0]).GetState().LogStart)
	liveBytes := int64(1500 * 1000 * duration.Seconds())
	require.Less(t, getUsage(after).ReadBytes-getUsage(before).ReadBytes, liveBytes/3)
	require.Less(t, getUsage(after).SyncCount-getUsage(before).SyncCount, int64(350), "a batch with producer snapshots takes three or four")
}
