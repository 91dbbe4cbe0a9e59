package main

import (
	"encoding/json"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	walBytesMetric       = `pacelog_disk_written_bytes_total{class="wal"}`
	remainingBytesMetric = "pacelog_catchup_remaining_bytes"
)

// failDuringLongCatchUp gives a node a backlog that takes many seconds, during which it may bypass its WAL. It
// then loses power while the majority depends on it, and sometimes one other disk is lost too.
func failDuringLongCatchUp(c *cluster) {
	flood := c.createFloodTopic(3)
	defer flood.finishFlood()
	leader, returning, follower := c.pickReplicas()
	restart := c.injectFault(pickCrashName(), returning)
	flood.appendBacklog()
	returning.disk.byteRate.Store(15 << 20)
	restart()
	time.Sleep(2 * time.Second)
	sleepRandomly(3 * time.Second)
	returningBytes, leaderBytes := readMetric(returning, walBytesMetric), readMetric(leader, walBytesMetric)
	time.Sleep(time.Second)
	log.Printf("node %v has %.0f bytes to fetch; WAL bytes in the last second: %.0f, on the leader %.0f", returning,
		readMetric(returning, remainingBytesMetric), readMetric(returning, walBytesMetric)-returningBytes, readMetric(leader, walBytesMetric)-leaderBytes)
	first, second := follower, leader
	if rand.N(2) == 0 {
		first, second = second, first
	}
	switch rand.N(5) {
	case 0:
		injectOverlappingFaults(c)
	case 1:
		c.injectFault("power-loss", c.nodes...)()
	case 2: // The bypassed records remain only on second.
		restartReturning, restartFirst := c.injectFault("power-loss", returning), c.injectFault("kill", first)
		restartSecond := c.injectFault(pickCrashName(), second)
		wipeData(first)
		restartReturning()
		restartFirst()
		time.Sleep(4 * time.Second)
		restartSecond()
	default: // The last acknowledged records remain only on returning, and those of its gap only on first.
		restartFirst := c.injectFault(pickCrashName(), first)
		sleepRandomly(2 * time.Second)
		restartReturning, restartSecond := c.injectFault("power-loss", returning), c.injectFault("kill", second)
		wipeData(second)
		restartReturning()
		restartFirst()
		sleepRandomly(4 * time.Second)
		restartSecond()
	}
	sleepRandomly(3 * time.Second)
	c.injectFault(pickFaultName(), returning)()
	returning.disk.byteRate.Store(0)
	c.waitUntilRepaired()
}

// restoreWithoutWitness restores a file-level copy that was taken after the third replica had stopped, so that
// no running node knows of the later writes. The copy and the third replica must not form a majority.
func restoreWithoutWitness(c *cluster) {
	witness, restored, stale := c.pickReplicas()
	if rand.N(2) == 0 {
		witness, restored = restored, witness
	}
	restartStale := c.injectFault(pickCrashName(), stale)
	time.Sleep(time.Second)
	restore := c.backUpData(restored)
	time.Sleep(4 * time.Second)
	restartWitness, restartRestored := c.injectFault(pickCrashName(), witness), c.injectFault("kill", restored)
	restore()
	restartStale()
	restartRestored()
	time.Sleep(4 * time.Second)
	c.injectFault(pickCrashName(), restored)() // A second start must not take the copy for an original.
	time.Sleep(5 * time.Second)
	restartWitness()
	c.waitUntilHealthy()
	time.Sleep(3 * time.Second)
}

// restoreRunningCopy copies a node in the middle of a WAL write, lets it finish about one more, and restores the
// copy as new files. The copy and the lagging third replica must not elect a leader without what that write committed.
func restoreRunningCopy(c *cluster) {
	restored, witness, stale := c.pickReplicas()
	if rand.N(4) == 0 {
		restored, witness = witness, restored
	}
	restoreNetwork, restoreSpeed := c.injectFault("slow-network", stale), setSyncDelay([]*node{restored}, 10*time.Millisecond)
	time.Sleep(500 * time.Millisecond)
	resumeOthers := c.injectFault("pause", witness, stale) // They must not elect a leader during the copy.
	restore := c.backUpDataFor(restored, false)
	resumeOthers()
	sleepRandomly(80 * time.Millisecond)
	restartRestored, restartOthers := c.injectFault("kill", restored), c.injectFault("kill", stale, witness)
	restoreNetwork()
	restoreSpeed()
	restore()
	restoreNetwork = c.injectFault("slow-network", witness)
	restartRestored()
	restartOthers()
	time.Sleep(3 * time.Second)
	restoreNetwork()
	c.waitUntilHealthy()
}

// moveDirectories follows "Move a data directory" in docs/operations.md for any number of nodes at once.
func moveDirectories(c *cluster) {
	nodes := c.shuffleNodes()[rand.N(len(c.nodes)):]
	restart := c.injectFault("terminate", nodes...)
	for _, n := range nodes {
		c.backUpData(n)()
	}
	restart()
	injectOverlappingFaults(c)
	c.waitUntilHealthy()
}

// runTwins starts a second process from a copy of a running node's directory. Clients use both processes, while
// the links of both to the other nodes, and those among the others, are cut at random.
func runTwins(c *cluster) {
	nodes := c.shuffleNodes()
	original := nodes[0]
	twin := &node{id: original.id, host: c.getHost(twinHostOffset + original.id), advertisedHost: original.host, disk: original.disk, rack: original.rack,
		session: original.session, dataDirectory: filepath.Join(original.disk.getMountPoint(), "twin")}
	servers := append([]*node{twin}, nodes...)
	cutRandomLinks := func(probability float64) {
		isSplit := probability > 0 && rand.N(2) == 0 // Into two sides, each with a twin and half of the other nodes.
		for i, n := range servers {
			for j, other := range servers[:i] {
				isCut := rand.Float64() < probability || n.id == other.id && probability > 0
				if isSplit {
					isCut = i%2 != j%2
				}
				n.getLink(other).isCut.Store(isCut)
				other.getLink(n).isCut.Store(isCut)
				if isCut {
					log.Printf("cut %s from %s", n.host, other.host)
				}
			}
		}
	}
	restart := c.injectFault("terminate", original) // A copy of a running node is outside the guarantee.
	c.copyData(original, twin.dataDirectory)
	c.twin.Store(twin)
	cutRandomLinks(0.3)
	starts := []func(){restart, func() { c.startNode(twin) }}
	for _, index := range rand.Perm(len(starts)) {
		starts[index]()
		original.mayExit.Store(true) // The documentation does not say whether a contradicted twin exits.
		twin.mayExit.Store(true)
		sleepRandomly(3 * time.Second)
	}
	time.Sleep(2 * time.Second)
	for range 4 {
		log.Print("heal all links")
		cutRandomLinks(0.4)
		time.Sleep(time.Second)
		sleepRandomly(3 * time.Second)
		if rand.N(3) == 0 {
			c.injectFault(pickCrashName(), nodes[1])()
		}
	}
	c.stopNode(twin, syscall.SIGKILL)
	c.twin.Store(nil)
	mustSucceed(os.RemoveAll(twin.dataDirectory))
	if original.processID.Load() == 0 {
		log.Printf("node %v exited with %d beside its twin", original, original.exitCode)
		c.startNode(original)
	}
	original.mayExit.Store(false)
	sleepRandomly(3 * time.Second)
	cutRandomLinks(0)
	c.waitUntilHealthy()
}

// recoverLostMajority follows "Lost majority" in docs/recovery.md on three nodes. The survivor is part of every
// majority from the first failure on, so no acknowledged record may be lost.
func recoverLostMajority(c *cluster) {
	nodes := c.shuffleNodes()
	restartFirst := c.injectFault("kill", nodes[1])
	time.Sleep(5 * time.Second)
	restartSecond := c.injectFault("kill", nodes[2])
	c.injectFault(pickCrashName(), nodes[0])()
	c.recoverGroups(nodes[0], nodes[1:])
	restartFirst()
	restartSecond()
	injectOverlappingFaults(c)
}

// recoverWithGaps loses three of five disks. One survivor has the end of each log, but is still catching up; only
// the other, which stopped earlier, has what it missed.
func recoverWithGaps(c *cluster) {
	flood := c.createFloodTopic(5)
	defer flood.finishFlood()
	for _, topic := range c.listTopicNames("") {
		c.mustRunCLI("topic alter --force --replicas 5 " + topic)
	}
	hasFiveVoters := waitUntil(2*recoveryTimeout, func() bool {
		return !slices.ContainsFunc(c.listGroupSummaries(""), func(group groupDescription) bool { return len(group.InStep) < 5 }) &&
			c.getStatus().MovingGroupCount == 0
	})
	c.history.addAssertion(promiseRecovery, "every group has five replicas in step", true, hasFiveVoters)
	nodes := c.shuffleNodes()
	returning, stale, lost := nodes[0], nodes[1], nodes[2:]
	restart := c.injectFault("kill", returning)
	flood.appendBacklog()
	returning.disk.byteRate.Store(8 << 20)
	restart()
	time.Sleep(4 * time.Second)
	restartStale, restartFirst := c.injectFault("kill", stale), c.injectFault("kill", lost[0])
	time.Sleep(3 * time.Second)
	restartOthers := c.injectFault("kill", lost[1:]...)
	log.Printf("node %v has %.0f bytes to fetch", returning, readMetric(returning, remainingBytesMetric))
	returning.disk.byteRate.Store(0)
	restartStale()
	c.recoverGroups(returning, lost)
	restartFirst()
	restartOthers()
	c.waitUntilRepaired()
}

// createFloodTopic returns the workload of a new floodTopic whose records are part of the history.
func (c *cluster) createFloodTopic(replicaCount int) *workload {
	const groupCount = 6
	c.mustRunCLI(fmt.Sprintf("topic create %s --policy delete --groups %d --replicas %d", floodTopic, groupCount, replicaCount))
	c.floodGeneration++
	return newWorkload(c, listTopicGroups(floodTopic, groupCount, c.floodGeneration))
}

// appendBacklog appends about 110 MB.
func (w *workload) appendBacklog() {
	for _, group := range w.groups {
		for i := range 3 {
			name := fmt.Sprintf("%s%d-%d-%d", floodTopic, group.Generation, group.Partition, i)
			w.writers.Go(func() { w.runKafkaProducer(name, group, retryUnknownTopic) })
		}
	}
	time.Sleep(6 * time.Second)
	w.finishWrites()
}

func (w *workload) finishFlood() {
	w.scanReplicas()
	w.stopReads()
	w.mustRunCLI("topic delete --force " + floodTopic)
}

// startOnFullDisk starts a node with little or no free space. With its data it must serve; without, it may refuse to
// start. Either way it must recover once there is space, and a partly initialized directory must not vote.
func startOnFullDisk(c *cluster) {
	for _, freeBytes := range []int64{0, blockBytes * (1 + rand.N[int64](8)), 1 + rand.N[int64](80<<20), 80<<20 + rand.N[int64](2<<20)} {
		for _, isWiped := range []bool{false, true} {
			n := c.pickNode()
			c.stopNode(n, syscall.SIGKILL)
			if isWiped {
				wipeData(n)
			}
			log.Printf("start node %v with %d bytes free", n, freeBytes)
			fillDisk(n, freeBytes)
			c.startBinary(n, c.binary, isWiped)
			isRunning := c.checkStartOnFullDisk(n)
			time.Sleep(2 * time.Second)
			freeDisk(n)
			if !isRunning {
				c.startNode(n)
			}
			c.waitUntilHealthy()
		}
	}
	loseAcknowledgingReplica(c, func(n *node) func() {
		return func() {
			wipeData(n)
			fillDisk(n, rand.N[int64](80<<20))
			c.startBinary(n, c.binary, true)
			c.checkStartOnFullDisk(n)
			c.stopNode(n, syscall.SIGKILL)
			freeDisk(n)
		}
	})
}

// restoreOntoFullDisk rolls back the only follower that has acknowledged, and starts it on a full disk, where it
// may be unable to store that a witness has contradicted it. That witness then restarts.
func restoreOntoFullDisk(c *cluster) {
	leader, follower, stale := c.pickReplicas()
	restore := follower.disk.takeSnapshot()
	time.Sleep(time.Second)
	heal := c.injectFault("partition", stale)
	time.Sleep(4 * time.Second)
	restartStale := c.injectFault("kill", stale) // Discards the messages that the cut links hold.
	restartLeader, restartFollower := c.injectFault("kill", leader), c.injectFault("kill", follower)
	restore()
	heal()
	restartStale()
	fillDisk(follower, 0)
	for range 3 {
		c.startBinary(follower, c.binary, true)
		waitUntil(5*time.Second, func() bool { return follower.processID.Load() == 0 })
		c.stopNode(follower, syscall.SIGKILL)
		log.Print(c.readLastLogLine(follower))
	}
	c.injectFault("kill", stale)()
	freeDisk(follower)
	restartFollower()
	time.Sleep(10 * time.Second)
	restartLeader()
	c.waitUntilHealthy()
}

// recoverGroups wipes the stopped nodes in lost, and recovers the metadata group and then all others.
func (c *cluster) recoverGroups(survivor *node, lost []*node) {
	defer c.recordFault("lost-majority", survivor)()
	command := "group recover --force --credentials keep "
	for _, n := range lost {
		wipeData(n)
		command += fmt.Sprintf("--abandon-nodes %d ", n.id) // Its proxy still listens.
	}
	time.Sleep(3 * time.Second)
	server := " --server " + survivor.getAddress(httpPort)
	c.mustRunCLI(command + metadataGroup.String() + server)
	var commands sync.WaitGroup
	for _, group := range c.listGroupSummaries(server) {
		commands.Go(func() {
			_, err := c.runCLI(command + group.Name + server)
			c.history.addAssertion(promiseRecovery, "recovery of "+group.Name, nil, err)
		})
	}
	commands.Wait()
	time.Sleep(2 * time.Second)
}

func (c *cluster) listTopicNames(serverFlag string) []string {
	names := []string{"__consumer_offsets"}
	for _, topic := range topics {
		names = append(names, topic.name)
	}
	for _, name := range append([]string{floodTopic, documentTopic, congestionTopic, idleTopic, "__transaction_state"}, transactionTopics...) {
		if _, err := c.runCLI("topic describe " + name + serverFlag); err == nil {
			names = append(names, name)
		}
	}
	return names
}

func (c *cluster) listGroupSummaries(serverFlag string) (groups []groupDescription) {
	for _, topic := range c.listTopicNames(serverFlag) {
		var description struct{ Groups []groupDescription }
		mustSucceed(json.Unmarshal(c.mustRunCLI("topic describe --json "+topic+serverFlag), &description))
		groups = append(groups, description.Groups...)
	}
	return groups
}

// adoptForgottenGroups recovers the metadata group from a voter that has missed a topic's creation. That topic's
// groups must keep their records until they are adopted. The other two nodes are fenced, and each holds every acknowledged
// record. It needs three nodes.
func adoptForgottenGroups(c *cluster) {
	nodes := c.shuffleNodes()
	restartStale := c.injectFault("kill", nodes[0])
	flood := c.createFloodTopic(3)
	defer flood.finishFlood()
	flood.appendBacklog()
	restartOthers := c.injectFault(pickCrashName(), nodes[1:]...)
	restartStale()
	time.Sleep(3 * time.Second)
	c.mustRunCLI(fmt.Sprintf("group recover --force --credentials keep metadata --abandon-nodes %d,%d --server %s", nodes[1].id, nodes[2].id, nodes[0].getAddress(httpPort)))
	restartOthers()
	var ids []string
	waitUntil(recoveryTimeout, func() bool {
		var forgotten struct{ Groups []struct{ ID int } }
		mustSucceed(json.Unmarshal(c.mustRunCLI("group forgotten list --json"), &forgotten))
		ids = nil
		for _, group := range forgotten.Groups {
			ids = append(ids, fmt.Sprint(group.ID))
		}
		return len(ids) >= len(flood.groups)
	})
	c.history.addAssertion(promiseDurable, "forgotten groups", len(flood.groups), len(ids))
	c.mustRunCLI("group forgotten adopt --policy delete " + floodTopic + " " + strings.Join(ids, ","))
	recordEnd := c.recordFault("lost-majority", nodes[0])
	for _, group := range c.listGroupSummaries("") {
		command := fmt.Sprintf("group recover --force --accept-loss --fenced-source %d %s", nodes[1].id, group.Name)
		c.history.addAssertion(promiseRecovery, "recovery of "+group.Name, true, waitUntil(recoveryTimeout, func() bool {
			_, err := c.runCLI(command) // fails until the holder has rejoined
			return err == nil
		}))
	}
	recordEnd()
	c.waitUntilHealthy()
	for _, n := range nodes[1:] {
		markers, err := filepath.Glob(filepath.Join(n.dataDirectory, "data-*", "fenced"))
		mustSucceed(err)
		for _, marker := range markers {
			mustSucceed(os.RemoveAll(filepath.Dir(marker)))
		}
	}
	injectOverlappingFaults(c)
	c.waitUntilHealthy()
}
