// Package grouploads brings each group's traffic and size to the metadata leader, which places replicas by them. A
// round costs one call per node and one sample per group.
package grouploads

import (
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/process"
	"pacelog/internal/node/rpc"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

const (
	methodGetLoads = "node.get-loads"
	roundInterval  = time.Minute
	// callTimeout also bounds the age of a round's result, which says that no node is overloaded.
	callTimeout = 2 * time.Second
	// A node that was saturated within saturationRoundCount rounds prevents moves.
	saturationRoundCount = 3
	// Below these means per server, an imbalance costs less than the moves that would end it.
	minStoredBytes    = 1 << 30
	minBytesPerSecond = 256 << 10
)

// Collector answers the metadata leader's rounds, and runs them on that leader.
type Collector struct {
	*process.Context
	Dependencies

	saturatedUntil time.Duration
	isCollecting   bool
	averages       map[ids.Group]*average
	loads          *controller.Loads
	loadsExpiry    time.Duration
	sizes          groupSizes
}

// Init must precede any other call.
func (c *Collector) Init(context *process.Context, dependencies Dependencies) {
	c.Context, c.Dependencies = context, dependencies
}

func (c *Collector) StartCollector() { c.Calls.RegisterHandler(methodGetLoads, c.serveLoads) }

// TakeLoads returns the result of a round once, or nil if no replica may move for its load now.
func (c *Collector) TakeLoads() (loads *controller.Loads) {
	if loads, c.loads = c.loads, nil; c.Now() > c.loadsExpiry {
		return nil
	}
	return loads
}

func (c *Collector) getRoundInterval() time.Duration {
	if c.Config.Experiments.EagerBalancing {
		return time.Second
	}
	return roundInterval
}

func (c *Collector) TickLoads() {
	if c.Load.IsSaturated() {
		c.saturatedUntil = c.Now() + saturationRoundCount*c.getRoundInterval()
	}
	if c.isCollecting || !c.IsDue(c.getRoundInterval(), 0) {
		return
	}
	if g := c.Groups.FindGroup(ids.MetadataGroup); g == nil || !g.IsEstablishedLeader() {
		c.averages = nil
	} else {
		c.isCollecting = true
		c.startRound(c.finishRound)
	}
}

func (c *Collector) serveLoads(_ []byte, reply func([]byte)) {
	var samples []sample
	for _, g := range c.Groups.ListGroups() {
		if g.ID != ids.MetadataGroup && g.IsEstablishedLeader() && g.GetCoverage() != nil && len(g.GetGaps()) == 0 {
			samples = append(samples, sample{
				group: g.ID, term: g.GetTerm(), appliedBytes: g.GetAppliedBytes(), storedBytes: g.GetCoverage().StoredBytes,
			})
		}
	}
	var w wire.Writer
	w.PutBool(c.Now() >= c.saturatedUntil)
	w.PutCount(len(samples))
	for _, current := range samples {
		w.PutUint(uint64(current.group))
		w.PutUint(current.term)
		w.PutInt(current.appliedBytes)
		w.PutInt(current.storedBytes)
	}
	reply(w.Buffer)
}

func (c *Collector) startRound(done func(samples map[ids.Group]sample, hasCapacity map[ids.Node]bool)) {
	catalog := c.Metadata.GetCatalog()
	var nodes []ids.Node
	for _, id := range catalog.GetNodeIDs() {
		if catalog.Nodes[id].State != controller.NodeDecommissioned {
			nodes = append(nodes, id)
		}
	}
	samples, hasCapacity, openCount := map[ids.Group]sample{}, map[ids.Node]bool{}, len(nodes)
	if openCount == 0 {
		done(samples, hasCapacity)
	}
	for _, id := range nodes {
		c.Calls.StartCall(id, transport.Control, methodGetLoads, nil, callTimeout, func(result rpc.Result) {
			r := wire.Reader{Buffer: result.Payload}
			hasCapacity[id] = r.GetBool() // false without an answer
			for range r.GetCount() {
				if current := (sample{ids.Group(r.GetUint()), r.GetUint(), r.GetInt(), r.GetInt(), c.Now()}); r.Err == nil {
					samples[current.group] = current
				}
			}
			if openCount--; openCount == 0 {
				done(samples, hasCapacity)
			}
		})
	}
}

// finishRound publishes the averages if all are long enough, and every node with a replica has spare capacity.
func (c *Collector) finishRound(samples map[ids.Group]sample, hasCapacity map[ids.Node]bool) {
	c.isCollecting = false
	catalog, previous, mayMove := c.Metadata.GetCatalog(), c.averages, true
	loads := &controller.Loads{Groups: map[ids.Group]controller.GroupLoad{}}
	if !c.Config.Experiments.EagerBalancing {
		loads.MinStoredBytes, loads.MinBytesPerSecond = minStoredBytes, minBytesPerSecond
	}
	c.averages = map[ids.Group]*average{}
	for _, id := range catalog.GetGroupIDs() {
		if id == ids.MetadataGroup {
			continue
		}
		current, voters := previous[id], catalog.Groups[id].Voters
		if current == nil {
			current = &average{voters: voters}
		}
		current.addRound(samples[id], voters)
		c.averages[id], loads.Groups[id] = current, current.GroupLoad
		mayMove = mayMove && current.sampleCount >= minSampleCount
		for _, voter := range voters {
			mayMove = mayMove && hasCapacity[voter]
		}
	}
	if c.loads, c.loadsExpiry = nil, c.Now()+callTimeout; mayMove {
		c.loads = loads
	}
}
