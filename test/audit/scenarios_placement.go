package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"
)

// requireAvailable requires each group to acknowledge a new producer's append on each protocol.
func (c *cluster) requireAvailable(groups []Group, condition string) {
	w := newWorkload(c, nil)
	defer w.stopReads()
	time.AfterFunc(recoveryTimeout/3, w.stopReads)
	for _, group := range groups {
		w.writers.Go(func() {
			name := fmt.Sprint("available", rand.Uint64())
			response, _ := w.retryAppend(w.startKeyedAppend(name, group, 0), 0, 1)
			p := w.newBatchProducer(group)
			defer p.client.Close()
			p.requestProducerID()
			_, err := p.retryAttempt(w.startKeyedAppend(name+"-kafka", group, 0))
			c.history.addAssertion(promiseAvailability, fmt.Sprintf("appends to %v %s", group, condition), []any{http.StatusOK, nil}, []any{response.status, err})
		})
	}
	w.writers.Wait()
}

func (c *cluster) listVoters(group Group) (voters []*node) {
	for _, id := range c.describeGroup(group).Voters {
		voters = append(voters, c.nodes[id-1])
	}
	return voters
}

func (c *cluster) isVoter(n *node) bool {
	return slices.ContainsFunc(c.listGroupSummaries(""), func(group groupDescription) bool { return slices.Contains(group.Voters, n.id) })
}

func hasMajorityWithout(voters, absent []*node) bool {
	remaining := slices.DeleteFunc(slices.Clone(voters), func(n *node) bool { return slices.Contains(absent, n) })
	return 2*len(remaining) > len(voters)
}

func (c *cluster) listRackNodes(rack string) []*node {
	return slices.DeleteFunc(c.shuffleNodes(), func(n *node) bool { return n.rack != rack })
}

// requireRackSpread waits for the moves to end. No rack may then hold a majority of any group.
func (c *cluster) requireRackSpread() {
	isSettled := waitUntil(2*recoveryTimeout, func() bool { status := c.getStatus(); return len(status.Nodes) > 0 && status.MovingGroupCount == 0 })
	c.history.addAssertion(promisePlacement, "the moves end", true, isSettled)
	for _, group := range append(listGroups(), metadataGroup) {
		voters := c.listVoters(group)
		for _, n := range voters {
			c.history.addAssertion(promisePlacement, fmt.Sprintf("voters %v of %v have a majority without %s", voters, group, n.rack),
				true, hasMajorityWithout(voters, c.listRackNodes(n.rack)))
		}
	}
}

// failRack gives all nodes of a rack one fault, during which every group must accept appends.
func failRack(c *cluster) {
	c.requireRackSpread()
	name, rack := pickFaultName(), c.pickNode().rack
	undo := c.injectFault(name, c.listRackNodes(rack)...)
	time.Sleep(3 * time.Second)
	c.requireAvailable(listGroups(), "during "+name+" of "+rack)
	undo()
	c.waitUntilHealthy()
}

// addServer starts the spare node during faults. It must receive replicas without a command.
func addServer(c *cluster, _ time.Time) {
	spare := c.nodes[c.nodeCount]
	spare.isWiped.Store(true)
	c.startNode(spare)
	spare.isRetired.Store(false)
	for range 2 {
		injectOverlappingFaults(c)
	}
	c.waitUntilHealthy()
	c.history.addAssertion(promisePlacement, "the new node becomes a voter", true, waitUntil(2*recoveryTimeout, func() bool { return c.isVoter(spare) }))
	c.requireRackSpread()
}

// replaceDeadNode keeps a node down beyond dead.node.timeout. Its replicas stay during maintenance, and are then rebuilt
// elsewhere. When it returns with its old data, it gets a share back.
func replaceDeadNode(c *cluster) {
	const deadNodeTimeout = 15 * time.Second
	c.requireRackSpread()
	c.mustRunCLI(fmt.Sprintf("cluster config maintenance=true dead.node.timeout=%v", deadNodeTimeout))
	n := c.pickNode()
	n.isRetired.Store(true)
	restart := c.injectFault(pickCrashName(), n)
	time.Sleep(2 * deadNodeTimeout)
	c.history.addAssertion(promisePlacement, "a dead node stays a voter and nothing moves during maintenance", []any{true, 0}, []any{c.isVoter(n), c.getStatus().MovingGroupCount})
	c.mustRunCLI("cluster config --unset maintenance")
	c.injectFaultsDuring(func() { time.Sleep(8 * time.Second) })
	c.history.addAssertion(promisePlacement, "a dead node loses its replicas", true, waitUntil(2*recoveryTimeout, func() bool { return !c.isVoter(n) }))
	c.requireRackSpread()
	restart()
	n.isRetired.Store(false)
	c.history.addAssertion(promisePlacement, "the returned node becomes a voter", true, waitUntil(2*recoveryTimeout, func() bool { return c.isVoter(n) }))
}

// stopMetadataGroup stops a majority of the metadata group's voters. Groups that keep their own majority must still
// take new producers and logins, also after each remaining node has restarted. It needs seven nodes.
func stopMetadataGroup(c *cluster) {
	c.requireRackSpread()
	c.mustRunCLI("cluster config maintenance=true") // The voters must stay as they are listed here.
	var stopped []*node
	var groups []Group
	for len(groups) == 0 {
		voters := c.listVoters(metadataGroup)
		rand.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
		stopped = voters[:len(voters)/2+1]
		groups = slices.DeleteFunc(listGroups(), func(group Group) bool { return !hasMajorityWithout(c.listVoters(group), stopped) })
	}
	log.Printf("groups that keep their majority: %v", groups)
	restart := c.injectFault(pickCrashName(), stopped...)
	c.requireAvailable(groups, "without the metadata group")
	c.runNewKafkaProducers(groups)
	for _, n := range c.shuffleNodes() {
		if !slices.Contains(stopped, n) {
			c.injectFault(pickCrashName(), n)()
			c.requireAvailable(groups, "without the metadata group, after a restart of node "+n.String())
			c.runNewKafkaProducers(groups)
		}
	}
	restart()
	c.waitUntilHealthy()
}

// runNewKafkaProducers appends through clients that, unlike those of requireAvailable, first need a Metadata response.
func (c *cluster) runNewKafkaProducers(groups []Group) {
	w := newWorkload(c, groups)
	defer w.stopReads()
	for _, group := range groups {
		w.writers.Go(func() { w.runKafkaProducer(fmt.Sprint("new", rand.Uint64()), group) })
	}
	time.Sleep(time.Second)
	w.finishWrites()
}

// moveByLoad floods only groups of one node, which must pass replicas on. The faults start with the first move. It
// needs pacelog-instrumented, and more nodes than racks.
func moveByLoad(c *cluster) {
	flood := c.createFloodTopic(3)
	defer flood.finishFlood()
	c.requireRackSpread()
	n := c.listVoters(flood.groups[0])[0]
	flood.groups = slices.DeleteFunc(flood.groups, func(group Group) bool { return !slices.Contains(c.listVoters(group), n) })
	listPlacedGroups := func() (names []string) {
		for _, group := range c.listGroupSummaries("") {
			if slices.Contains(group.TargetVoters, n.id) {
				names = append(names, group.Name)
			}
		}
		return names
	}
	previous := listPlacedGroups()
	flood.appendBacklog()
	isMoving := waitUntil(2*recoveryTimeout, func() bool {
		current := listPlacedGroups()
		return slices.ContainsFunc(previous, func(name string) bool { return !slices.Contains(current, name) })
	})
	c.history.addAssertion(promisePlacement, "the most loaded node passes a replica on", true, isMoving)
	for range 2 {
		injectOverlappingFaults(c)
	}
	c.waitUntilHealthy()
	c.requireRackSpread()
}
