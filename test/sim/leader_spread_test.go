package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/replica"
)

const (
	spreadServerCount = 6
	spreadGroupCount  = 48
)

// runSpreadScenario runs script on three racks, with a producer per group.
func runSpreadScenario(t *testing.T, script func(*cluster)) {
	t.Helper()
	p := newScaleProfile(spreadServerCount)
	p.rackCount = 3
	c := newCluster(rand.New(rand.NewPCG(1, 0)), p, nil)
	require.Nil(t, c.catchViolation(func() {
		c.initialize()
		c.waitUntil("registrations", scaleTimeout, func() bool { return len(c.catalog.Nodes) == spreadServerCount })
		c.scheduler.RunFor(2 * time.Second)
		c.createGroups(spreadGroupCount)
		c.awaitAllLeaders()
		c.appendToEveryGroup()
		c.appendForOneSecond()
		script(c)
		c.awaitConvergence()
	}))
}

func (c *cluster) awaitAllLeaders() (duration time.Duration) {
	startTime := c.getTime()
	c.waitUntil("leaders", scaleTimeout, func() bool { return c.countLeaders() == spreadGroupCount+1 })
	return c.getTime() - startTime
}

// listLeaderCounts omits the metadata group and the stopped servers.
func (c *cluster) listLeaderCounts() (counts []int) {
	for _, s := range c.servers {
		if s.process != nil {
			counts = append(counts, 0)
			s.process.node.VisitReplicas(func(id ids.Group, r *replica.Replica) {
				if id != ids.MetadataGroup && r.IsEstablishedLeader() {
					counts[len(counts)-1]++
				}
			})
		}
	}
	return counts
}

// The servers that stop last have the longest logs.
func TestLeadersAreEvenAfterAStaggeredPowerLoss(t *testing.T) {
	t.Parallel()
	runSpreadScenario(t, func(c *cluster) {
		for _, s := range c.servers {
			s.cutPower()
			c.appendForOneSecond()
		}
		for _, s := range c.servers {
			s.start()
			c.scheduler.RunFor(20 * time.Millisecond)
		}
		duration := c.awaitAllLeaders()
		require.Equal(t, slices.Repeat([]int{spreadGroupCount / spreadServerCount}, spreadServerCount), c.listLeaderCounts())
		require.Less(t, duration, time.Second)
	})
}

func TestPreferredRackLeadsAfterARestart(t *testing.T) {
	t.Parallel()
	runSpreadScenario(t, func(c *cluster) {
		command := controller.Command{AlterTopic: &controller.AlterTopic{Name: "topic0", SetConfig: map[string]string{"leader.rack": "rack-1"}}}
		c.awaitCall("a command", func(done func(error)) { c.servers[0].process.node.Execute(command, commandTimeout, done) })
		c.scheduler.RunFor(tailExpiry) // saves the commit index of the catalog
		for _, s := range c.servers {
			s.kill()
		}
		for _, s := range c.servers {
			s.start()
		}
		c.awaitAllLeaders()
		counts := c.listLeaderCounts()
		require.Equal(t, spreadGroupCount, counts[0]+counts[3], "%v", counts)
	})
}

func TestRestartedGroupsDoNotWaitForAnAbsentPlannedLeader(t *testing.T) {
	t.Parallel()
	runSpreadScenario(t, func(c *cluster) {
		for _, s := range c.servers {
			s.kill()
		}
		for _, s := range c.servers[1:] {
			s.start()
		}
		duration := c.awaitAllLeaders()
		require.Less(t, duration, 2500*time.Millisecond) // the check of the disks waits 2 s for it
		c.servers[0].start()
	})
}

func TestLeadersAreEvenAfterTheLossOfARack(t *testing.T) {
	t.Parallel()
	runSpreadScenario(t, func(c *cluster) {
		rack := []*server{c.servers[0], c.servers[3]}
		for _, s := range rack {
			s.cutPower()
		}
		c.appendForOneSecond()
		c.awaitAllLeaders()
		counts := c.listLeaderCounts()
		require.LessOrEqual(t, slices.Max(counts), spreadGroupCount/len(counts)*5/4, "%v", counts)
		for _, s := range rack {
			s.start()
		}
	})
}
