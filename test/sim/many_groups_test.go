package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
	"pacelog/internal/ids"
	"pacelog/internal/replica"
	"pacelog/internal/storage/vfs/memfs"
	"pacelog/internal/transport"
)

const manyGroupCount = 4000

// runWithManyIdleGroups calls run on three servers that each have an idle replica of manyGroupCount groups.
func runWithManyIdleGroups(t *testing.T, run func(c *cluster)) {
	p := newScaleProfile(3)
	p.rackCount, p.memoryBytes = 3, 512<<20
	c := newCluster(rand.New(rand.NewPCG(1, 0)), p, nil)
	require.Nil(t, c.catchViolation(func() {
		c.initialize()
		c.waitUntil("registrations", scaleTimeout, func() bool { return len(c.catalog.Nodes) == 3 })
		c.profile.skipsReplicaChecks = true
		c.scheduler.RunFor(2 * time.Second)
		c.createGroups(manyGroupCount)
		c.scheduler.RunFor(6 * time.Second)
		require.Equal(t, manyGroupCount+1, c.countLeaders())
		run(c)
	}))
}

// measurePeakActiveCount returns the most active replicas that s has until isDone holds.
func (s *server) measurePeakActiveCount(t *testing.T, isDone func() bool) (peakCount int) {
	for deadline := s.cluster.getTime() + time.Minute; !isDone(); s.cluster.scheduler.RunFor(50 * time.Millisecond) {
		require.Less(t, s.cluster.getTime(), deadline)
		peakCount = max(peakCount, s.countActiveReplicas())
	}
	return peakCount
}

func (s *server) isVoterOfManyGroups() bool {
	voterCount := 0
	s.process.node.VisitReplicas(func(id ids.Group, r *replica.Replica) {
		if id != ids.MetadataGroup && r.IsVoter() && r.IsInStep() && !r.GetMembership().IsJoint() {
			voterCount++
		}
	})
	return voterCount == manyGroupCount
}

func TestWipedServerActivatesABoundedNumberOfItsPeersReplicas(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("replaces 4,000 replicas")
	}
	runWithManyIdleGroups(t, func(c *cluster) {
		survivor, wiped := c.servers[0], c.servers[2]
		wiped.kill()
		c.scheduler.RunFor(6 * time.Second)
		wiped.replaceDisk(memfs.New(1))
		wiped.start()
		// No change ends at first, as with a slow disk or long logs. Meanwhile the sweep visits every leader.
		endTime := c.getTime() + 11*time.Second
		c.network.shouldDrop = func(path route, lane transport.Lane) bool {
			return path.to == wiped.config.ID && lane == transport.Live && c.getTime() < endTime
		}
		require.Less(t, survivor.measurePeakActiveCount(t, wiped.isVoterOfManyGroups), manyGroupCount/2)
	})
}

func TestGroupIsIdleOnItsOtherServersWhileAFollowerHasAGap(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		lagging := s.followers[0]
		lagging.kill()
		s.appendKeys(s.leader, "missed")
		s.scheduler.RunFor(10 * time.Second) // the leader drops its tail
		s.network.shouldDrop = func(_ route, lane transport.Lane) bool { return lane == transport.Bulk }
		lagging.start()
		s.scheduler.RunFor(5 * time.Second)
		require.NotEmpty(t, lagging.getReplica(dataGroup).GetGaps())
		s.waitUntil("idle replicas", 5*time.Second, func() bool {
			return s.leader.getReplica(dataGroup).GetTickDeadline() > 0 && s.followers[1].getReplica(dataGroup).GetTickDeadline() > 0
		})
		s.network.shouldDrop = nil
		s.waitUntil("the announcement of the filled replica", 30*time.Second, func() bool {
			return len(s.leader.process.node.GetGroupView(dataGroup).InStep) == 3
		})
	})
}

// Each visit and each status of the returning server covers them all, which delays the appends that it takes part in.
func TestRestartedServerActivatesABoundedNumberOfItsReplicas(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("restarts 4,000 replicas")
	}
	runWithManyIdleGroups(t, func(c *cluster) {
		restarted := c.servers[2]
		restarted.kill()
		c.scheduler.RunFor(time.Second)
		restarted.start()
		c.scheduler.RunFor(100 * time.Millisecond)
		var err error
		if peakCount := restarted.measurePeakActiveCount(t, restarted.isVoterOfManyGroups); peakCount >= manyGroupCount/2 {
			err = fmt.Errorf("%d of %d replicas are active at once", peakCount, manyGroupCount)
		}
		expectedtest.RequireFailure(t, err, "are active at once")
	})
}
