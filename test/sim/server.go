package sim

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/loop/looptest"
	"pacelog/internal/node"
	"pacelog/internal/replica"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

const restartDelay = 200 * time.Millisecond

// server is a machine. Its disk and clocks outlive its processes.
type server struct {
	cluster *cluster
	config  node.Config
	disk    *memfs.FS
	damage  damage
	process *process // nil while the server is down
	// downCount is the number of faults that keep the server from starting.
	downCount int
	// isLeaving means that an operator has asked to decommission the server, and isRetired that this is done.
	isLeaving, isRetired bool
	// isUnconfirmedCopy lasts from a move of the data directory until the node is ready.
	isUnconfirmedCopy bool

	clockRate         float64
	wallOffset        time.Duration
	commandDelay      time.Duration // of the frames that carry a change of a topic
	extraNetworkDelay time.Duration
	uplink            uplink
	extraBatchDelay   time.Duration

	fullDirectory  string // see serverFS
	diskUsage      vfs.Usage
	diskIdleTime   time.Duration
	extraDiskDelay time.Duration
	isDiskHung     bool
	hungWork       []func()
	// diskFaultCount is the number of faults that make operations fail, and so may fail a start.
	diskFaultCount int
}

// process is one run of a node.
type process struct {
	*server
	node          *node.Node
	loop          *processLoop
	endpoint      *endpoint
	calls         []*call
	replicas      []checkedReplica
	staleReplicas []*replica.Replica // see isStaleReplica
	nextGroup     ids.Group          // of the last catalog
	report        *node.Report       // the latest sample
	stallModel    stallModel

	isResigning, isStopping, isEnded bool
}

// processLoop adds the disk's timing and the checks to a loop.
type processLoop struct {
	*looptest.Loop
	process   *process
	isWorking bool
}

// Now lets work measure its own I/O, although that takes no virtual time until the work has returned.
func (l *processLoop) Now() time.Duration {
	if l.isWorking {
		return l.Loop.Now() + l.process.getDiskDelay()
	}
	return l.Loop.Now()
}

func (l *processLoop) SetFlush(flush func()) {
	l.Loop.SetFlush(func() {
		flush()
		l.process.checkBatch()
	})
}

func (l *processLoop) Go(work, done func()) {
	if s := l.process.server; s.isDiskHung {
		s.hungWork = append(s.hungWork, func() { l.Go(work, done) })
		return
	}
	l.Loop.Go(func() {
		l.isWorking = true
		work()
		l.isWorking = false
	}, done)
}

func (c *cluster) addServer() *server {
	id := ids.Node(len(c.servers) + 1)
	s := &server{cluster: c, disk: memfs.New(c.random.Uint64()), damage: newDamage(), clockRate: 1, config: node.Config{
		ID: id, Rack: fmt.Sprintf("rack-%d", int(id)%c.profile.rackCount), DataDirectory: "/", MemoryLimitBytes: c.profile.memoryBytes,
		PeerAddress: formatAddress(id, "peer"), KafkaAddress: formatAddress(id, "kafka"), HTTPAddress: formatAddress(id, "http"),
		Experiments: node.Experiments{DisableCompression: c.profile.skipsCompression, AlternateWALBypass: c.profile.alternatesWALBypass},
	}}
	s.config.Experiments.AlternateDeferral = c.profile.alternatesDeferral
	s.config.Experiments.EagerBalancing = c.profile.balancesEagerly
	s.config.Experiments.MinSparseHeartbeatInterval = c.profile.minSparseHeartbeatInterval
	for seed := range ids.Node(c.profile.seedCount) {
		s.config.Seeds = append(s.config.Seeds, formatAddress(seed+1, "peer"))
	}
	for c.profile.hasSeveralDirectories && len(s.listDirectories()) <= int(id)%3 {
		s.addDirectory()
	}
	c.servers = append(c.servers, s)
	s.start()
	return s
}

func formatAddress(id ids.Node, service string) string { return fmt.Sprintf("node%d:%s", id, service) }

// start starts a process unless one runs or a fault prevents it.
func (s *server) start() {
	c := s.cluster
	if s.process != nil || s.downCount > 0 || s.isRetired {
		return
	}
	p := &process{server: s}
	p.loop = &processLoop{Loop: c.scheduler.NewLoop(), process: p}
	p.loop.SetClockRate(s.clockRate)
	p.loop.SetWallOffset(s.wallOffset)
	p.loop.GetWorkDelay = func() time.Duration { return c.drawInterval(c.profile.syncDelay / 2) }
	p.loop.GetDoneDelay = p.chargeDisk
	p.loop.GetBatchDelay = func() time.Duration { return c.drawInterval(c.profile.batchDelay + s.extraBatchDelay) }
	p.endpoint = &endpoint{process: p, seedNodes: map[string]ids.Node{}, connections: map[ids.Node]*connection{}, lastPeers: map[ids.Node]*endpoint{}}
	s.config.MaxClusterVersion = c.drawMaxClusterVersion()
	c.logEvent("node %d starts", s.config.ID)
	seed := c.random.Uint64()
	p.drawShards(rand.New(rand.NewPCG(seed, 1)))
	var err error
	p.node, err = node.Open(s.config, node.Environment{
		Loop: p.loop, FS: serverFS{s.disk, s}, Network: p.endpoint, Random: rand.New(rand.NewPCG(seed, 0)), Logger: slog.New(&logHandler{server: s}),
	})
	s.diskUsage = s.disk.GetUsage()
	s.process = p
	switch {
	case s.disk.IsPowerLost():
		c.counts["crash during recovery"]++
		s.crashInsideOperation()
	case err != nil && s.diskFaultCount == 0:
		c.fail(checkNodeError, "node %d does not start on a working disk: %v", s.config.ID, err)
	case err != nil:
		c.logEvent("node %d does not start: %v", s.config.ID, err)
		s.kill()
		c.scheduler.After(restartDelay, s.start)
	default:
		p.sampleReports()
	}
}

// getDiskDelay returns how long the I/O of the current work takes, including its wait in the disk's one queue.
func (s *server) getDiskDelay() time.Duration {
	c, before, after := s.cluster, s.diskUsage, s.disk.GetUsage()
	if after == before {
		return 0
	}
	byteCount := after.ReadBytes + after.WrittenBytes - before.ReadBytes - before.WrittenBytes
	return max(0, s.diskIdleTime-c.getTime()) + getTransferTime(byteCount, c.getDiskRate()) +
		time.Duration(after.SyncCount-before.SyncCount)*c.profile.syncDelay/2 + s.extraDiskDelay
}

// chargeDisk returns the time from the work that has just run until its completion.
func (s *server) chargeDisk() time.Duration {
	if s.disk.IsPowerLost() {
		s.cluster.counts["crash inside a storage call"]++
		s.crashInsideOperation()
		return 0
	}
	delay := s.getDiskDelay()
	s.diskUsage, s.diskIdleTime = s.disk.GetUsage(), max(s.diskIdleTime, s.cluster.getTime()+delay)
	return delay
}

// crashInsideOperation follows an operation that memfs has interrupted.
func (s *server) crashInsideOperation() {
	c := s.cluster
	if c.drawChance(0.7) {
		s.cutPower()
	} else {
		s.kill()
	}
	c.scheduler.After(c.drawDuration(time.Millisecond, time.Second), s.start)
}

// kill ends the process. What it has written stays readable, and unsynced.
func (s *server) kill() {
	s.endProcess(true)
	s.disk.RestartProcess()
}

func (s *server) cutPower() {
	s.cluster.logEvent("node %d loses power", s.config.ID)
	if s.process != nil && slices.ContainsFunc(s.process.replicas, func(checked checkedReplica) bool { return checked.replica.HasSkippedBatches() }) {
		s.cluster.counts["power loss during a WAL bypass"]++
	}
	s.endProcess(false)
	s.disk.PowerCycle()
}

func (s *server) endProcess(isHostUp bool) {
	p := s.process
	if p == nil {
		return
	}
	s.cluster.logEvent("node %d ends", s.config.ID)
	s.cluster.recordFault(0) // also for an upgrade or a decommission
	s.process, p.isEnded = nil, true
	p.loop.Kill()
	p.endpoint.close(isHostUp)
	p.addReportCounts()
	for _, pending := range p.calls {
		if !pending.isDone {
			pending.abandon()
		}
	}
}

// stop follows the server's order of shutdown, and starts the next process unless a fault prevents that.
func (p *process) stop() {
	if p.isStopping {
		return
	}
	c := p.cluster
	p.isStopping = true
	c.recordFault(0) // its groups lose their leader now, before the process ends
	calls, finish := p.calls, p.beginCall("stop", func() {})
	p.node.Stop(func(error) {
		finish()
		c.scheduler.After(time.Millisecond, func() {
			if !p.isEnded {
				p.checkRequestsEnded(calls)
				p.kill()
				p.start()
			}
		})
	})
}

// checkRequestsEnded requires that a stopped node has answered the clients' requests among calls.
func (p *process) checkRequestsEnded(calls []*call) {
	for _, pending := range calls {
		if !pending.isDone && slices.Contains([]string{"append", "read", "lookup"}, pending.name) {
			p.cluster.fail(checkCallbacks, "node %d has stopped without the callback of %s", p.config.ID, pending.name)
		}
	}
}

// checkBatch runs after each batch of the node's tasks.
func (p *process) checkBatch() {
	if !p.cluster.profile.skipsReplicaChecks {
		p.checkReplicas()
		p.checkClusterVersion()
	}
	if !p.cluster.profile.skipsInvariantChecks {
		if err := p.node.CheckInvariants(); err != nil {
			p.cluster.fail(checkInvariants, "node %d: %v", p.config.ID, err)
		}
	}
	select {
	case <-p.node.WatchFailure():
		if err := p.node.Err(); !errors.Is(err, node.ErrRestart) && !p.damage.mayQuarantine {
			p.cluster.fail(checkNodeError, "node %d failed: %v", p.config.ID, err)
		}
		p.stop()
	default:
	}
}

// call is a request whose callback must run exactly once, unless its process ends first.
type call struct {
	name    string
	isDone  bool
	abandon func()
}

// beginCall returns the function that the request's callback calls. abandon runs if the process ends first.
func (p *process) beginCall(name string, abandon func()) (finish func()) {
	started := &call{name: name, abandon: abandon}
	for len(p.calls) > 0 && p.calls[0].isDone {
		p.calls = p.calls[1:]
	}
	p.calls = append(p.calls, started)
	return func() {
		if started.isDone {
			p.cluster.fail(checkCallbacks, "node %d called the callback of %s twice", p.config.ID, name)
		}
		started.isDone = true
	}
}
