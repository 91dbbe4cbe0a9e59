package lab

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"pacelog/internal/loadgen"
)

const (
	// These bounds keep a generated scenario within about 8 cores and 10 GB of the host.
	maxGeneratedNodeBatchRate = 30_000 // batches per second times nodes
	maxGeneratedPreloadBytes  = 1.5e9
	// telemetryCompressionRatio only sizes the backlog. The roofline uses the measured ratio.
	telemetryCompressionRatio = 6
	// generatedControlTime is the load before the first fault. Its first window includes the connection setup.
	generatedControlTime = 10 * time.Second
	generatedStepTimeout = 2 * time.Minute
)

// mapping is a YAML mapping of a generated scenario.
type mapping = map[string]any

// generator holds what a seed has drawn so far. Rates are in bytes per second and node.
type generator struct {
	random *rand.Rand
	traits []string // for the description

	nodeCount, replicaCount, groupCount, busyGroupCount int
	returningNodes                                      string
	payload                                             loadgen.Payload
	tailCount                                           int
	diskRate, networkRate, liveRate                     float64
	syncLatency                                         time.Duration
	// backlogBytes is the size of the values that all groups receive while the returning nodes are down.
	backlogBytes float64
}

// GenerateScenario returns the scenario file of a seed: one catch-up, on hardware and under load that the seed draws.
func GenerateScenario(seed uint64) ([]byte, error) {
	g := &generator{random: rand.New(rand.NewPCG(seed, 0x9e3779b97f4a7c15))}
	g.drawCluster()
	limits := g.drawHardware()
	workloads := g.drawWorkloads()
	g.sizeBacklog()
	topicConfig := g.drawCompaction(workloads[0])
	steps := g.drawSteps()
	return yaml.Marshal(mapping{
		"description": strings.Join(g.traits, ", "), "nodes": g.nodeCount, "replicas": g.replicaCount, "groups": g.groupCount,
		"profile": "none", "limits": limits, "payload": g.payload, "tail_consumers": g.tailCount, "workloads": workloads,
		"topic_config": topicConfig, "steps": steps,
	})
}

func drawItem[T any](g *generator, items ...T) T { return items[g.random.IntN(len(items))] }

func (g *generator) drawLogUniform(low, high float64) float64 {
	return low * math.Pow(high/low, g.random.Float64())
}

func (g *generator) drawDuration(low, high time.Duration) time.Duration {
	return time.Duration(g.drawLogUniform(float64(low), float64(high))).Round(10 * time.Microsecond)
}

func (g *generator) addTrait(format string, arguments ...any) {
	g.traits = append(g.traits, fmt.Sprintf(format, arguments...))
}

// getStoredShare returns the part of all groups that one node stores.
func (g *generator) getStoredShare() float64 { return float64(g.replicaCount) / float64(g.nodeCount) }

func (g *generator) drawCluster() {
	g.nodeCount, g.replicaCount, g.returningNodes = drawItem(g, 3, 3, 6), 3, "node 3"
	if g.nodeCount == 6 {
		g.replicaCount, g.returningNodes = drawItem(g, 3, 3, 5), drawItem(g, "node 3", "rack 3")
	}
	g.groupCount = int(g.drawLogUniform(12, 1500))
	g.busyGroupCount = g.groupCount
	g.payload, g.tailCount = drawItem(g, loadgen.Random, loadgen.Random, loadgen.Telemetry), drawItem(g, 1, 1, 2, 4)
	g.addTrait("%d nodes, %d groups of %d, %s, %d tails", g.nodeCount, g.groupCount, g.replicaCount, g.payload, g.tailCount)
	// On three nodes the returning one holds every group, so a few busy groups give it a backlog of the intended size.
	if g.nodeCount == 3 && g.random.IntN(3) == 0 {
		g.busyGroupCount = 1 + g.random.IntN(4)
		g.addTrait("%d busy groups", g.busyGroupCount)
	}
}

func (g *generator) drawHardware() mapping {
	g.diskRate, g.syncLatency = g.drawLogUniform(12<<20, 150<<20), g.drawDuration(500*time.Microsecond, 4*time.Millisecond)
	if g.payload == loadgen.Telemetry {
		g.diskRate = g.drawLogUniform(10<<20, 30<<20) // a faster disk would need a preload of over maxGeneratedPreloadBytes
	}
	g.networkRate = g.diskRate * g.drawLogUniform(0.7, 5)
	requestTime, delay := drawItem(g, 0, 50*time.Microsecond, 200*time.Microsecond), g.drawDuration(100*time.Microsecond, 4*time.Millisecond)
	jitter := drawItem(g, 0, 0, 0, 200*time.Microsecond)
	g.addTrait("disk %.0f MiB/s, fsync %v, request %v, link %.0f MiB/s, delay %v, jitter %v",
		g.diskRate/(1<<20), g.syncLatency, requestTime, g.networkRate/(1<<20), delay, jitter)
	return mapping{
		"disk_rate": int64(g.diskRate), "fsync": g.syncLatency, "disk_request": requestTime,
		"network_rate": int64(g.networkRate), "delay": delay, "jitter": jitter,
	}
}

func (g *generator) drawWorkloads() []mapping {
	recordBytes, batchRecordCount := drawItem(g, 300, 1000, 1000, 4000), drawItem(g, 1, 1, 1, 16)
	if g.payload == loadgen.Telemetry {
		recordBytes = 1000
	}
	// While a rack is down, two thirds of the nodes send each record to the other replicas and to the tailing consumers.
	sentShare := float64(g.replicaCount-1+g.tailCount) / (float64(g.nodeCount) * 2 / 3)
	if g.busyGroupCount < g.groupCount {
		sentShare = float64(g.replicaCount - 1 + g.tailCount) // one node may lead all busy groups
	}
	capacity := min(g.diskRate/g.getStoredShare(), g.networkRate/sentShare)
	rate := capacity * (0.05 + 0.25*g.random.Float64()) / float64(recordBytes)
	batchRecordCount = max(batchRecordCount, int(math.Ceil(rate*float64(g.nodeCount)/maxGeneratedNodeBatchRate)))
	g.liveRate = rate * float64(recordBytes) * g.getStoredShare()
	producerCount, skew := int(g.drawLogUniform(10, 5000)), drawItem(g, 0, 0.6, 0.8, 1.1)
	g.addTrait("%.0f records/s of %d B in batches of %d (%.0f%% of a disk), %d producers, skew %g",
		rate, recordBytes, batchRecordCount, 100*g.liveRate/g.diskRate, producerCount, skew)
	workloads := []mapping{{
		"rate": math.Round(rate), "record_bytes": recordBytes, "records_per_batch": batchRecordCount, "group_count": g.busyGroupCount,
		"producers": producerCount, "clients": min(producerCount, 100), "keys": max(producerCount, 10*g.busyGroupCount), "skew": skew,
	}}
	if g.busyGroupCount < g.groupCount {
		workloads = append(workloads, mapping{"name": "quiet", "rate": math.Ceil(rate / 20), "record_bytes": recordBytes, "clients": 10})
	}
	return workloads
}

// sizeBacklog aims at a roofline that is long against a process's start.
func (g *generator) sizeBacklog() {
	spareRate := min(g.diskRate*(1-minSyncsPerSecond*g.syncLatency.Seconds()), g.networkRate) - g.liveRate
	g.backlogBytes = spareRate * (8 + 8*g.random.Float64()) / g.getStoredShare()
	if g.payload == loadgen.Telemetry {
		g.backlogBytes *= telemetryCompressionRatio
	}
	g.backlogBytes = min(g.backlogBytes, maxGeneratedPreloadBytes)
}

// drawCompaction returns the topic's settings. With few keys compaction shortens the backlog, and with distinct keys it
// only costs disk time.
func (g *generator) drawCompaction(workload mapping) map[string]string {
	groupBacklogBytes := g.backlogBytes / float64(g.busyGroupCount)
	formatShare := func(share float64) string { return strconv.FormatInt(int64(share*groupBacklogBytes), 10) }
	kind := drawItem(g, "no compaction", "compaction", "compaction", "compaction of distinct keys", "retention")
	g.addTrait("%s", kind)
	switch kind {
	case "compaction":
		return map[string]string{"compaction.retain.bytes": formatShare(0.9)}
	case "compaction of distinct keys":
		workload["distinct_keys"] = true
		return map[string]string{"compaction.retain.bytes": formatShare(0.3)}
	case "retention":
		return map[string]string{"cleanup.policy": "delete", "retention.bytes": formatShare(1)}
	}
	return map[string]string{}
}

// drawSteps returns the control period, the absence and the return.
func (g *generator) drawSteps() []mapping {
	stopAction := drawItem(g, "kill", "kill", "terminate", "wipe")
	g.addTrait("%s %s", stopAction, g.returningNodes)
	steps := []mapping{
		{"after": generatedControlTime, "action": stopAction, "target": g.returningNodes},
		{"after": 2 * time.Second, "action": "preload", "bytes": int64(g.backlogBytes)},
	}
	if replayCount := drawItem(g, 0, 0, 0, 1, 2); replayCount > 0 {
		g.addTrait("%d replays", replayCount)
		steps = append(steps, mapping{"action": "replay", "count": replayCount})
	}
	start := mapping{"after": 5 * time.Second, "action": "start", "target": g.returningNodes}
	wait := mapping{"action": "wait_in_step", "timeout": generatedStepTimeout}
	disturbances := []string{"", "", "interrupted"}
	if g.nodeCount == 6 && g.returningNodes == "node 3" {
		// Node 6 is in the rack of node 3, so every group keeps a healthy majority.
		disturbances = append(disturbances, "node 6 stalls", "node 6 has a slow disk", "node 6 stalls", "node 6 has a slow disk")
	}
	disturbance := drawItem(g, disturbances...)
	if disturbance != "" {
		g.addTrait("%s", disturbance)
	}
	switch disturbance {
	case "interrupted":
		return append(steps, start, mapping{"after": 3 * time.Second, "action": "kill", "target": g.returningNodes, "for": 2 * time.Second}, wait)
	case "node 6 stalls":
		start["after"] = 10 * time.Second // the time that a leader has to step down
		stall := mapping{"after": 1300 * time.Millisecond, "action": "pause", "target": "node 6", "for": g.drawDuration(100*time.Millisecond, 350*time.Millisecond)}
		return append(steps, mapping{"action": "parallel", "branches": [][]mapping{
			{{"action": "repeat", "count": 20, "steps": []mapping{stall}}}, {start, wait},
		}})
	case "node 6 has a slow disk":
		start["after"] = 10 * time.Second
		steps = append(steps, mapping{"action": "limit", "target": "node 6", "fsync": g.drawDuration(15*time.Millisecond, 40*time.Millisecond)})
	}
	return append(steps, start, wait)
}
