package catchupmodel

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/load"
)

var seed = flag.Uint("seed", 1, "of BenchmarkCatchUp, below 256")

// scenario is the hardware of each machine, the live load and the backlog.
type scenario struct {
	nodeCount, replicaCount int
	memoryBytes             int64
	returningNodes          []ids.Node

	queueCosts load.Device // zero unless the disk has one queue
	newDisk    func(*rand.Rand) device
	// requestLatency follows each operation, without occupying the disk.
	requestLatency time.Duration
	// journalBytes, unless 0, precede the sync of a store, and make the WAL's sync a request of its own.
	journalBytes        int64
	linkBytesPerSecond  float64
	oneWayDelay, jitter time.Duration
	// schedulingDelay is the mean wait for a processor before each batch of tasks and after each disk operation.
	schedulingDelay time.Duration
	stealShare      float64

	groupCount, retainBytes int
	topicConfig             map[string]string // replaces retainBytes
	// Key k belongs to group k modulo busyGroupCount. Both are groupCount by default.
	keyCount, busyGroupCount      int
	producerCount                 int // 0 for one per key, without a bound on its batches in flight
	skew                          float64
	recordBytes, tailCount        int
	isIdempotent, hasRepeatedKeys bool
	liveBytesPerSecond            float64
	batchRecordCount              int
	keySpace                      uint64 // 0 for distinct keys
	randomBytes                   int    // of each value; the rest is zeros
	replayCount                   int    // of consumers
	backlogBytes                  int
	absence                       time.Duration // under live load, after the preload
	isWiped                       bool
	// The returning nodes crash crashTime after their start, unless that is 0.
	crashTime, crashDuration time.Duration
	// The last node pauses for stallDuration in every 1.3 s, or has syncs of slowSyncTime.
	stallDuration, slowSyncTime time.Duration
}

type option func(*scenario)

func setQueueDisk(bytesPerSecond float64, syncTime time.Duration) option {
	return func(s *scenario) {
		s.queueCosts = load.Device{BytesPerSecond: bytesPerSecond, SyncTime: syncTime}
		s.newDisk = func(*rand.Rand) device { return newQueueDevice(s.queueCosts) }
	}
}

func setThrottledDisk(bytesPerSecond, writesPerSecond float64) option {
	return func(s *scenario) {
		s.newDisk = func(random *rand.Rand) device { return newThrottledDevice(bytesPerSecond, writesPerSecond, random) }
	}
}

func setDiskPauses(pause, meanGap time.Duration) option {
	return func(s *scenario) {
		newDisk := s.newDisk
		s.newDisk = func(random *rand.Rand) device { return addPauses(newDisk(random), pause, meanGap, random) }
	}
}

// setSlowProfile selects the lab's slow profile under kernel limits.
func setSlowProfile(s *scenario) {
	setThrottledDisk(20*mebibyte, 0)(s)
	s.linkBytesPerSecond, s.oneWayDelay = 300e6/8, 4*time.Millisecond
	s.retainBytes, s.liveBytesPerSecond, s.batchRecordCount, s.backlogBytes = 32*mebibyte, 3e6, 1, 150e6
	s.absence = 10 * time.Second
}

func setCompacting(s *scenario) {
	s.groupCount, s.retainBytes, s.liveBytesPerSecond, s.backlogBytes = 30, 2*mebibyte, 2.5e6, 300e6
}

func setCompressible(s *scenario) {
	s.randomBytes, s.backlogBytes, s.retainBytes = s.recordBytes/6, 600e6, 128*mebibyte
}

func setPeakLoad(s *scenario) {
	s.liveBytesPerSecond, s.batchRecordCount, s.backlogBytes = 33e6, 8, 400e6
}

// setQuarterLoad makes live traffic, at a quarter of a disk of 28 MiB/s, the whole backlog.
func setQuarterLoad(s *scenario) {
	s.groupCount, s.retainBytes, s.liveBytesPerSecond, s.batchRecordCount = 96, 768<<10, 6e6, 1
	s.backlogBytes, s.absence = 0, 35*time.Second
}

func setSchedulingDelay(mean time.Duration) option {
	return func(s *scenario) { s.schedulingDelay = mean }
}

// setHotGroup puts 10,000 appends a second into one compacted group.
func setHotGroup(s *scenario) {
	s.groupCount, s.retainBytes, s.liveBytesPerSecond, s.batchRecordCount = 1, 24*mebibyte, 10e6, 4
	s.backlogBytes, s.absence, s.keySpace = 0, 25*time.Second, 200_000
}

// setNoisyRack returns two of six nodes whose hosts miss the latency target by themselves, but have disks and links to spare.
func setNoisyRack(s *scenario) {
	s.nodeCount, s.returningNodes, s.groupCount, s.linkBytesPerSecond = 6, []ids.Node{3, 6}, 600, 10e9/8
	s.schedulingDelay, s.jitter, s.absence = 6*time.Millisecond, 8*time.Millisecond, 8*time.Second
}

// setCompactingRack returns one of six nodes whose file systems are nearly busy with live records and compaction.
func setCompactingRack(s *scenario) {
	s.nodeCount, s.groupCount, s.keyCount, s.retainBytes, s.memoryBytes = 6, 240, 15_000, 1700<<10, 2<<30
	s.liveBytesPerSecond, s.batchRecordCount, s.backlogBytes, s.absence = 16e6, 4, 0, 38*time.Second
	s.busyGroupCount = s.groupCount
	s.hasRepeatedKeys, s.isIdempotent, s.skew, s.linkBytesPerSecond = true, true, 0.7, 600e6/8
	s.requestLatency, s.journalBytes, s.schedulingDelay = 500*time.Microsecond, 64<<10, 500*time.Microsecond
	setDiskPauses(20*time.Millisecond, time.Second)(s)
}

// setReaders fills the sources' links with four tailing consumers and a replay.
func setReaders(s *scenario) {
	s.groupCount, s.liveBytesPerSecond, s.backlogBytes, s.linkBytesPerSecond = 180, 24e6, 700e6, 2e9/8
	s.tailCount, s.replayCount, s.memoryBytes, s.absence = 4, 1, 2<<30, 6*time.Second
	s.requestLatency, s.journalBytes, s.schedulingDelay = 500*time.Microsecond, 64<<10, 700*time.Microsecond
}

// newScenario applies options to the lab's default profile under kernel limits.
func newScenario(options ...option) scenario {
	s := scenario{
		linkBytesPerSecond: 1e9 / 8, oneWayDelay: 500 * time.Microsecond, groupCount: 100, retainBytes: 128 * mebibyte,
		liveBytesPerSecond: 15e6, batchRecordCount: 4, backlogBytes: 500e6, absence: 3 * time.Second,
		randomBytes: 1000, recordBytes: 1000, nodeCount: 3, replicaCount: 3, returningNodes: []ids.Node{3}, skew: 0.8, tailCount: 1,
	}
	setThrottledDisk(100*mebibyte, 0)(&s)
	for _, apply := range options {
		apply(&s)
	}
	return s
}

type row struct {
	name string
	scenario
}

func listRows() []row {
	setQueue, setSlowQueue := setQueueDisk(100*mebibyte, time.Millisecond), setQueueDisk(20*mebibyte, 4*time.Millisecond)
	setSSD := setQueueDisk(2000*mebibyte, 200*time.Microsecond)
	return []row{
		{"random", newScenario()},
		{"peak", newScenario(setPeakLoad)},
		{"slow-random", newScenario(setSlowProfile)},
		{"compacting", newScenario(setSlowProfile, setCompacting)},
		{"queue-random", newScenario(setQueue)},
		{"queue-peak", newScenario(setQueue, setPeakLoad, func(s *scenario) { s.backlogBytes = 100e6 })},
		{"queue-slow-random", newScenario(setSlowProfile, setSlowQueue)},
		{"queue-slow-compressible", newScenario(setSlowProfile, setSlowQueue, setCompressible)},
		{"queue-compacting", newScenario(setSlowProfile, setSlowQueue, setCompacting)},
		{"queue-quarter-load", newScenario(setQueueDisk(28*mebibyte, 2*time.Millisecond), setQuarterLoad)},
		{"queue-quarter-load-busy-host", newScenario(setQueueDisk(28*mebibyte, 2*time.Millisecond), setQuarterLoad, setSchedulingDelay(2*time.Millisecond))},
		{"queue-hot-group", newScenario(setQueue, setHotGroup)},
		{"queue-replay-starved-host", newScenario(setQueue, setSchedulingDelay(10*time.Millisecond), func(s *scenario) { s.replayCount, s.backlogBytes = 1, 200e6 })},
		{"operation-limit", newScenario(setThrottledDisk(100*mebibyte, 1000))},
		{"disk-pauses", newScenario(setDiskPauses(20*time.Millisecond, 300*time.Millisecond))},
		{"long-disk-pauses", newScenario(setDiskPauses(80*time.Millisecond, time.Second))},
		{"shared-disk", newScenario(setSlowProfile, setQueue, setDiskPauses(40*time.Millisecond, 50*time.Millisecond))},
		{"slow-link", newScenario(func(s *scenario) { s.linkBytesPerSecond = 500e6 / 8 })},
		{"jitter", newScenario(func(s *scenario) { s.oneWayDelay, s.jitter = 1500*time.Microsecond, 3*time.Millisecond })},
		{"replay", newScenario(setCompressible, func(s *scenario) { s.replayCount = 1 })},
		{"noisy-rack", newScenario(setSSD, setNoisyRack)},
		{"compacting-rack", newScenario(setQueueDisk(32*mebibyte, 2*time.Millisecond), setCompactingRack)},
		{"readers", newScenario(setQueueDisk(250*mebibyte, time.Millisecond), setReaders)},
		{"stolen-rack", newScenario(setQueueDisk(800*mebibyte, 500*time.Microsecond), setNoisyRack, func(s *scenario) {
			s.stealShare, s.schedulingDelay, s.jitter, s.linkBytesPerSecond, s.backlogBytes = 0.2, 3*time.Millisecond, 2*time.Millisecond, 400e6, 900e6
		})},
		{"ssd", newScenario(setSSD, func(s *scenario) { s.linkBytesPerSecond = 10e9 / 8 })},
	}
}

func BenchmarkCatchUp(b *testing.B) {
	for _, row := range listRows() {
		b.Run(row.name, func(b *testing.B) {
			var measured result
			for b.Loop() {
				measured = startCluster(b, row.scenario, byte(*seed)).measureCatchUp()
			}
			b.ReportMetric(measured.inStepTime.Seconds(), "in-step-s")
			b.ReportMetric(1000*measured.worstP99.Seconds(), "worst-p99-ms")
			b.ReportMetric(1000*measured.p999.Seconds(), "p99.9-ms")
			if row.replayCount > 0 {
				b.ReportMetric(measured.replayBytesPerSecond/1e6, "replay-MB/s")
			}
		})
	}
}

func TestSmallCatchUpHoldsTheLatencyTarget(t *testing.T) {
	small := newScenario(setSlowProfile, setQueueDisk(20*mebibyte, 4*time.Millisecond), func(s *scenario) {
		s.groupCount, s.backlogBytes, s.liveBytesPerSecond, s.absence = 6, 30e6, 1e6, 3*time.Second
	})
	measured := startCluster(t, small, 1).measureCatchUp()
	t.Logf("in step after %v at a p99 of %v", measured.inStepTime, measured.worstP99)
	require.Less(t, measured.inStepTime, 5*time.Second, "in virtual time")
	require.Less(t, measured.worstP99, 50*time.Millisecond)
}
