// Package sim runs a cluster of production nodes on one goroutine, in virtual time, with a simulated
// network and simulated disks. A run depends only on its seed.
// README.md lists the faults and checks.
package sim

import (
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/loop/looptest"
)

// Violation is a failed check. The simulation panics with it, so that the run ends at the faulty event.
type Violation struct {
	Check   string
	Time    time.Duration
	Message string
}

func (v *Violation) Error() string { return fmt.Sprintf("%s at %v: %s", v.Check, v.Time, v.Message) }

// The names of the checks.
const (
	checkDurability   = "P1"
	checkAgreement    = "P2"
	checkReads        = "P3"
	checkAtMostOnce   = "P4"
	checkCopies       = "rule 4"
	checkReadiness    = "readiness"
	checkElection     = "one leader per term"
	checkOneMinute    = "one-minute rule"
	checkRetention    = "retention"
	checkBounds       = "bounded queues"
	checkCallbacks    = "callbacks"
	checkInvariants   = "invariants"
	checkNodeError    = "node error"
	checkAvailability = "availability"
	checkConvergence  = "convergence"
	checkPanic        = "panic"
	checkDeterminism  = "determinism"
)

// cluster is the simulated world, and the model that it is checked against.
type cluster struct {
	commands  commandSequence
	upgrade   upgradePhase
	profile   profile
	scheduler *looptest.Scheduler
	random    *rand.Rand
	trace     io.Writer // nil unless the run is traced
	// fingerprint covers the time and content of every frame and log message.
	fingerprint uint64
	counts      map[string]int64

	servers []*server // a server's node ID is its index plus 1
	network network
	faults  faultState
	clocks  clockHistory

	models             map[ids.Group]*groupModel
	placements         map[ids.Group][][]ids.Node // the catalog's voters, from the last completed change on
	catalog            *controller.Catalog        // as committed
	appends            []*appendModel             // indexed by the timestamp of the batch
	kafkaClient        *kafkaClient               // nil in a scripted scenario
	producers          []*producer
	transactionClients []*transactionClient
	transactionCount   int
	configHistories    map[string]*configHistory // by topic
	// isLoadStopped ends the workload; producers only finish their retries.
	isLoadStopped bool
	overloadEnd   time.Duration
	burstEnd      time.Duration
}

func newCluster(random *rand.Rand, p profile, trace io.Writer) *cluster {
	c := &cluster{
		profile: p, scheduler: looptest.NewScheduler(), random: random, trace: trace,
		counts: map[string]int64{}, models: map[ids.Group]*groupModel{}, catalog: controller.NewCatalog(),
		configHistories: map[string]*configHistory{},
	}
	for range p.nodeCount {
		c.addServer()
	}
	return c
}

// initialize bootstraps the cluster.
func (c *cluster) initialize() {
	c.awaitCall("cluster init", func(done func(error)) { c.servers[0].process.node.InitCluster(20*time.Second, done) })
}

// awaitCall runs an operation that must succeed.
func (c *cluster) awaitCall(description string, start func(done func(error))) {
	isDone := false
	start(func(err error) {
		if isDone = true; err != nil {
			c.fail(checkConvergence, "%s: %v", description, err)
		}
	})
	c.waitUntil(description, time.Minute, func() bool { return isDone })
}

// waitUntil polls condition every few milliseconds.
func (c *cluster) waitUntil(description string, timeout time.Duration, condition func() bool) {
	for deadline := c.getTime() + timeout; !condition(); c.scheduler.RunFor(5 * time.Millisecond) {
		if c.getTime() > deadline {
			c.fail(checkConvergence, "timeout of %v while waiting for %s", timeout, description)
		}
	}
}

func (c *cluster) getTime() time.Duration { return c.scheduler.Now() }

func (c *cluster) fail(check, format string, arguments ...any) {
	panic(&Violation{check, c.getTime(), fmt.Sprintf(format, arguments...)})
}

func (c *cluster) logEvent(format string, arguments ...any) {
	if c.trace != nil {
		fmt.Fprintf(c.trace, "%11.6f %s\n", c.getTime().Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// repeatAction runs action at random intervals with the given mean until the load stops.
func (c *cluster) repeatAction(meanInterval time.Duration, action func()) {
	c.scheduler.After(c.drawInterval(meanInterval), func() {
		if !c.isLoadStopped {
			action()
			c.repeatAction(meanInterval, action)
		}
	})
}

func (c *cluster) drawChance(probability float64) bool {
	return probability > 0 && c.random.Float64() < probability
}

// drawInterval is exponentially distributed.
func (c *cluster) drawInterval(mean time.Duration) time.Duration {
	return time.Duration(c.random.ExpFloat64() * float64(mean))
}

// drawDuration is uniform in the logarithm, so that every order of magnitude is equally likely.
func (c *cluster) drawDuration(low, high time.Duration) time.Duration {
	return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), c.random.Float64()))
}

func drawElement[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func (c *cluster) getServer(id ids.Node) *server { return c.servers[id-1] }

func (c *cluster) getGroupIDs() []ids.Group { return slices.Sorted(maps.Keys(c.models)) }

// getActiveServers returns the servers that have not been decommissioned.
func (c *cluster) getActiveServers() []*server {
	return slices.DeleteFunc(slices.Clone(c.servers), func(s *server) bool { return s.isRetired })
}

// drawProcess returns nil if the drawn server is down.
func (c *cluster) drawProcess() *process {
	if c.faults.twin != nil && c.drawChance(0.2) {
		return c.faults.twin.process
	}
	return drawElement(c.random, c.servers...).process
}

// findLeader asks a random node, whose answer may be stale. It returns nil if that gives no running leader.
func (c *cluster) findLeader(group ids.Group) *process {
	if asked := c.drawProcess(); asked != nil {
		if leader := asked.node.GetGroupView(group).Leader; leader != ids.NoNode {
			if s := c.resolveServer(asked.server, leader); leader == asked.config.ID {
				return asked
			} else if s != nil {
				return s.process
			}
		}
	}
	return nil
}
