package node

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/storage/vfs"
)

// The backfill is larger than the free space, and takes less time than the interval between two measurements.
func TestBackfillOfManyGroupsKeepsHalfOfTheReserve(t *testing.T) {
	t.Parallel()
	for _, policy := range []string{"compact", "delete"} {
		t.Run(policy, func(t *testing.T) {
			s := newScenarioWithMemory(t, 16<<20)
			groups := s.createTopicWithConfig("many", 12, map[string]string{controller.CleanupPolicySetting: policy})
			s.cutPower(s.third)
			s.runFor(5 * time.Second)
			for index := range 200 {
				for _, id := range groups {
					s.appendRandomValue(id, fmt.Sprint(index), fmt.Sprint(id, index))
				}
			}
			for _, id := range groups {
				if leader := s.members[s.leader.node.GetGroupView(id).Leader-1]; policy == "compact" {
					s.awaitCall(func(done func(error)) { leader.node.CompactGroup(id, 0, done) })
				}
			}
			s.runFor(time.Minute)

			file, err := s.third.fs.Open("/filler", vfs.Create)
			require.NoError(t, err)
			require.NoError(t, file.Allocate(40<<20))
			require.NoError(t, file.Close())
			s.third.fs.SetCapacity(1 << 30)
			freeBytes, totalBytes, err := s.third.fs.GetSpace("/")
			require.NoError(t, err)
			s.third.fs.SetCapacity((totalBytes - freeBytes) * 108 / 100)
			s.start(s.third)
			minFreeBytes := int64(math.MaxInt64)
			for range 2000 {
				s.runFor(5 * time.Millisecond)
				freeBytes, _, err = s.third.fs.GetSpace("/")
				require.NoError(t, err)
				minFreeBytes = min(minFreeBytes, freeBytes)
			}
			require.True(t, s.third.node.disk.IsFull())
			// The last request may pass the limit, and the file's preallocation doubles it.
			require.Greater(t, minFreeBytes, s.third.node.disk.GetReserveBytes()/2-512<<10)

			s.third.setDiskFull(false)
			s.waitUntil("all replicas are in step", func() bool {
				return !slices.ContainsFunc(groups, func(id ids.Group) bool { return !s.third.node.groups.FindGroup(id).IsInStep() })
			})
		})
	}
}
