package catchupmodel

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/loop/looptest"
	"pacelog/internal/node"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/vfs/memfs"
)

const latencyWindow = 5 * time.Second

// cluster runs one scenario.
type cluster struct {
	scenario
	tb          testing.TB
	clock       *looptest.Scheduler
	source      *rand.ChaCha8
	random      *rand.Rand // from source
	machines    []*machine
	isUnlimited bool // during the preload

	groups           []ids.Group
	seeds            []string
	cumulativeShares []float64 // of the appends, by key
	streams          map[streamKey]*producerStream
	batchCount       uint64
	recordCount      uint64
	tracedLatencies  []time.Duration // since the last line of the trace
	replayedBytes    int
	pendingCount     int
	restartTime      time.Duration     // 0 until the preload has ended
	afterRestart     func()            // may be nil
	latencies        [][]time.Duration // by the window in which the append was sent, from the last before restartTime
}

func startCluster(tb testing.TB, s scenario, seed byte) *cluster {
	c := &cluster{scenario: s, tb: tb, clock: looptest.NewScheduler(), source: rand.NewChaCha8([32]byte{seed})}
	c.random = rand.New(c.source)
	for index := range s.nodeCount {
		c.seeds = append(c.seeds, fmt.Sprint(index+1))
		c.machines = append(c.machines, &machine{
			cluster: c, id: ids.Node(index + 1), fs: memfs.New(1), disk: s.newDisk(c.random),
			arrivalTimes: map[ids.Node]time.Duration{},
		})
	}
	for _, m := range c.machines {
		require.NoError(tb, m.startProcess())
	}
	first := c.machines[0].node
	c.awaitCall(func(done func(error)) { first.InitCluster(time.Minute, done) })
	topic := &controller.CreateTopic{Name: "topic", GroupCount: s.groupCount, ReplicaCount: s.replicaCount, Config: map[string]string{
		controller.CleanupPolicySetting: "compact", "compaction.retain.bytes": fmt.Sprint(s.retainBytes),
	}}
	if s.topicConfig != nil {
		topic.Config = s.topicConfig
	}
	c.awaitCall(func(done func(error)) { first.Execute(controller.Command{CreateTopic: topic}, time.Minute, done) })
	c.clock.RunFor(2 * time.Second)
	c.groups = first.GetCatalog().Topics[topic.Name].Groups
	var total float64
	c.streams = map[streamKey]*producerStream{}
	for index := range cmp.Or(s.keyCount, s.groupCount) {
		total += math.Pow(float64(index+1), -s.skew)
		c.cumulativeShares = append(c.cumulativeShares, total)
	}
	return c
}

func (c *cluster) runAt(when time.Duration, action func()) { c.clock.After(when-c.clock.Now(), action) }

func (c *cluster) waitUntil(description string, condition func() bool) {
	for deadline := c.clock.Now() + 5*time.Minute; !condition(); c.clock.RunFor(20 * time.Millisecond) {
		require.Less(c.tb, c.clock.Now(), deadline, "timeout while waiting until %s", description)
	}
}

func (c *cluster) awaitCall(start func(done func(error))) {
	isDone := false
	start(func(err error) { require.NoError(c.tb, err); isDone = true })
	c.waitUntil("a call returns", func() bool { return isDone })
}

func (c *cluster) getLinkRate() float64 {
	if c.isUnlimited {
		return math.Inf(1)
	}
	return c.linkBytesPerSecond
}

func (c *cluster) getReport(m *machine) (report *node.Report) {
	m.node.GetReport(nil, func(result *node.Report) { report = result })
	require.True(c.tb, c.clock.RunUntil(func() bool { return report != nil }, time.Second))
	return report
}

// result covers the windows from the restart until the nodes were in step.
type result struct {
	inStepTime, worstP99, p999 time.Duration
	controlP99                 time.Duration // of the last window before the restart
	replayBytesPerSecond       float64
	// neededBytes is the size of the values that each returning node lacked at its start.
	neededBytes map[ids.Node]float64
	disk        iosched.Status // of the last returning node when all were in step
}

// measureCatchUp restarts nodes that have missed backlogBytes, under live load.
func (c *cluster) measureCatchUp() (measured result) {
	c.visitReturning((*machine).killProcess)
	c.clock.RunFor(3 * time.Second)
	c.preloadBacklog()
	c.restartTime = c.clock.Now() + c.absence
	if *isTracing {
		c.traceNodes()
	}
	for index := range c.replayCount {
		c.startReplay(index)
	}
	c.startDisturbance()
	c.scheduleRestart(&measured)
	c.runLiveLoad("the nodes are in step", func() bool {
		elapsed := c.clock.Now() - c.restartTime
		if measured.inStepTime == 0 && elapsed > c.crashTime+c.crashDuration && c.areReturningInStep(&measured) {
			measured.inStepTime = elapsed
		}
		return measured.inStepTime > 0 && elapsed/latencyWindow > measured.inStepTime/latencyWindow
	})
	measured.replayBytesPerSecond = float64(c.replayedBytes) / (c.clock.Now() - c.restartTime).Seconds()
	windows := c.latencies[1 : measured.inStepTime/latencyWindow+2]
	for _, window := range windows {
		measured.worstP99 = max(measured.worstP99, getQuantile(window, 0.99))
	}
	measured.p999, measured.controlP99 = getQuantile(slices.Concat(windows...), 0.999), getQuantile(c.latencies[0], 0.99)
	measured.inStepTime -= c.crashDuration
	return measured
}

func (c *cluster) visitReturning(visit func(*machine)) {
	for _, id := range c.returningNodes {
		visit(c.machines[id-1])
	}
}

func (c *cluster) scheduleRestart(measured *result) {
	start := func() {
		measured.neededBytes = c.getNeededBytes()
		c.visitReturning(func(m *machine) { require.NoError(c.tb, m.startProcess()) })
	}
	if c.isWiped {
		c.visitReturning(func(m *machine) { m.fs = memfs.New(1) })
	}
	c.runAt(c.restartTime, start)
	if c.afterRestart != nil {
		c.runAt(c.restartTime, c.afterRestart)
	}
	if c.crashTime > 0 {
		c.runAt(c.restartTime+c.crashTime, func() { c.visitReturning((*machine).killProcess) })
		c.runAt(c.restartTime+c.crashTime+c.crashDuration, start)
	}
}

func (c *cluster) areReturningInStep(measured *result) bool {
	for _, id := range c.returningNodes {
		report := c.getReport(c.machines[id-1])
		if !report.IsReady || report.QuorumCount < report.ReplicaCount || report.ReplicaCount < 2 || report.CatchUp.GroupCount > 0 {
			return false
		}
		measured.disk = report.Disk
	}
	return true
}

func getQuantile(latencies []time.Duration, quantile float64) time.Duration {
	if len(latencies) == 0 {
		return 0
	}
	slices.Sort(latencies)
	return latencies[int(quantile*float64(len(latencies)-1))]
}
