package sim

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/pprof"
	"slices"
	"syscall"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/replica"
	"pacelog/internal/transport"
)

const (
	// MinScaleServerCount gives three racks.
	MinScaleServerCount = 3 * serversPerRack
	serversPerRack      = 4
	groupsPerTopic      = 2000
	idleDuration        = 10 * time.Second
	scaleTimeout        = 2 * time.Minute
)

// RunScale bootstraps a large cluster, creates groups with three replicas, measures its idle traffic, and then
// appends to every group before and after a rack loses power. For each step it prints the virtual time, in which
// tasks take none, and the CPU time and traffic per server. The CPU time includes the simulator's own.
func RunScale(output io.Writer, serverCount, groupCount int) error {
	c := newCluster(rand.New(rand.NewPCG(1, 0)), newScaleProfile(serverCount), nil)
	sentCounts := make([]int, serverCount)
	c.network.shouldDrop = func(path route, _ transport.Lane) bool {
		sentCounts[path.from-1]++
		return false
	}
	fmt.Fprintf(output, "%-48s %10s %14s %14s %14s %11s\n",
		"step", "virtual s", "CPU ms/server", "frames/server", "kB/server", "max frames")
	measure := func(description string, start func(), isDone func() bool) {
		startTime, startCPUTime, before := c.getTime(), getCPUTime(), c.network
		clear(sentCounts)
		pprof.Do(context.Background(), pprof.Labels("step", description), func(context.Context) {
			start()
			c.waitUntil(description, scaleTimeout, isDone)
		})
		divisor := float64(serverCount)
		fmt.Fprintf(output, "%-48s %10.3f %14.1f %14.0f %14.1f %11d\n", description, (c.getTime() - startTime).Seconds(),
			(getCPUTime()-startCPUTime).Seconds()*1000/divisor,
			float64(c.network.frameCount-before.frameCount)/divisor,
			float64(c.network.byteCount-before.byteCount)/1000/divisor, slices.Max(sentCounts))
	}
	violation := c.catchViolation(func() {
		measure("all servers registered", c.initialize, func() bool { return len(c.catalog.Nodes) == serverCount })
		c.scheduler.RunFor(2 * time.Second)
		measure("all groups created and led", func() { c.createGroups(groupCount) }, func() bool { return c.countLeaders() == groupCount+1 })
		c.scheduler.RunFor(3 * time.Second)
		measure("idle", func() { c.runIdle(idleDuration) }, func() bool { return true })
		measure("one append acknowledged in every group", c.appendToEveryGroup, c.areAppendsFinished)
		measure("ten appends per group in one second", c.appendForOneSecond, c.areAppendsFinished)
		var rack []*server
		for _, s := range c.servers {
			if s.config.Rack == c.servers[0].config.Rack {
				rack = append(rack, s)
			}
		}
		measure("all groups led again after a rack loses power", func() {
			for _, s := range rack {
				s.cutPower()
			}
		}, func() bool { return c.countLeaders() == groupCount+1 })
		measure("another append acknowledged in every group", c.appendToEveryGroup, c.areAppendsFinished)
		measure("all servers take the rack for down", func() {}, c.isLivenessAccurate)
		c.scheduler.RunFor(2 * time.Second)
		measure("the rack holds every record after its restart", func() {
			for _, s := range rack {
				s.start()
			}
		}, func() bool { return !slices.ContainsFunc(rack, (*server).isBehind) })
	})
	if violation != nil {
		return violation
	}
	return nil
}

func newScaleProfile(serverCount int) profile {
	p := newPlainProfile(serverCount)
	p.rackCount, p.memoryBytes, p.batchDelay = serverCount/serversPerRack, 64<<20, 200*time.Microsecond
	p.skipsInvariantChecks = true
	return p
}

// isLivenessAccurate reports whether every running server takes exactly those for alive that it can reach.
func (c *cluster) isLivenessAccurate() bool {
	for _, target := range c.servers {
		for _, s := range c.servers {
			isReachable := target.process != nil && c.network.isOpen(s.config.ID, target.config.ID)
			if s.process != nil && s.process.node.IsNodeAlive(target.config.ID) != isReachable {
				return false
			}
		}
	}
	return true
}

func (c *cluster) appendForOneSecond() {
	for range 10 {
		for _, p := range c.producers {
			p.produce(c.drawRecords())
		}
		c.scheduler.RunFor(100 * time.Millisecond)
	}
}

func (c *cluster) createGroups(groupCount int) {
	for created := 0; created < groupCount; created += groupsPerTopic {
		command := controller.Command{CreateTopic: &controller.CreateTopic{
			Name: fmt.Sprintf("topic%d", created), GroupCount: min(groupsPerTopic, groupCount-created), ReplicaCount: 3,
		}}
		c.awaitCall("topic creation", func(done func(error)) { c.servers[0].process.node.Execute(command, scaleTimeout, done) })
	}
}

func (c *cluster) countLeaders() (count int) {
	for _, s := range c.servers {
		if s.process != nil {
			s.process.node.VisitReplicas(func(_ ids.Group, r *replica.Replica) {
				if r.IsEstablishedLeader() {
					count++
				}
			})
		}
	}
	return count
}

// runIdle suspends the model's checks, which is possible because nothing is appended.
func (c *cluster) runIdle(duration time.Duration) {
	c.profile.skipsReplicaChecks = true
	c.scheduler.RunFor(duration)
	c.profile.skipsReplicaChecks = false
}

// getCPUTime returns the user and system time of this process.
func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (c *cluster) appendToEveryGroup() {
	for _, id := range c.catalog.GetGroupIDs()[1:] {
		c.addProducer(kafkaProducer, id).produce(c.drawRecords())
	}
}

func (c *cluster) areAppendsFinished() bool {
	return !slices.ContainsFunc(c.producers, func(p *producer) bool { return len(p.window) > 0 })
}

func (s *server) isBehind() (isBehind bool) {
	s.process.node.VisitReplicas(func(id ids.Group, r *replica.Replica) {
		isBehind = isBehind || len(r.GetGaps()) > 0 || r.GetState().NextOffset < s.cluster.getModel(id).getNextOffset()
	})
	return isBehind
}
