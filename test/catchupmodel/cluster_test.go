package catchupmodel

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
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
	cumulativeShares []float64 // of the appends, by group
	keyCount         uint64
	replayedBytes    int
	pendingCount     int
	restartTime      time.Duration     // 0 before the restart
	latencies        [][]time.Duration // by the window since restartTime in which the append was sent
}

func startCluster(tb testing.TB, s scenario, seed byte) *cluster {
	c := &cluster{scenario: s, tb: tb, clock: looptest.NewScheduler(), source: rand.NewChaCha8([32]byte{seed})}
	c.random = rand.New(c.source)
	for index := range seeds {
		c.machines = append(c.machines, &machine{
			cluster: c, id: ids.Node(index + 1), fs: memfs.New(1), disk: s.newDisk(c.random),
			arrivalTimes: map[ids.Node]time.Duration{},
		})
		require.NoError(tb, c.machines[index].startProcess())
	}
	first := c.machines[0].node
	c.awaitCall(func(done func(error)) { first.InitCluster(time.Minute, done) })
	topic := &controller.CreateTopic{Name: "topic", GroupCount: s.groupCount, ReplicaCount: 3, Config: map[string]string{
		controller.CleanupPolicySetting: "compact", "compaction.retain.bytes": fmt.Sprint(s.retainBytes),
	}}
	c.awaitCall(func(done func(error)) { first.Execute(controller.Command{CreateTopic: topic}, time.Minute, done) })
	c.clock.RunFor(2 * time.Second)
	c.groups = first.GetCatalog().Topics[topic.Name].Groups
	var total float64
	for index := range c.groups {
		total += math.Pow(float64(index+1), -0.8)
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

// appendRecords sends one batch of random values with distinct keys to a group drawn from a Zipf distribution, and
// retries it until it is acknowledged.
func (c *cluster) appendRecords(recordCount int, done func()) {
	records := make([]batch.Record, recordCount)
	for index := range records {
		c.keyCount++
		key := c.keyCount
		if c.keySpace > 0 {
			key = c.random.Uint64N(c.keySpace)
		}
		records[index] = batch.Record{Key: binary.AppendUvarint(nil, key), Value: make([]byte, recordBytes)}
		_, _ = c.source.Read(records[index].Value[:c.randomBytes]) // never fails
	}
	index, _ := slices.BinarySearch(c.cumulativeShares, c.random.Float64()*c.cumulativeShares[len(c.groups)-1])
	c.pendingCount++
	c.sendBatch(c.groups[index], batch.Build(records), func() { c.pendingCount--; done() })
}

func (c *cluster) sendBatch(group ids.Group, data batch.Batch, done func()) {
	retryLater := func() { c.clock.After(100*time.Millisecond, func() { c.sendBatch(group, data, done) }) }
	leader := c.machines[max(c.machines[0].node.GetGroupView(group).Leader, 1)-1]
	c.runAt(leader.ingress.enqueueBytes(c.clock.Now(), len(data), c.getLinkRate())+c.oneWayDelay, func() {
		if leader.node == nil {
			retryLater()
			return
		}
		leader.node.Append(&node.AppendRequest{Group: group, Batch: data, Timeout: time.Minute, Done: func(result node.AppendResult) {
			if result.Err != nil {
				retryLater()
				return
			}
			// A tailing consumer gets the batch over the link that carries the acknowledgement.
			c.runAt(leader.egress.enqueueBytes(c.clock.Now(), len(data), c.getLinkRate())+c.oneWayDelay, done)
		}})
	})
}

// runLiveLoad sends appends at Poisson times until isDone, and then waits for their acknowledgements.
func (c *cluster) runLiveLoad(description string, isDone func() bool) {
	isRunning := true
	var sendNext func()
	sendNext = func() {
		if !isRunning {
			return
		}
		sendTime := c.clock.Now()
		c.appendRecords(c.batchRecordCount, func() { c.recordLatency(sendTime) })
		meanGap := getTransferTime(int64(c.batchRecordCount*recordBytes), c.liveBytesPerSecond)
		c.clock.After(drawExponential(c.random, meanGap), sendNext)
	}
	sendNext()
	c.waitUntil(description, isDone)
	isRunning = false
	c.waitUntil("all appends are acknowledged", func() bool { return c.pendingCount == 0 })
}

func (c *cluster) recordLatency(sendTime time.Duration) {
	if c.restartTime == 0 || sendTime < c.restartTime {
		return
	}
	window := int((sendTime - c.restartTime) / latencyWindow)
	for len(c.latencies) <= window {
		c.latencies = append(c.latencies, nil)
	}
	c.latencies[window] = append(c.latencies[window], c.clock.Now()-sendTime)
}

// preloadBacklog appends backlogBytes without hardware limits.
func (c *cluster) preloadBacklog() {
	const batchRecordCount, senderCount = 64, 16
	c.isUnlimited = true
	remainingBytes := c.backlogBytes
	var sendNext func()
	sendNext = func() {
		if remainingBytes > 0 {
			remainingBytes -= batchRecordCount * recordBytes
			c.appendRecords(batchRecordCount, sendNext)
		}
	}
	for range senderCount {
		sendNext()
	}
	c.waitUntil("the preload is acknowledged", func() bool { return c.pendingCount == 0 })
	c.clock.RunFor(3 * time.Second)
	c.isUnlimited = false
}

func (c *cluster) getReport(m *machine) (report *node.Report) {
	m.node.GetReport(nil, func(result *node.Report) { report = result })
	require.True(c.tb, c.clock.RunUntil(func() bool { return report != nil }, time.Second))
	return report
}

// result covers the windows from the restart until the node was in step.
type result struct {
	inStepTime, worstP99, p999 time.Duration
	replayBytesPerSecond       float64
	disk                       iosched.Status // of the returning node when it was in step
}

// measureCatchUp restarts a node that has missed backlogBytes, under live load.
func (c *cluster) measureCatchUp() (measured result) {
	returning := c.machines[2]
	returning.killProcess()
	c.clock.RunFor(3 * time.Second)
	c.preloadBacklog()
	if *isTracing {
		c.traceDisks()
	}
	c.clock.After(c.absence, func() {
		c.restartTime = c.clock.Now()
		require.NoError(c.tb, returning.startProcess())
		if c.hasReplay {
			c.startReplay(c.machines[0])
			c.startReplay(c.machines[1])
		}
	})
	c.runLiveLoad("the node is in step", func() bool {
		elapsed := c.clock.Now() - c.restartTime
		if measured.inStepTime == 0 && returning.node != nil {
			report := c.getReport(returning)
			if report.IsReady && report.QuorumCount > c.groupCount && report.CatchUp.GroupCount == 0 {
				measured.inStepTime, measured.disk = elapsed, report.Disk
			}
		}
		return measured.inStepTime > 0 && elapsed/latencyWindow > measured.inStepTime/latencyWindow
	})
	measured.replayBytesPerSecond = float64(c.replayedBytes) / (c.clock.Now() - c.restartTime).Seconds()
	windows := c.latencies[:measured.inStepTime/latencyWindow+1]
	for _, window := range windows {
		measured.worstP99 = max(measured.worstP99, getQuantile(window, 0.99))
	}
	measured.p999 = getQuantile(slices.Concat(windows...), 0.999)
	return measured
}

func getQuantile(latencies []time.Duration, quantile float64) time.Duration {
	slices.Sort(latencies)
	return latencies[int(quantile*float64(len(latencies)-1))]
}
