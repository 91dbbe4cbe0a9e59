package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// A scenario injects faults until the deadline, and ends them all before it returns.
type scenario func(c *cluster, deadline time.Time)

var scenarios = map[string]scenario{
	"mixed":         repeatRound(injectOverlappingFaults),
	"power":         repeatRound(cutPowerOfMany),
	"catch-up":      repeatRound(interruptCatchUp),
	"slow-sources":  repeatRound(catchUpFromSlowSources),
	"data-loss":     repeatRound(destroyOneReplica),
	"wipe":          repeatRound(func(c *cluster) { loseAcknowledgingReplica(c, func(n *node) func() { return func() { wipeData(n) } }) }),
	"rollback":      repeatRound(func(c *cluster) { loseAcknowledgingReplica(c, c.backUpData) }),
	"snapshot":      repeatRound(func(c *cluster) { loseAcknowledgingReplica(c, func(n *node) func() { return n.disk.takeSnapshot() }) }),
	"replace-disks": repeatRound(replaceDisk),
	"live-damage":   repeatRound(damageRunningNode),
	"moves":         repeatRound(moveReplicas),
	"slow-leader":   repeatRound(slowLeaderDisk),
	"flapping":      flapOneNode,
	"long-outage":   repeatRound(isolateAllNodes),
	"overload":      overloadCluster,

	"moving-slow-disk": rotateSlowDisk,
	"long-catch-up":    repeatRound(failDuringLongCatchUp),
	"restore":          repeatRound(restoreWithoutWitness),
	"restore-running":  repeatRound(restoreRunningCopy),
	"majority":         repeatRound(restartMajority),
	"move-directories": repeatRound(moveDirectories),
	"twins":            repeatRound(runTwins),
	"recover":          repeatRound(repairAfter(recoverLostMajority)),
	"recover-gaps":     repeatRound(recoverWithGaps),
	"forgotten":        repeatRound(adoptForgottenGroups),
	"terminate":        repeatRound(terminateHealthyNode),
	"drain":            repeatRound(drainNode),
	"rolling-restart":  repeatRound(restartAllNodes),
	"decommission":     repeatRound(decommissionNode),
	"recreate":         recreateTopic,
	"add-groups":       addGroups,
	"retention":        repeatRound(extendRetention),
	"full-disks":       repeatRound(freeFullDisks),
	"full-start":       repeatRound(startOnFullDisk),

	"expiry":          repeatRound(expireProducers),
	"producer-limit":  repeatRound(limitProducers),
	"delete-records":  deleteRecords,
	"revocation":      revokeAccess,
	"racks":           repeatRound(failRack),
	"add-server":      addServer,
	"dead-node":       repeatRound(replaceDeadNode),
	"metadata-outage": repeatRound(stopMetadataGroup),
	"limits":          sendInvalidRequests,
	"log-bound":       floodCompactedGroup,

	"deferred-mixed":  addDocuments(repeatRound(deferFlush(injectOverlappingFaults))),
	"deferred-power":  addDocuments(repeatRound(deferFlush(cutPowerOfMany))),
	"deferred-damage": addDocuments(repeatRound(deferFlush(damageWALFiles))),
	"deferred-full":   addDocuments(repeatRound(deferFlush(fillAllDisks))),
	"backup":          addDocuments(backUpAndRestore),
	"downgrade":       addDocuments(alternateReleases),

	"reuse":            addDocuments(reuseQuarantinedSegments),
	"salvage":          repeatRound(repairAfter(salvageAllWALs)),
	"deferred-recover": addDocuments(repeatRound(deferFlush(recoverLostMajority))),
	"deferred-salvage": addDocuments(repeatRound(deferFlush(salvageAllWALs))),
	"deferred-erasure": repeatRound(eraseDuringDeferral),
	"eviction":         repeatRound(evictProducers),
	"clocks":           repeatRound(stepOneClock),
	"load-moves":       repeatRound(moveByLoad),

	"stale-leader":  repeatRound(isolateLeader),
	"aged-syncs":    repeatRound(cutPowerDuringAgedSyncs),
	"slow-follower": repeatRound(dependOnSlowFollower),
	"directories":   repeatRound(loseOneDirectory),
	"busy":          failBusyNodes,
	"full-snapshot": repeatRound(restoreOntoFullDisk),
	"undelete":      undeleteTopic,
}

func repeatRound(runRound func(*cluster)) scenario {
	return func(c *cluster, deadline time.Time) {
		for time.Now().Before(deadline) {
			runRound(c)
		}
	}
}

func sleepRandomly(limit time.Duration) { time.Sleep(rand.N(limit)) }

func pickFaultName() string {
	names := slices.Sorted(maps.Keys(transientFaults))
	return names[rand.N(len(names))]
}

// pickCrashName returns a fault that ends the process without a hand-over.
func pickCrashName() string { return []string{"kill", "power-loss"}[rand.N(2)] }

// injectOverlappingFaults gives up to three nodes a fault each, and ends the faults in random order.
func injectOverlappingFaults(c *cluster) {
	var undos []func()
	for _, n := range c.shuffleNodes()[:1+rand.N(3)] {
		undos = append(undos, c.injectFault(pickFaultName(), n))
		sleepRandomly(2500 * time.Millisecond)
	}
	for _, index := range rand.Perm(len(undos)) {
		sleepRandomly(2500 * time.Millisecond)
		undos[index]()
	}
	sleepRandomly(3 * time.Second)
}

// cutPowerOfMany cuts the power of all nodes or of all but one, sometimes again during their recovery.
func cutPowerOfMany(c *cluster) {
	c.injectFault("power-loss", c.shuffleNodes()[rand.N(2):]...)()
	if rand.N(3) > 0 {
		time.Sleep(2 * time.Second)
		sleepRandomly(6 * time.Second)
	}
}

// restartMajority cuts the power of all nodes, of which one stays down, or fails again just after its start.
func restartMajority(c *cluster) {
	nodes := c.shuffleNodes()
	restartOthers, undo := c.injectFault("power-loss", nodes[1:]...), c.injectFault("power-loss", nodes[0])
	restartOthers()
	if rand.N(4) > 0 {
		undo()
		sleepRandomly(time.Second)
		undo = c.injectFault(pickFaultName(), nodes[0])
	}
	c.requireAvailable(listGroups(), "after a restart, without node "+nodes[0].String())
	undo()
	c.waitUntilHealthy()
}

// interruptCatchUp keeps a node away across compactions, then fails its sources and the node itself during catch-up.
func interruptCatchUp(c *cluster) {
	nodes := c.shuffleNodes()
	undo := c.injectFault([]string{"kill", "power-loss", "partition"}[rand.N(3)], nodes[0])
	time.Sleep(18 * time.Second)
	undo()
	for range 5 {
		restoreSpeed := setSyncDelay(nodes[:1], 40*time.Millisecond) // Lengthens the catch-up.
		sleepRandomly(1500 * time.Millisecond)
		undo := c.injectFault(pickFaultName(), nodes[rand.N(3)])
		sleepRandomly(2500 * time.Millisecond)
		restoreSpeed()
		undo()
	}
}

// catchUpFromSlowSources lets a node return while every sync of its sources takes half the latency target. The
// pacing must still leave it enough progress to get in step.
func catchUpFromSlowSources(c *cluster) {
	nodes := c.shuffleNodes()
	restart := c.injectFault("kill", nodes[0])
	time.Sleep(15 * time.Second)
	defer c.recordFault("slow-disk", nodes[1:])()
	defer setSyncDelay(nodes[1:], 25*time.Millisecond)()
	time.Sleep(3 * time.Second)
	restart()
	isReady := waitUntil(recoveryTimeout, func() bool { return nodes[0].isAnswering("/readyz") })
	log.Printf("ready=%v, with %.0f bytes to fetch", isReady, readMetric(nodes[0], remainingBytesMetric))
	c.history.addAssertion(promiseRecovery, "readiness with slow sources", true, isReady)
}

// destroyOneReplica wipes, rolls back or damages one node, and injects further faults while it recovers.
func destroyOneReplica(c *cluster) {
	n := c.pickNode()
	destroy := []func(){
		func() { wipeData(n) },
		func() { damageFiles(n, ".seg", 0.6) },
		func() { damageFiles(n, "/wal/", 0.3) },
		func() { damageFiles(n, "", 0.15) },
		nil,
	}[rand.N(5)]
	isRollback := destroy == nil
	if isRollback {
		destroy = n.disk.takeSnapshot()
		time.Sleep(5 * time.Second)
	}
	restart := c.injectFault("kill", n)
	destroy()
	restart()
	if isRollback {
		time.Sleep(2 * time.Second) // The scenario "snapshot" covers a rollback that no live peer has witnessed.
	}
	injectOverlappingFaults(c)
	c.waitUntilRepaired()
}

// waitUntilRepaired reads every replica, which finds the remaining damage before another copy is destroyed.
func (c *cluster) waitUntilRepaired() {
	c.waitUntilHealthy()
	waitUntil(recoveryTimeout/3, func() bool {
		output, err := c.runCLI("cluster verify")
		if err != nil {
			log.Print(err)
		}
		c.history.addAssertion(promiseReplicasEqual, "cluster verify under load reports a difference", false, bytes.HasPrefix(output, []byte("DIFFERENT")))
		return err == nil
	})
}

// damageRunningNode damages segments under a running node.
func damageRunningNode(c *cluster) {
	n := c.pickNode()
	resume := c.injectFault("pause", n)
	time.Sleep(100 * time.Millisecond)
	damageFiles(n, ".seg", 0.7)
	resume()
	injectOverlappingFaults(c)
	c.waitUntilRepaired()
}

// replaceDisk wipes a node and returns as soon as its /readyz succeeds, which docs/guarantees.md names as the
// signal that the next disk may be lost. It also repeats 'cluster init', which must change nothing.
func replaceDisk(c *cluster) {
	nodes := c.shuffleNodes()
	restart := c.injectFault("kill", nodes[0])
	wipeData(nodes[0])
	restart()
	undo := c.injectFault([]string{"slow-network", "slow-disk", "pause", "kill"}[rand.N(4)], nodes[1])
	time.Sleep(300 * time.Millisecond)
	_, _ = c.runCLI("cluster init --timeout 1s --server " + nodes[0].getAddress(httpPort)) // A refusal is correct too.
	sleepRandomly(2 * time.Second)
	undo()
	isReady := waitUntil(recoveryTimeout, func() bool { return nodes[0].isAnswering("/readyz") })
	c.history.addAssertion(promiseRecovery, "readiness of wiped node "+nodes[0].String(), true, isReady)
}

// moveReplicas changes memberships and leaders during faults. It needs five nodes. Commands may fail during a fault.
func moveReplicas(c *cluster) {
	for _, topic := range topics {
		if rand.N(2) == 0 {
			_, err := c.runCLI(fmt.Sprintf("topic alter %s --force --timeout 3s --replicas %d", topic.name, 3+2*rand.N(2)))
			log.Printf("alter %s: %v", topic.name, err)
		}
	}
	var transfers sync.WaitGroup
	for _, group := range listGroups() {
		transfers.Go(func() {
			sleepRandomly(5 * time.Second)
			_, _ = c.runCLI("group transfer-leader --force --timeout 2s " + group.String())
		})
	}
	injectOverlappingFaults(c)
	transfers.Wait()
}

// pickReplicas returns the nodes of a random group with three replicas.
func (c *cluster) pickReplicas() (leader, follower, otherFollower *node) {
	description := c.describeGroup(Group{Topic: consumerGroupTopic, Partition: rand.N[int32](3)})
	followers := slices.DeleteFunc(description.Voters, func(id int) bool { return id == description.Leader })
	return c.nodes[description.Leader-1], c.nodes[followers[0]-1], c.nodes[followers[1]-1]
}

// loseAcknowledgingReplica lets only the leader and one follower acknowledge appends, stops both, and destroys
// the follower's data. The follower and the stale third replica must not form a majority without those appends.
func loseAcknowledgingReplica(c *cluster, prepareLoss func(*node) (destroy func())) {
	leader, follower, stale := c.pickReplicas()
	destroy := prepareLoss(follower)
	time.Sleep(time.Second)
	heal := c.injectFault("partition", stale)
	time.Sleep(4 * time.Second)
	restartStale := c.injectFault("kill", stale) // Discards the messages that the cut links hold.
	restartLeader, restartFollower := c.injectFault("kill", leader), c.injectFault("kill", follower)
	destroy()
	heal()
	restartStale()
	restartFollower()
	time.Sleep(10 * time.Second)
	restartLeader()
	c.waitUntilHealthy()
	time.Sleep(3 * time.Second)
}

// isolateAllNodes leaves no majority for longer than the minute after which clients give up on some errors. A node
// must refuse Kafka connections with a reset, because franz-go may fail its records after an orderly close.
// It never fails a batch that it has sent, so one producer, with default settings, is idle until the outage.
func isolateAllNodes(c *cluster) {
	c.mustRunCLI("topic create " + floodTopic + " --policy delete")
	defer c.mustRunCLI("topic delete --force " + floodTopic)
	client := c.newDefaultKafkaClient(auditLogin, kgo.DefaultProduceTopic(floodTopic))
	defer client.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 2*recoveryTimeout)
	defer cancel()
	mustSucceed(client.ProduceSync(ctx, kgo.StringRecord("before")).FirstErr())
	var undos []func()
	for _, n := range c.nodes {
		undos = append(undos, c.injectFault("partition", n))
	}
	time.Sleep(5 * time.Second)
	client.Produce(ctx, kgo.StringRecord("during"), func(_ *kgo.Record, err error) {
		c.history.addAssertion(promiseRecovery, "produce during the outage", nil, err)
	})
	for range 170 {
		err := c.sendAPIVersions(c.pickNode())
		c.history.addAssertion(promiseRecovery, "an isolated node closes a new connection in order", false, errors.Is(err, io.EOF))
		time.Sleep(500 * time.Millisecond)
	}
	for _, undo := range undos {
		undo()
	}
	c.waitUntilHealthy()
	c.history.addAssertion(promiseRecovery, "flush after the outage", nil, client.Flush(ctx))
}

// flapOneNode fails the same node every few seconds. Its groups need one election each, and no more.
func flapOneNode(c *cluster, deadline time.Time) {
	c.history.HasStrictLeadership = true
	n := c.nodes[c.describeGroup(Group{Topic: consumerGroupTopic}).Leader-1]
	for time.Now().Before(deadline) {
		undo := c.injectFault(pickFaultName(), n)
		time.Sleep(time.Second + rand.N(4*time.Second))
		undo()
		time.Sleep(time.Second + rand.N(8*time.Second))
	}
}

// slowLeaderDisk slows the disk of whichever node leads one group, which invites a transfer in every round.
func slowLeaderDisk(c *cluster) {
	leader := c.describeGroup(Group{Topic: consumerGroupTopic}).Leader
	defer c.recordFault("slow-disk", leader)()
	defer setSyncDelay(c.nodes[leader-1:leader], 120*time.Millisecond)()
	time.Sleep(10 * time.Second)
}

// overloadCluster slows every disk and floods another topic with large batches.
func overloadCluster(c *cluster, deadline time.Time) {
	c.history.HasStrictLeadership = true
	c.mustRunCLI("topic create " + floodTopic + " --groups 3 --policy delete --set retention.bytes=33554432")
	defer c.recordFault("overload", c.nodes)()
	defer setSyncDelay(c.nodes, 150*time.Millisecond)()
	c.history.addAssertion(promiseRecovery, "flood", nil, c.sendFlood(2000, time.Until(deadline)))
}

// rotateSlowDisk slows the disk of the next node every 12 s under a flood, so that each successor is soon overloaded too.
func rotateSlowDisk(c *cluster, deadline time.Time) {
	c.history.HasStrictLeadership = true
	c.mustRunCLI("topic create " + floodTopic + " --groups 12 --policy delete --set retention.bytes=33554432")
	defer c.recordFault("overload", c.nodes)()
	floodResult := make(chan error, 1)
	go func() { floodResult <- c.sendFlood(1500, time.Until(deadline)) }()
	for round := 0; time.Now().Before(deadline); round++ {
		undo := setSyncDelay([]*node{c.nodes[round%len(c.nodes)]}, 600*time.Millisecond)
		time.Sleep(min(12*time.Second, time.Until(deadline)))
		undo()
	}
	c.history.addAssertion(promiseRecovery, "flood", nil, <-floodResult)
}

// dependOnSlowFollower floods a cluster in which commits need a follower with a saturated disk, which then fails.
func dependOnSlowFollower(c *cluster) {
	_, _ = c.runCLI("topic create " + floodTopic + " --groups 3 --policy delete --set retention.bytes=33554432") // Exists from the second round on.
	nodes := c.shuffleNodes()
	restart, recordEnd := c.injectFault("kill", nodes[0]), c.recordFault("slow-disk", nodes[1])
	nodes[1].disk.byteRate.Store(3 << 20)
	var flood sync.WaitGroup
	flood.Go(func() { log.Printf("flood: %v", c.sendFlood(500, 15*time.Second)) })
	time.Sleep(8*time.Second + rand.N(5*time.Second))
	undo := c.injectFault(pickCrashName(), nodes[1+rand.N(2)])
	nodes[1].disk.byteRate.Store(0)
	recordEnd()
	restart()
	time.Sleep(4 * time.Second)
	undo()
	flood.Wait()
	c.waitUntilHealthy()
}

// failBusyNodes injects random faults beside so many small appends that the nodes run their shards on threads.
func failBusyNodes(c *cluster, deadline time.Time) {
	c.mustRunCLI("topic create " + floodTopic + " --groups 200 --policy delete --set retention.bytes=4194304")
	var flood sync.WaitGroup
	flood.Go(func() {
		output, err := c.runCLI(fmt.Sprintf("bench %s --rate 20000 --duration %v --record-bytes 200 --producers 1000 --verify=false --tail-consumers 0",
			floodTopic, time.Until(deadline)))
		log.Printf("flood: %s %v", output, err) // Its appends may fail during the faults.
	})
	for time.Now().Before(deadline) {
		time.Sleep(4 * time.Second)
		log.Printf("seconds with shards on threads: %.2f", c.readMetrics("pacelog_loop_parallel_seconds_total"))
		injectOverlappingFaults(c)
	}
	flood.Wait()
}

// sendFlood appends random records of 16 kB to floodTopic. They are not part of the history.
func (c *cluster) sendFlood(recordsPerSecond int, duration time.Duration) error {
	output, err := c.runCLI(fmt.Sprintf("bench %s --rate %d --duration %v --record-bytes 16000 --batch-records 10 --producers 16"+
		" --payload random --verify=false --tail-consumers 0", floodTopic, recordsPerSecond, duration))
	log.Printf("%s", output)
	return err
}
