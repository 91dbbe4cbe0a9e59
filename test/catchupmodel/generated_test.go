package catchupmodel

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/loadgen"
	"pacelog/internal/node"
	"pacelog/test/lab"
)

var generatedSeed = flag.Uint64("generated", 1, "the seed of the lab's generator, for BenchmarkGeneratedScenario")

// loadGeneratedScenario converts the lab's scenario of a seed. Telemetry becomes values of which a sixth is random.
func loadGeneratedScenario(tb testing.TB, seed uint64) (scenario, string) {
	content, err := lab.GenerateScenario(seed)
	require.NoError(tb, err)
	path := filepath.Join(tb.TempDir(), "scenario.yaml")
	require.NoError(tb, os.WriteFile(path, content, 0o600))
	generated, err := lab.LoadScenario(path, nil)
	require.NoError(tb, err)
	limits, workload := generated.Limits, generated.Workloads[0]
	return newScenario(setQueueDisk(float64(*limits.DiskRate), *limits.SyncLatency), func(s *scenario) {
		s.queueCosts.RequestTime, s.linkBytesPerSecond = *limits.RequestTime, float64(*limits.NetworkRate)
		s.memoryBytes = 4 << 30 // the default on a large machine
		s.oneWayDelay, s.jitter = *limits.Delay, 2**limits.Jitter
		s.nodeCount, s.replicaCount, s.groupCount, s.tailCount = generated.NodeCount, generated.ReplicaCount, generated.GroupCount, generated.TailCount
		s.topicConfig = map[string]string{controller.CleanupPolicySetting: "compact"}
		maps.Copy(s.topicConfig, generated.TopicConfig)
		s.producerCount, s.schedulingDelay = workload.ProducerCount, 300*time.Microsecond
		s.keyCount, s.busyGroupCount, s.skew = workload.KeyCount, workload.GroupCount, *workload.Skew
		s.recordBytes, s.randomBytes, s.batchRecordCount = workload.RecordBytes, workload.RecordBytes, workload.RecordsPerBatch
		if generated.Payload == loadgen.Telemetry {
			s.randomBytes /= 6
		}
		s.liveBytesPerSecond, s.isIdempotent, s.hasRepeatedKeys = workload.Rate*float64(s.recordBytes), true, !workload.DistinctKeys
		s.applySteps(generated.Steps)
	}), generated.Description
}

func (s *scenario) applySteps(steps []*lab.Step) {
	for _, step := range steps {
		switch step.Action {
		case "kill", "terminate", "wipe":
			if s.isWiped = s.isWiped || step.Action == "wipe"; step.For > 0 {
				s.crashTime, s.crashDuration = step.After, step.For
			}
			if strings.HasPrefix(step.Target, "rack") {
				s.returningNodes = []ids.Node{3, 6}
			}
		case "preload":
			s.backlogBytes = int(*step.Bytes)
		case "replay":
			s.replayCount = step.Count
		case "start":
			s.absence = step.After + latencyWindow/2 // the lab waits for the end of a window
		case "limit":
			s.slowSyncTime = *step.SyncLatency
		case "pause":
			s.stallDuration = step.For
		default:
			s.applySteps(slices.Concat(slices.Concat(step.Branches...), step.Steps))
		}
	}
}

// stealProcessor pauses m at random for stealShare of the time.
func (c *cluster) stealProcessor(m *machine) {
	const meanPause = 20 * time.Millisecond
	c.clock.After(drawExponential(c.random, time.Duration(float64(meanPause)*(1-c.stealShare)/c.stealShare)), func() {
		paused := m.loop
		paused.Pause()
		c.clock.After(drawExponential(c.random, meanPause), func() { paused.Resume(); c.stealProcessor(m) })
	})
}

// startDisturbance starts the steal, and degrades the last node.
func (c *cluster) startDisturbance() {
	for _, m := range c.machines {
		if c.stealShare > 0 {
			c.stealProcessor(m)
		}
	}
	m := c.machines[len(c.machines)-1]
	if costs := c.queueCosts; c.slowSyncTime > 0 {
		costs.SyncTime = c.slowSyncTime
		m.disk = newQueueDevice(costs)
	}
	var stallLater func()
	stallLater = func() {
		c.clock.After(1300*time.Millisecond, func() {
			m.loop.Pause()
			c.clock.After(c.stallDuration, func() { m.loop.Resume(); stallLater() })
		})
	}
	if c.stallDuration > 0 {
		stallLater()
	}
}

func (c *cluster) visitReplicas(visit func(index int, member ids.Node)) {
	for index, group := range c.groups {
		for _, member := range c.machines[0].node.GetCatalog().Groups[group].Voters {
			visit(index, member)
		}
	}
}

// getNeededBytes counts the values that retention and compaction have left. The map is filled in the nodes' next cycle.
func (c *cluster) getNeededBytes() map[ids.Node]float64 {
	needed := map[ids.Node]float64{}
	addReplicas := func(report *node.Report) {
		for _, replica := range report.Replicas {
			position := replica.Position
			recordCount := position.LogEnd - position.LogStart
			if c.hasRepeatedKeys {
				recordCount -= max(position.CompactionPoint-position.LogStart-int64(c.keyCount/c.busyGroupCount), 0)
			}
			for _, member := range c.machines[0].node.GetCatalog().Groups[replica.Group].Voters {
				if replica.Role == "leader" && slices.Contains(c.returningNodes, member) {
					needed[member] += float64(recordCount) * float64(c.randomBytes)
				}
			}
		}
	}
	for _, m := range c.machines {
		if m.node != nil {
			m.node.GetReport(func(group ids.Group) bool { return group != ids.MetadataGroup }, addReplicas)
		}
	}
	return needed
}

// getGeneratedRoofline returns lab.Roofline.Seconds.
func (c *cluster) getGeneratedRoofline(needed map[ids.Node]float64) (seconds float64) {
	groupRates, stored := make([]float64, c.groupCount), map[ids.Node]float64{}
	previous := 0.0
	for key, cumulative := range c.cumulativeShares {
		groupRates[key%c.busyGroupCount] += c.liveBytesPerSecond * (cumulative - previous) / c.cumulativeShares[c.keyCount-1]
		previous = cumulative
	}
	c.visitReplicas(func(index int, member ids.Node) { stored[member] += groupRates[index] })
	var totalBytes, sourceDiskRate, sourceLinkRate float64
	for _, m := range c.machines {
		diskRate := c.queueCosts.BytesPerSecond*(1-40*c.queueCosts.SyncTime.Seconds()) - stored[m.id]
		if byteCount, isReturning := needed[m.id]; isReturning {
			totalBytes, seconds = totalBytes+byteCount, max(seconds, byteCount/min(diskRate, c.linkBytesPerSecond-stored[m.id]))
		} else {
			sourceDiskRate, sourceLinkRate = sourceDiskRate+diskRate, sourceLinkRate+c.linkBytesPerSecond
		}
	}
	sourceLinkRate -= c.liveBytesPerSecond * float64(c.replicaCount-1+c.tailCount)
	return max(seconds, totalBytes/min(sourceDiskRate, sourceLinkRate))
}

func BenchmarkGeneratedScenario(b *testing.B) {
	generated, description := loadGeneratedScenario(b, *generatedSeed)
	for b.Loop() {
		c := startCluster(b, generated, byte(*seed))
		measured := c.measureCatchUp()
		roofline := c.getGeneratedRoofline(measured.neededBytes)
		fmt.Printf("seed %d: %.1f s / roofline %.1f = %.2f, p99 %v (before %v), replay %.1f MB/s; %s\n", *generatedSeed, measured.inStepTime.Seconds(),
			roofline, measured.inStepTime.Seconds()/roofline, measured.worstP99.Round(time.Millisecond), measured.controlP99.Round(time.Millisecond),
			measured.replayBytesPerSecond/1e6, description)
	}
}
