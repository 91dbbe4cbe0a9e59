package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

// failMinority gives a minority of the nodes one fault, so that they miss the next change of the catalog. It
// returns the flag that sends a command to another node.
func (c *cluster) failMinority() (serverFlag string, undo func()) {
	nodes, name := c.shuffleNodes(), []string{"partition", "pause", pickFaultName()}[rand.N(3)]
	return c.failNodes(name, nodes[1:1+(min(len(nodes), 5)-1)/2], nodes[0])
}

// failNodes gives nodes one fault, and returns the flag that sends a command to server.
func (c *cluster) failNodes(faultName string, nodes []*node, server *node) (serverFlag string, undo func()) {
	undo = c.injectFault(faultName, nodes...)
	time.Sleep(3 * time.Second) // A command must not wait in a cut link and take effect in a later round.
	return " --server " + server.getAddress(httpPort), undo
}

// pickMinorityPair returns two nodes without which each of groups keeps its majority, and a third node. Unlike a
// single node, a partitioned pair still accepts Kafka connections.
func (c *cluster) pickMinorityPair(groups []Group) (pair []*node, other *node) {
	for {
		nodes := c.shuffleNodes()
		if !slices.ContainsFunc(groups, func(group Group) bool { return !hasMajorityWithout(c.listVoters(group), nodes[:2]) }) {
			return nodes[:2], nodes[2]
		}
	}
}

// recreateTopic deletes and creates one topic repeatedly. Clients start after the creation has succeeded. From seven
// nodes on, every second round partitions a pair that cannot block the creation, and new producers ask that pair first.
func recreateTopic(c *cluster, deadline time.Time) {
	const groupCount, faultDuration = 4, 4 * time.Second
	var generationsByTopicID sync.Map
	for generation := 0; generation < 2 || time.Now().Before(deadline); generation++ {
		var stalePair []*node
		var server string
		var undo func()
		if generation%2 == 1 && len(c.nodes) >= 7 {
			var other *node
			stalePair, other = c.pickMinorityPair(append(listTopicGroups(recreatedTopic, groupCount, 0), metadataGroup))
			server, undo = c.failNodes("partition", stalePair, other)
		} else {
			server, undo = c.failMinority()
		}
		if generation > 0 {
			// After an unconfirmed deletion, the creation must either be refused or be safe.
			_, err := c.runCLI("topic delete --force --timeout 5s " + recreatedTopic + server)
			log.Printf("delete: %v", err)
		}
		create := fmt.Sprintf("topic create %s --policy delete --groups %d", recreatedTopic, groupCount)
		if _, err := c.runCLI(create + " --timeout 5s" + server); err != nil {
			log.Print(err) // The clients then start after the fault.
			undo()
			undo = func() {}
			c.waitUntilHealthy()
			_, _ = c.runCLI("topic delete --force " + recreatedTopic) // Fails if the topic is already deleted.
			c.mustRunCLI(create)
		}
		log.Printf("%v generation %d", c.history.getTime(), generation)
		w := newWorkload(c, listTopicGroups(recreatedTopic, groupCount, generation))
		for _, group := range w.groups {
			name := fmt.Sprintf("%s%d-%d", recreatedTopic, generation, group.Partition)
			w.writers.Go(func() { w.runKafkaProducer(name+"-kafka", group, retryUnknownTopic) })
			for _, n := range stalePair {
				w.writers.Go(func() {
					w.runKafkaProducer(fmt.Sprintf("%s-stale%v", name, n), group, retryUnknownTopic, kgo.SeedBrokers(n.getAddress(kafkaPort)))
				})
			}
			for i := range 3 {
				w.writers.Go(func() { // Its first Metadata request may reach a node that has only just returned.
					time.Sleep(faultDuration - 200*time.Millisecond + rand.N(400*time.Millisecond))
					w.runKafkaProducer(fmt.Sprintf("%s-late%d", name, i), group, retryUnknownTopic)
				})
				w.writers.Go(func() { w.runAnonymousProducer(fmt.Sprintf("%s-anonymous%d", name, i), group) })
			}
		}
		for _, n := range c.nodes {
			w.writers.Go(func() { w.runPageReader(n, true) })
			w.writers.Go(func() { w.runTopicIDReader(n, generation, &generationsByTopicID) })
		}
		time.Sleep(faultDuration)
		undo()
		c.waitUntilHealthy()
		time.Sleep(time.Second)
		w.scanReplicas()
		w.stopReads()
	}
}

// addGroups grows a topic during faults, while named producers append by key and repeat their appends.
func addGroups(c *cluster, deadline time.Time) {
	c.mustRunCLI("topic create " + growingTopic + " --policy delete")
	w := newWorkload(c, nil)
	defer w.stopReads()
	for i := range 60 {
		w.writers.Go(func() { w.runKeyedProducer(fmt.Sprintf("keyed%d", i), growingTopic) })
	}
	groupCount := int32(1)
	growTopic := func(flags string) error {
		groupCount++
		_, err := c.runCLI(fmt.Sprintf("topic alter %s --force --groups %d%s", growingTopic, groupCount, flags))
		log.Printf("%v grow to %d groups: %v", c.history.getTime(), groupCount, err)
		return err
	}
	for time.Now().Before(deadline) {
		server, undo := c.failMinority()
		for range 1 + rand.N(2) {
			_ = growTopic(" --timeout 3s" + server) // May fail during a fault.
			sleepRandomly(2 * time.Second)
		}
		undo()
		if rand.N(3) == 0 {
			cutPowerOfMany(c)
		}
		sleepRandomly(3 * time.Second)
	}
	c.waitUntilHealthy()
	mustSucceed(growTopic(""))
	time.Sleep(2 * time.Second)
	w.groups = listTopicGroups(growingTopic, groupCount, 0)
	w.scanReplicas()
}

// extendRetention lifts a topic's retention limit while some nodes miss the change. Once the command has
// succeeded, the log start must stay, whichever node leads.
func extendRetention(c *cluster) {
	getLogStart := func() int64 { return c.readLabels(truncatedTopic).LogStart }
	previousLogStart := getLogStart()
	isTruncating := waitUntil(recoveryTimeout, func() bool { return getLogStart() > previousLogStart })
	c.history.addAssertion(promiseRetention, "the retention limit deletes records before it is lifted", true, isTruncating)
	server, undo := c.failMinority()
	_, err := c.runCLI("topic alter --force --timeout 5s --set retention.bytes=-1 " + truncatedTopic + server)
	logStart := getLogStart()
	log.Printf("log start %d after lifting the retention limit: %v", logStart, err)
	time.Sleep(12 * time.Second) // The log grows past the previous limit.
	undo()
	injectOverlappingFaults(c)
	c.waitUntilHealthy()
	if err == nil {
		c.history.addAssertion(promiseRetention, fmt.Sprintf("log start is at most %d", logStart), true, getLogStart() <= logStart)
	}
	c.mustRunCLI("topic alter --force " + truncatedTopic + " " + truncatedTopicRetention)
}

// freeFullDisks fills every disk with records, and then follows "A disk is filling" in docs/troubleshooting.md.
func freeFullDisks(c *cluster) {
	c.mustRunCLI("topic create " + floodTopic + " --groups 3 --policy delete")
	defer c.mustRunCLI("topic delete --force " + floodTopic)
	for i, n := range c.shuffleNodes() {
		var usage syscall.Statfs_t
		mustSucceed(syscall.Statfs(n.dataDirectory, &usage))
		freeBytes := int64(diskBytes/20 + 400<<20) // The reserve, and room for the flood.
		if i == 0 {
			freeBytes -= 250 << 20 // The majority goes on for longer than this node's reserve would last.
		}
		path := filepath.Join(n.disk.getMountPoint(), "reservation")
		mustSucceed(runCommand("fallocate", "-l", fmt.Sprint(int64(usage.Bavail)*blockBytes-freeBytes), path))
		defer func() { mustSucceed(runCommand("rm", path)) }()
	}
	_ = c.sendFlood(1200, 40*time.Second) // Ends with refusals.
	_, err := c.runCLI("cluster status")
	log.Print(err)
	c.history.addAssertion(promiseFullDisk, "the status reports a problem", true, err != nil)
	c.injectFault(pickCrashName(), c.pickNode())()
	isAltered := waitUntil(recoveryTimeout, func() bool {
		_, err := c.runCLI("topic alter --force --set retention.bytes=1048576 " + floodTopic)
		log.Printf("shorten the retention: %v", err)
		return err == nil
	})
	c.history.addAssertion(promiseFullDisk, "the retention is changed and the cluster is healthy", true, isAltered && c.waitUntilHealthy())
}

// deleteRecords moves a log start with DeleteRecords during faults. It must then be exactly at the requested offset,
// also for a search by time. At the end, deleting the topic must delete its committed offsets.
func deleteRecords(c *cluster, deadline time.Time) {
	const create = "topic create " + probeTopic + " --policy delete"
	c.mustRunCLI(create)
	w := newWorkload(c, nil)
	defer w.stopReads()
	admin := kadm.NewClient(c.newKafkaClient())
	defer admin.Close()
	offsets := kadm.Offsets{}
	c.injectFaultsDuring(func() {
		send, logStart := w.newNamedProbe("deleting"), int64(0)
		var sendTimes []time.Time // By offset.
		for sequence := int32(0); time.Now().Before(deadline); sequence++ {
			time.Sleep(2 * time.Millisecond)
			sendTimes = append(sendTimes, time.Now())
			offset, _ := send(sequence)
			index := rand.N(int64(len(sendTimes)))
			found, err := admin.ListOffsetsAfterMilli(w.readContext, sendTimes[index].UnixMilli(), probeTopic)
			if response, exists := found.Lookup(probeTopic, 0); err == nil && exists && response.Err == nil {
				c.history.addAssertion(promiseOffsetByTime, fmt.Sprint("first offset since the append of offset ", index), max(index, logStart), response.Offset)
			}
			c.history.addAssertion(promiseDeleteRecords, "offset and log start", []int64{int64(sequence), logStart}, []int64{offset, c.readLabels(probeTopic).LogStart})
			logStart += rand.N(offset + 2 - logStart)
			offsets = kadm.Offsets{}
			offsets.AddOffset(probeTopic, 0, logStart, -1)
			isDeleted := waitUntil(recoveryTimeout, func() bool {
				responses, err := admin.DeleteRecords(w.readContext, offsets)
				response, exists := responses.Lookup(probeTopic, 0)
				return err == nil && exists && response.Err == nil && response.LowWatermark == logStart
			})
			c.history.addAssertion(promiseDeleteRecords, fmt.Sprintf("deletion below offset %d succeeds", logStart), true, isDeleted)
			sleepRandomly(400 * time.Millisecond)
		}
	})
	c.waitUntilHealthy()
	isCommitted := waitUntil(recoveryTimeout, func() bool { return admin.CommitAllOffsets(w.readContext, probeTopic, offsets) == nil })
	c.mustRunCLI("topic delete --force " + probeTopic)
	c.mustRunCLI(create)
	isDeleted := waitUntil(recoveryTimeout/9, func() bool { // The coordinator's catalog may lag.
		responses, err := admin.FetchOffsetsForTopics(w.readContext, probeTopic, probeTopic)
		response, _ := responses.Lookup(probeTopic, 0)
		return err == nil && response.Err == nil && response.At == -1
	})
	c.history.addAssertion(promiseOffsets, "an offset is committed, and deleted with its topic", []bool{true, true}, []bool{isCommitted, isDeleted})
}
