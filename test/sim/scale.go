package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/replica"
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
// appends to every group before and after a rack loses power. It prints virtual times: tasks take none.
func RunScale(output io.Writer, serverCount, groupCount int) error {
	p := newPlainProfile(serverCount)
	p.rackCount, p.memoryBytes, p.batchDelay = serverCount/serversPerRack, 64<<20, 200*time.Microsecond
	c := newCluster(rand.New(rand.NewPCG(1, 0)), p, nil)
	measure := func(description string, start func(), isDone func() bool) {
		startTime := c.getTime()
		start()
		c.waitUntil(description, scaleTimeout, isDone)
		fmt.Fprintf(output, "%-58s %v\n", description, (c.getTime() - startTime).Round(time.Millisecond))
	}
	violation := c.catchViolation(func() {
		measure("all servers registered", c.initialize, func() bool { return len(c.catalog.Nodes) == serverCount })
		c.scheduler.RunFor(2 * time.Second)
		measure("all groups created and led", func() { c.createGroups(groupCount) }, func() bool { return c.countLeaders() == groupCount+1 })
		c.scheduler.RunFor(3 * time.Second)
		c.measureIdleTraffic(output)
		measure("one append acknowledged in every group", c.appendToEveryGroup, c.areAppendsFinished)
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

func (c *cluster) measureIdleTraffic(output io.Writer) {
	before := c.network
	c.scheduler.RunFor(idleDuration)
	serverSeconds := float64(len(c.servers)) * idleDuration.Seconds()
	fmt.Fprintf(output, "%-58s %.0f frames, %.1f kB\n", "idle traffic sent per server and second",
		float64(c.network.frameCount-before.frameCount)/serverSeconds, float64(c.network.byteCount-before.byteCount)/serverSeconds/1000)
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
