package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

const largeValueBytes = 100_000

// runSlowLinkScenario runs script on nodes with 16 MiB, whose links deliver linkRate bytes per second.
func runSlowLinkScenario(t *testing.T, groupCount int, linkRate int64, script func(s *scenario, groups []ids.Group)) {
	t.Helper()
	runScenario(t, 3, 3, func(s *scenario) {
		s.queueOnSlowLinks(16<<20, 0, 10)
		s.execute(controller.Command{CreateTopic: &controller.CreateTopic{Name: "large", GroupCount: groupCount, ReplicaCount: 3}})
		s.scheduler.RunFor(5 * time.Second)
		for _, degraded := range s.servers {
			degraded.uplink = uplink{bytesPerSecond: linkRate, hasDeepQueue: true}
		}
		script(s, s.catalog.Topics["large"].Groups)
		for _, repaired := range s.servers {
			repaired.uplink = uplink{}
		}
	})
}

func (s *scenario) requireRecordsInEveryGroup(groups []ids.Group) {
	s.t.Helper()
	require.Empty(s.t, slices.DeleteFunc(slices.Clone(groups), func(id ids.Group) bool { return s.leader.getReplica(id).GetState().NextOffset > 0 }))
}

// One batch for each group is 24 MB. The simulator checks the entries in memory against the limit.
func TestLargeBatchesOfManyGroupsOnSlowLinksStayWithinTheMemoryLimit(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("offers 800 MB")
	}
	runSlowLinkScenario(t, 240, 400e3, func(s *scenario, groups []ids.Group) {
		s.runLoad(10*time.Second, time.Second, 0, largeValueBytes, groups...)
		s.addProducer(plainProducer, dataGroup).produce([]batch.Record{{Key: []byte("key")}}) // a small append needs no turn
		s.runLoad(50*time.Second, appendTimeout, 0, largeValueBytes, groups...)
		s.scheduler.RunFor(10 * time.Second)
		s.requireNoLeaderChange(groups)
		s.requireRecordsInEveryGroup([]ids.Group{dataGroup})
		s.requireRecordsInEveryGroup(groups)
	})
}

// The links deliver fewer than half of the batches.
func TestNoGroupStarvesIfClientsSendNoRetries(t *testing.T) {
	t.Parallel()
	runSlowLinkScenario(t, 90, 1e6, func(s *scenario, groups []ids.Group) {
		s.runLoad(12*time.Second, appendTimeout, 0, largeValueBytes, groups...)
		s.scheduler.RunFor(time.Second)
		s.requireRecordsInEveryGroup(groups)
	})
}

func TestGroupsWithoutAWorkingMajorityLeaveRoomForTheLargeBatchesOfOthers(t *testing.T) {
	t.Parallel()
	runScenario(t, 5, 3, func(s *scenario) {
		s.queueOnSlowLinks(16<<20, 0, 10)
		s.execute(controller.Command{CreateTopic: &controller.CreateTopic{Name: "large", GroupCount: 600, ReplicaCount: 3}})
		s.scheduler.RunFor(5 * time.Second)
		stopped, hung := s.servers[3], s.servers[4]
		var stalledGroups, healthyGroups []ids.Group
		for _, id := range s.catalog.Topics["large"].Groups {
			voters := s.catalog.Groups[id].Voters
			if isStopped, isHung := slices.Contains(voters, stopped.config.ID), slices.Contains(voters, hung.config.ID); isStopped && isHung {
				stalledGroups = append(stalledGroups, id)
			} else if !isStopped && !isHung {
				healthyGroups = append(healthyGroups, id)
			}
		}
		stopped.kill()
		s.scheduler.RunFor(3 * time.Second)
		resumeDisk := hung.suspendDisk()
		s.runLoad(6*time.Second, appendTimeout, 0, largeValueBytes, stalledGroups...)
		require.InDelta(t, 1, s.runLoad(time.Second, time.Second, time.Second, largeValueBytes, healthyGroups[:6]...), 0)
		resumeDisk()
		stopped.start()
	})
}
