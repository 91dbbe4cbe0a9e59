package coordinator

import (
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

// During an outage, Metadata lists a topic that no leader confirms without partitions. The leader of a classic consumer
// group then assigns none of them, and librdkafka's does not notice their return. The coordinator rebalances for it.

// outageMargin covers the detection of an outage before its start, and the nodes' recovery after its end.
const outageMargin = 3 * time.Second

// outage is the latest period in which some node may have listed a topic without partitions. It has the cluster's times.
type outage struct {
	// changeTime is when the catalog was last unconfirmable, or a node became silent or answered again.
	startTime, changeTime time.Time
	silentNodeCount       int
	// observationStartTime is when this node started. Earlier outages are unknown.
	observationStartTime time.Time
}

// observeOutage runs at each tick.
func (c *Coordinator) observeOutage() {
	previous, silentNodeCount, now := c.outage.Load(), 0, c.node.GetLatestClusterTime()
	for id, registered := range c.node.GetCatalog().Nodes {
		if registered.State != controller.NodeDecommissioned && c.node.IsNodeSilent(id) {
			silentNodeCount++
		}
	}
	isConfirmable := c.node.GetGroupView(ids.MetadataGroup).Leader != ids.NoNode && !c.node.GetCatalogStatus().MayHaveMissedChanges
	if isConfirmable && silentNodeCount == previous.silentNodeCount {
		return
	}
	current := &outage{startTime: now, changeTime: now, silentNodeCount: silentNodeCount, observationStartTime: previous.observationStartTime}
	// A consumer group may not have sent a heartbeat since the previous outage.
	if previous.silentNodeCount > 0 || now.Sub(previous.changeTime) < time.Minute {
		current.startTime = previous.startTime
	}
	c.outage.Store(current)
}

// mayBeAffectedBy reports whether o has settled, and the assignment has not been checked since, although it dates from o or
// from before this node observed outages.
func (g *group) mayBeAffectedBy(o *outage) bool {
	settleTime := o.changeTime.Add(outageMargin)
	isFromOutage := g.stateTime.After(o.startTime.Add(-outageMargin)) && g.stateTime.Before(settleTime)
	return g.state == stateStable && g.checkedOutage != o && (isFromOutage || g.stateTime.Before(o.observationStartTime)) &&
		g.partition.node.GetLatestClusterTime().After(settleTime)
}

// hasOmittedTopic reports whether no member has any partition of a subscribed topic. It is false if a subscription or an
// assignment has an unknown format.
func (g *group) hasOmittedTopic() bool {
	omitted, _ := g.getSubscribedTopics()
	for _, m := range g.members {
		var assignment kmsg.ConsumerMemberAssignment
		if len(m.assignment) > 0 && assignment.ReadFrom(m.assignment) != nil {
			return false
		}
		for _, topic := range assignment.Topics {
			if len(topic.Partitions) > 0 {
				delete(omitted, topic.Topic)
			}
		}
	}
	for name := range omitted {
		if findLiveTopicByName(g.partition.node.GetCatalog(), name) != nil {
			return true
		}
	}
	return false
}
