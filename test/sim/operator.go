package sim

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
)

const (
	commandTimeout = 5 * time.Second
	maxServerCount = 7
	maxTopicCount  = 3
)

func listOperations() []action {
	return []action{
		{"create topic", (*cluster).createRandomTopic},
		{"delete topic", (*cluster).deleteTopic},
		{"recreate topic", (*cluster).recreateTopic},
		{"change replica count", (*cluster).changeReplicaCount},
		{"compact", (*cluster).compactGroup},
		{"compact", (*cluster).compactGroup},
		{"delete records", (*cluster).deleteRecords},
		{"change retention", (*cluster).changeRetention},
		{"delay command", (*cluster).delayCommand},
		{"transfer leader", (*cluster).transferLeader},
		{"add node", (*cluster).addNode},
		{"decommission node", (*cluster).decommissionNode},
		{"drain node", (*cluster).drainNode},
		{"shorten dead node timeout", (*cluster).shortenDeadNodeTimeout},
		{"restart producer", (*cluster).restartProducer},
		{"remap append", (*cluster).remapAppend},
		{"confirm liveness", (*cluster).confirmLiveness},
		{"burst", (*cluster).startBurst},
		{"overload", (*cluster).startOverload},
	}
}

// trackOperation returns the callback of an operator's request, which may fail.
func (p *process) trackOperation(name string) func(error) {
	finish := p.beginCall(name, func() {})
	return func(err error) {
		finish()
		p.cluster.logEvent("%s on node %d: error %v", name, p.config.ID, err)
	}
}

func (c *cluster) executeCommand(command controller.Command) {
	if p := c.drawProcess(); p != nil {
		encoded, _ := json.Marshal(command) // plain data
		p.node.Execute(command, commandTimeout, p.trackOperation(string(encoded)))
	}
}

// continueSetup bootstraps the cluster and creates the first topics, from any node, as far as the faults allow.
func (c *cluster) continueSetup() {
	if p := c.drawProcess(); p != nil && len(c.catalog.Nodes) == 0 {
		p.node.InitCluster(time.Second, p.trackOperation("cluster init"))
	} else if len(c.listTopicNames()) < c.profile.topicCount {
		c.createRandomTopic()
	}
}

func (c *cluster) drawTopicCommand() controller.Command {
	config := map[string]string{
		"cleanup.policy":          drawElement(c.random, "delete", "compact", "compact", "compact,delete"),
		"retention.bytes":         drawElement(c.random, "-1", "20000", "200000"),
		"retention.ms":            drawElement(c.random, "-1", "-1", "5000"),
		"compaction.retain.bytes": drawElement(c.random, "0", "30000", "1000000000"),
		"delete.retention.ms":     drawElement(c.random, "0", "0", "3000", "86400000"),
	}
	return controller.Command{CreateTopic: &controller.CreateTopic{
		Name: c.chooseNewTopicName(), GroupCount: 1 + c.random.IntN(c.profile.maxGroupsPerTopic), ReplicaCount: c.drawReplicaCount(), Config: config,
	}}
}

func (c *cluster) drawReplicaCount() int {
	if c.profile.allowsSmallGroups {
		return min(drawElement(c.random, 1, 1, 3), len(c.servers))
	}
	if len(c.servers) >= 5 && c.drawChance(0.4) {
		return 5
	}
	return 3
}

func (c *cluster) createRandomTopic() {
	if len(c.listTopicNames()) < maxTopicCount {
		c.executeCommand(c.drawTopicCommand())
	}
}

// drawTopicName returns "" if there is no topic.
func (c *cluster) drawTopicName() string {
	names := c.listTopicNames()
	if len(names) == 0 {
		return ""
	}
	return drawElement(c.random, names...)
}

// listTopicNames returns the topics that clients write.
func (c *cluster) listTopicNames() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.catalog.Topics)), controller.IsInternalTopic)
}

func (c *cluster) deleteTopic() {
	if len(c.listTopicNames()) > 1 {
		c.executeCommand(controller.Command{DeleteTopic: &controller.DeleteTopic{Name: c.drawTopicName()}})
	}
}

func (c *cluster) changeReplicaCount() {
	c.executeCommand(controller.Command{AlterTopic: &controller.AlterTopic{Name: c.drawTopicName(), ReplicaCount: c.drawReplicaCount()}})
}

// drawGroup omits the many groups of coordinators without a transactional ID.
func (c *cluster) drawGroup(groups []ids.Group) ids.Group {
	if c.catalog.Topics[controller.TransactionsTopic] != nil {
		groups = slices.DeleteFunc(slices.Clone(groups), func(id ids.Group) bool { return c.isCoordinatorGroup(id) && c.getModel(id).getNextOffset() == 0 })
	}
	return drawElement(c.random, groups...)
}

// drawLeader returns a group, and its leader as some node knows it, or nil.
func (c *cluster) drawLeader() (*groupModel, *process) {
	if len(c.catalog.Groups) == 0 {
		return nil, nil
	}
	id := c.drawGroup(c.catalog.GetGroupIDs())
	return c.getModel(id), c.findLeader(id)
}

func (c *cluster) compactGroup() {
	if m, p := c.drawLeader(); p != nil {
		p.node.CompactGroup(m.id, drawElement[int64](c.random, 0, 2000, 20000), p.trackOperation(fmt.Sprintf("compaction of group %d", m.id)))
	}
}

func (c *cluster) deleteRecords() {
	m, p := c.drawLeader()
	if p == nil || m.id == ids.MetadataGroup || c.isCoordinatorGroup(m.id) {
		return
	}
	offset := c.random.Int64N(m.getNextOffset() + 1)
	if m.maxLogStart = max(m.maxLogStart, offset); c.drawChance(0.1) {
		offset, m.maxLogStart = -1, math.MaxInt64
	}
	done := p.trackOperation(fmt.Sprintf("deletion below offset %d of group %d", offset, m.id))
	p.node.DeleteRecords(m.id, offset, math.MaxInt64, func(err error) {
		done(err)
		c.scheduler.After(c.profile.networkDelay, func() {
			if err == nil && m.retention.LogStart < offset {
				c.fail(checkRetention, "node %d confirmed log start %d of group %d, which is at %d", p.config.ID, offset, m.id, m.retention.LogStart)
			}
		})
	})
}

func (c *cluster) transferLeader() {
	if m, p := c.drawLeader(); p != nil {
		target := drawElement(c.random, ids.NoNode, drawElement(c.random, c.servers...).config.ID)
		p.node.TransferLeader(m.id, target, c.profile.forcesTransfers, p.trackOperation(fmt.Sprintf("transfer of group %d", m.id)))
	}
}

func (c *cluster) addNode() {
	// A new node would be no witness of a rollback. A file-level copy needs none.
	if len(c.servers) < min(maxServerCount, c.profile.nodeCount+2) && !c.faults.needsAllWitnesses && c.protectSoleSeed() {
		c.addServer()
	}
}

// protectSoleSeed restarts a cluster's only node with its cluster ID, without which it admits no other node.
func (c *cluster) protectSoleSeed() (admitsNodes bool) {
	seed := c.servers[0]
	if c.profile.seedCount == 1 && seed.config.Cluster == 0 && seed.process != nil {
		seed.config.Cluster = seed.process.node.GetCluster()
		seed.kill()
		seed.start()
	}
	return c.profile.seedCount > 1 || seed.config.Cluster != 0
}

func (c *cluster) setNodeState(id ids.Node, from, state controller.NodeState) {
	c.executeCommand(controller.Command{SetNodeState: &controller.SetNodeState{Nodes: []ids.Node{id}, From: from, State: state}})
}

func (c *cluster) decommissionNode() {
	s, stayingCount := drawElement(c.random, c.servers...), 0
	for id := range c.catalog.Nodes {
		if other := c.getServer(id); other != s && !other.isLeaving {
			stayingCount++
		}
	}
	// An empty node needs another seed that runs, and the metadata group needs three voters to survive a loss of data.
	if c.drawChance(0.2) {
		c.setNodeState(s.config.ID, controller.NodeDecommissioning, controller.NodeActive)
	} else if s.config.ID > 2 && (stayingCount >= 3 || c.profile.allowsSmallGroups) {
		s.isLeaving = true
		c.setNodeState(s.config.ID, "", controller.NodeDecommissioning)
	}
}

// retireDecommissionedServers switches off the servers that the catalog no longer needs.
func (c *cluster) retireDecommissionedServers() {
	for _, s := range c.getActiveServers() {
		if registered := c.catalog.Nodes[s.config.ID]; registered != nil && registered.State == controller.NodeDecommissioned {
			c.counts["node decommissioned"]++
			s.isRetired = true
			s.kill()
		}
	}
}

func (c *cluster) drainNode() {
	if id := drawElement(c.random, c.servers...).config.ID; c.drawChance(0.5) {
		c.setNodeState(id, controller.NodeActive, controller.NodeDrained)
	} else {
		c.setNodeState(id, controller.NodeDrained, controller.NodeActive)
	}
}

func (c *cluster) shortenDeadNodeTimeout() {
	c.executeCommand(controller.Command{AlterSettings: &controller.AlterSettings{Set: map[string]string{"dead.node.timeout": drawElement(c.random, "1s", "3s")}}})
}

func (c *cluster) restartProducer() {
	if len(c.producers) > 0 {
		drawElement(c.random, c.producers...).bumpEpoch()
	}
}

func (c *cluster) confirmLiveness() {
	if p := c.drawProcess(); p != nil {
		p.node.ConfirmLiveness(p.node.GetLiveNodes(), p.trackOperation("confirmation of liveness"))
		var topics []*controller.Topic
		for _, name := range slices.Sorted(maps.Keys(p.node.GetCatalog().Topics)) {
			topics = append(topics, p.node.GetCatalog().Topics[name])
		}
		for _, isUrgent := range []bool{false, true} {
			done := p.trackOperation("confirmation of topics")
			p.node.ConfirmTopics(topics, isUrgent, func(node.TopicConfirmation) { done(nil) })
		}
	}
}

// startBurst sends large batches faster than a small node can write them.
func (c *cluster) startBurst() {
	const appendCount, interval = 150, time.Millisecond
	if len(c.producers) == 0 || c.getTime() < c.burstEnd+c.profile.duration/3 {
		return
	}
	c.burstEnd = c.getTime() + appendCount*interval
	for i := range time.Duration(appendCount) {
		c.scheduler.After(i*interval, func() { drawElement(c.random, c.producers...).produce(c.drawRecords()) })
	}
}
