package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"pacelog/internal/ids"
)

// Result is the outcome of one seed.
type Result struct {
	Seed        uint64
	Violation   *Violation // nil if every check passed
	Fingerprint uint64     // equal for equal executions
	VirtualTime time.Duration
	Counts      map[string]int64
}

// Run simulates one seed. If trace is not nil, it receives the faults and the nodes' logs.
func Run(seed uint64, trace io.Writer) (result Result) {
	random := rand.New(rand.NewPCG(seed, 0))
	c := newCluster(random, drawProfile(random), trace)
	c.logEvent("profile %+v", c.profile)
	violation := c.catchViolation(c.runRandomScenario)
	for _, s := range c.servers {
		if s.process != nil {
			s.process.addReportCounts()
		}
	}
	for _, id := range c.catalog.GetGroupIDs() {
		if len(c.catalog.Groups[id].Offloads) > 0 {
			c.counts["group moved for its bytes"]++
		}
	}
	return Result{seed, violation, c.finishFingerprint(), c.getTime(), c.counts}
}

// RunTwice is Run, and also requires that a second execution is identical.
func RunTwice(seed uint64) Result {
	first, second := Run(seed, nil), Run(seed, nil)
	if first.Fingerprint != second.Fingerprint {
		first.Violation = &Violation{checkDeterminism, 0, fmt.Sprintf("two executions have fingerprints %x and %x", first.Fingerprint, second.Fingerprint)}
	}
	return first
}

func (c *cluster) catchViolation(scenario func()) (violation *Violation) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
			return
		case *Violation:
			violation = cause
		default:
			violation = &Violation{checkPanic, c.getTime(), fmt.Sprintf("%v\n%s", cause, debug.Stack())}
		}
		c.logReplicas()
	}()
	scenario()
	return nil
}

func (c *cluster) runRandomScenario() {
	p := &c.profile
	c.repeatAction(200*time.Millisecond, c.continueSetup)
	if !p.hasFaultsDuringSetup {
		c.waitUntil("the first topics", time.Minute, func() bool { return len(c.listTopicNames()) >= p.topicCount })
	}
	for range p.producerCount {
		c.startProducing()
	}
	if p.evictsProducers {
		c.startEvictions()
	}
	c.startKafkaClient()
	c.startTransactions()
	c.superviseServers()
	c.scheduleUpgrade()
	c.repeatAction(p.readInterval, c.startRandomRead)
	c.repeatAction(p.duration/3, c.checkDurableCopies)
	c.repeatAction(p.operationInterval, func() { c.runAction("operation: ", p.operations) })
	c.faults.isEnabled = true
	c.repeatAction(p.faultInterval, c.injectFault)
	c.scheduler.RunFor(p.duration)

	c.logEvent("faults and load end")
	c.isLoadStopped = true
	c.endFaults()
	for deadline := c.getTime() + time.Minute; len(c.catalog.Nodes) == 0 && c.getTime() < deadline; c.scheduler.RunFor(time.Second) {
		c.continueSetup()
	}
	if !p.allowsSmallGroups {
		c.checkAvailability()
	}
	c.awaitConvergence()
	c.checkDurableCopies()
	c.checkBrokenLink()
}

func (c *cluster) runAction(prefix string, actions []action) (name string) {
	drawn := drawElement(c.random, actions...)
	c.counts[prefix+drawn.name]++
	c.logEvent("%s%s", prefix, drawn.name)
	drawn.run(c)
	return drawn.name
}

// startProducing runs a producer, and replaces it when its topic is deleted and now and then.
func (c *cluster) startProducing() {
	var current *producer
	c.repeatAction(c.profile.appendInterval, func() {
		if current == nil || c.catalog.Groups[current.group] == nil || c.drawChance(0.003) {
			current = c.addRandomProducer()
		}
		if current != nil {
			current.produce(c.drawRecords())
		}
	})
}

// addRandomProducer returns nil if there is no topic.
func (c *cluster) addRandomProducer() *producer {
	name := c.drawTopicName()
	if name == "" {
		return nil
	}
	kind := producerKind(c.random.IntN(int(producerKindCount)))
	if kind == kafkaProducer && c.catalog.GetNameReleaseTime(name) != 0 {
		kind = namedProducer // a recreated topic relies on the order of a kafkaClient's retries
	}
	return c.addProducer(kind, drawElement(c.random, c.catalog.Topics[name].Groups...))
}

func (c *cluster) superviseServers() {
	c.scheduler.After(sampleInterval, c.superviseServers)
	c.retireDecommissionedServers()
}

// logReplicas ends a trace with the state of every replica.
func (c *cluster) logReplicas() {
	if c.trace == nil {
		return
	}
	for _, id := range c.getGroupIDs() {
		c.logEvent("group %d: commit index %d, next offset %d, %+v, placement %+v", id, c.models[id].commitIndex, c.models[id].getNextOffset(), c.models[id].retention, c.catalog.Groups[id])
		for _, s := range c.servers {
			c.logReplica(s, id)
		}
	}
}

func (c *cluster) logReplica(s *server, id ids.Group) {
	if r := s.getReplica(id); r != nil {
		c.logEvent("  node %d: replica %d, role %d, term %d, leader %d, commit index %d, last index %d of term %d, gaps %v, membership %v, coverage %+v",
			s.config.ID, r.GetSelf().ID, r.GetRole(), r.GetTerm(), r.GetLeader(), r.GetCommitIndex(), r.GetLastIndex(), r.GetLastTerm(),
			r.GetGaps(), *r.GetMembership(), *r.GetCoverage())
	}
}
