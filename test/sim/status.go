package sim

import (
	"errors"
	"slices"
	"time"

	"pacelog/internal/appendhealth"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
)

const (
	checkStatus = "status"
	// maxUnreportedStallCount is the number of consecutive reports after which a stall must be in the report.
	maxUnreportedStallCount = 8
	brokenLinkTimeout       = 30 * time.Second
)

// stallModel counts, per led group, the consecutive reports between which uncommitted entries did not commit.
type stallModel struct {
	sampleTime time.Duration
	stalls     map[ids.Group]stall
}

type stall struct {
	commitIndex uint64
	reportCount int
}

func hasAppendFailure(report *node.Report, id ids.Group) bool {
	return slices.ContainsFunc(report.AppendFailures, func(f appendhealth.Failure) bool { return slices.Contains(f.Groups, id) })
}

// checkStallsAreReported runs on the node's loop.
func (p *process) checkStallsAreReported(report *node.Report) {
	c, previous := p.cluster, p.stallModel
	// A paused process answers many requests at once, and has observed nothing meanwhile.
	if elapsed := c.getTime() - previous.sampleTime; elapsed < sampleInterval/2 || elapsed > 2*sampleInterval {
		previous.stalls = nil
	}
	p.stallModel = stallModel{c.getTime(), map[ids.Group]stall{}}
	p.node.VisitReplicas(func(id ids.Group, r *replica.Replica) {
		current := stall{commitIndex: r.GetCommitIndex()}
		if r.GetRole() != raft.Leader || r.GetLastIndex() == current.commitIndex {
			return
		}
		if earlier := previous.stalls[id]; earlier.commitIndex == current.commitIndex {
			current.reportCount = earlier.reportCount + 1
		}
		if p.stallModel.stalls[id] = current; current.reportCount < maxUnreportedStallCount {
			return
		}
		if c.counts["stalled commit reported"]++; !hasAppendFailure(report, id) {
			c.fail(checkStatus, "node %d does not report that group %d stays at commit index %d", p.config.ID, id, current.commitIndex)
		}
	})
}

// observeAppend requires that the node reports the request if it fails. If it is written, the leader must have used
// every setting that was confirmed before it was sent.
func (p *process) observeAppend(request *node.AppendRequest) {
	c, done, group := p.cluster, request.Done, p.cluster.catalog.Groups[request.Group]
	if group == nil {
		return
	}
	history := c.configHistories[group.Topic]
	firstValid := history.firstValid
	request.Done = func(result node.AppendResult) {
		switch catalog, err := p.node.GetCatalog(), result.Err; {
		case err == nil && !result.IsDuplicate && catalog.Groups[group.ID] != nil:
			config := *p.node.GetGroupConfig(catalog.Topics[group.Topic], group.ID)
			// The model learns of a new configuration at the end of the metadata leader's batch.
			c.scheduler.After(c.profile.networkDelay, func() {
				if slices.Contains(history.configs[:firstValid], config) && !slices.Contains(history.configs[firstValid:], config) {
					c.fail(checkRetention, "node %d leads group %d with the replaced configuration %+v", p.config.ID, group.ID, config)
				}
			})
		case err == nil, errors.Is(err, node.ErrNotLeader), errors.Is(err, node.ErrUnknownGroup), errors.Is(err, replica.ErrDuplicate):
		default:
			p.checkFailureIsReported(group.ID, err)
		}
		done(result)
	}
}

func (p *process) checkFailureIsReported(id ids.Group, err error) {
	c, failureTime := p.cluster, p.cluster.getTime()
	p.node.GetReport(nil, func(report *node.Report) {
		if c.counts["failed append reported"]++; !hasAppendFailure(report, id) && c.getTime()-failureTime < appendhealth.QuietPeriod/2 {
			c.fail(checkStatus, "node %d does not report that an append to group %d failed: %v", p.config.ID, id, err)
		}
	})
}

// checkBrokenLink cuts one link of a converged cluster. Both of its ends must still name the other to clients, as
// a live node and as the leader of its groups.
func (c *cluster) checkBrokenLink() {
	servers := slices.DeleteFunc(c.getActiveServers(), func(s *server) bool {
		state := c.catalog.Nodes[s.config.ID].State
		return state == controller.NodeDecommissioning || state == controller.NodeDecommissioned
	})
	if len(servers) < 3 {
		return
	}
	order := c.random.Perm(len(servers))
	a, b := servers[order[0]], servers[order[1]]
	c.logEvent("the link between nodes %d and %d breaks", a.config.ID, b.config.ID)
	defer c.blockRoutes([]route{{a.config.ID, b.config.ID}, {b.config.ID, a.config.ID}})()
	if !c.scheduler.RunUntil(func() bool { return a.knowsIndirectly(b) && b.knowsIndirectly(a) }, brokenLinkTimeout) {
		c.fail(checkAvailability, "nodes %d and %d hide each other from clients while only their link is broken", a.config.ID, b.config.ID)
	}
	c.counts["broken link bypassed"]++
}

func (s *server) knowsIndirectly(other *server) bool {
	id, view := other.config.ID, node.ClientView{Node: s.process.node}
	return !s.process.node.IsNodeAlive(id) && view.IsNodeAlive(id) &&
		!slices.ContainsFunc(s.cluster.catalog.GetGroupIDs(), func(group ids.Group) bool {
			return other.process.node.GetGroupView(group).Leader == id && view.GetGroupView(group).Leader != id
		})
}
