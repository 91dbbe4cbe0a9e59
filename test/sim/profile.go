package sim

import (
	"math/rand/v2"
	"time"

	"pacelog/internal/version"
)

// profile is the shape of one run. Each seed enables its own subset of the faults and operations, because
// a run with all of them at once makes too little progress to reach the rare states.
type profile struct {
	// These omit scans after each batch of tasks, which would dominate a measurement of CPU time.
	skipsReplicaChecks, skipsInvariantChecks bool

	nodeCount, rackCount int
	seedCount            int  // the first nodes are the seeds
	skipsCompression     bool // which is a fifth of a run's processor time
	memoryBytes          int64
	duration             time.Duration

	networkDelay          time.Duration
	networkBytesPerSecond int64
	syncDelay             time.Duration
	diskBytesPerSecond    int64
	batchDelay            time.Duration

	// allowsSmallGroups permits groups of one or two voters, which survive no loss of a server or its data.
	allowsSmallGroups bool
	topicCount        int
	maxGroupsPerTopic int
	producerCount     int
	appendInterval    time.Duration // per producer
	readInterval      time.Duration
	maxValueBytes     int
	keyCount          int
	responseLossRate  float64
	forcesTransfers   bool
	// alternatesWALBypass covers the bypass far more often than the small backlogs of a run would.
	alternatesWALBypass bool
	// alternatesDeferral covers references to retained WAL files, which the load of a run would rarely cause.
	alternatesDeferral bool
	// balancesEagerly covers placement by bytes, for which a run is otherwise too short and too small.
	balancesEagerly bool
	// minSparseHeartbeatInterval covers the failure detection of clusters with more than 65 nodes.
	minSparseHeartbeatInterval time.Duration
	evictsProducers            bool
	// transactionalIDCount is 0 in a run without transactions. transactionDelayRate of their requests arrive late.
	transactionalIDCount int
	transactionDelayRate float64
	// forcesShards makes the nodes use their shards as under a heavy load.
	forcesShards bool
	// hasSeveralDirectories gives the servers one, two and three data directories in turn.
	hasSeveralDirectories bool
	// usesThreads runs shards on goroutines, for the race detector. The run is then not deterministic.
	usesThreads bool
	// initialClusterVersion selects the formats that the nodes write until the upgrade is finalized. 0 is the newest.
	initialClusterVersion version.Cluster

	hasFaultsDuringSetup bool
	faultInterval        time.Duration
	maxFaultDuration     time.Duration
	faults               []action
	// transitionFaultRate is the probability of a fault just after an election or a membership change.
	transitionFaultRate float64
	operationInterval   time.Duration
	operations          []action
}

// action is a fault or an operator's command.
type action struct {
	name string
	run  func(*cluster)
}

// newPlainProfile describes healthy hardware without load.
func newPlainProfile(nodeCount int) profile {
	return profile{
		nodeCount: nodeCount, rackCount: nodeCount, seedCount: min(nodeCount, 5), memoryBytes: 2 << 20,
		networkDelay: 500 * time.Microsecond, networkBytesPerSecond: 125e6, syncDelay: time.Millisecond, diskBytesPerSecond: 100 << 20,
		maxValueBytes: 200, keyCount: 20,
	}
}

func drawProfile(random *rand.Rand) profile {
	const millisecond = time.Millisecond
	p, faults := newPlainProfile(drawElement(random, 3, 3, 3, 4, 4, 5, 5, 6)), append(listFaults(), listDataLossFaults()...)
	if random.IntN(8) == 0 {
		p, faults = newPlainProfile(1+random.IntN(4)), listFaults()
		p.allowsSmallGroups = true
	}
	p.rackCount = drawElement(random, 1, p.nodeCount)
	p.memoryBytes = drawElement[int64](random, 1<<20, 1<<20, 2<<20, 4<<20)
	p.skipsCompression = random.IntN(4) > 0
	p.networkDelay = drawElement(random, millisecond/10, millisecond/2, 4*millisecond)
	p.networkBytesPerSecond = drawElement[int64](random, 2e6, 40e6, 125e6)
	p.syncDelay = drawElement(random, millisecond/5, millisecond, 4*millisecond, 10*millisecond)
	p.diskBytesPerSecond = drawElement[int64](random, 5<<20, 20<<20, 100<<20)
	p.batchDelay = drawElement(random, 0, millisecond/20, millisecond)

	p.topicCount, p.producerCount = 1+random.IntN(2), 2+random.IntN(4)
	if p.maxGroupsPerTopic = 2; random.IntN(16) == 0 {
		p.maxGroupsPerTopic, p.producerCount = 12, 24 // more groups than a node syncs or backfills at once
	}
	p.maxValueBytes, p.keyCount = drawElement(random, 20, 200, 200, 1500), drawElement(random, 3, 30, 300)
	p.responseLossRate = drawElement(random, 0, 0.02, 0.2)
	p.forcesTransfers = random.IntN(2) == 0

	p.duration = time.Duration(10+random.IntN(20)) * time.Second
	p.faultInterval = drawElement(random, 300*millisecond, time.Second, time.Second, 3*time.Second)
	p.maxFaultDuration = drawElement(random, time.Second, 4*time.Second, 10*time.Second)
	p.hasFaultsDuringSetup = random.IntN(6) == 0
	p.transitionFaultRate = drawElement(random, 0, 0, 0.1, 0.4)
	p.operationInterval = drawElement(random, 300*millisecond, 1500*millisecond)
	appendCount := drawElement(random, 400, 1200, 2500)
	// Voluntary transfers, the end of a quarantine and a second scrub need more than a minute.
	if random.IntN(12) == 0 {
		p.duration, p.forcesTransfers = time.Duration(130+random.IntN(60))*time.Second, false
		p.faultInterval, p.operationInterval = 8*p.faultInterval, 4*p.operationInterval
		appendCount *= 2
	}
	p.appendInterval = p.duration * time.Duration(p.producerCount) / time.Duration(appendCount)
	p.readInterval = p.duration / 400
	p.faults, p.operations = drawSubset(random, faults), drawSubset(random, listOperations())
	p.alternatesWALBypass = random.IntN(3) == 0
	p.initialClusterVersion = drawElement(random, version.Cluster4, version.Cluster5, 0, 0, 0)
	p.evictsProducers = random.IntN(3) == 0
	p.alternatesDeferral = random.IntN(3) == 0
	p.balancesEagerly = random.IntN(4) == 0
	p.transactionalIDCount, p.transactionDelayRate = drawElement(random, 0, 0, 0, 0, 1, 3), drawElement(random, 0, 0.03, 0.15)
	p.forcesShards = p.batchDelay > 0
	if p.hasSeveralDirectories = p.duration%(4*time.Second) == 0; p.hasSeveralDirectories {
		p.faults = append(p.faults, drawSubset(random, listDirectoryFaults(!p.allowsSmallGroups))...)
	}
	// In a smaller cluster, nearly all nodes share a group.
	if p.nodeCount >= 5 && p.topicCount == 1 {
		p.minSparseHeartbeatInterval = 4 * time.Second
	}
	return p
}

// drawSubset returns at least one action.
func drawSubset(random *rand.Rand, actions []action) []action {
	subset, share := []action{drawElement(random, actions...)}, drawElement(random, 0.15, 0.4, 0.8)
	for _, candidate := range actions {
		if random.Float64() < share {
			subset = append(subset, candidate)
		}
	}
	return subset
}
