package catchupmodel

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/loop/looptest"
	"pacelog/internal/memory"
	"pacelog/internal/node"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

// machine is one node's hardware. It is that node's network.
type machine struct {
	cluster         *cluster
	id              ids.Node
	fs              vfs.FS
	disk            device
	egress, ingress link
	issued          issuedWork
	// arrivalTimes keeps the packets to each machine in order despite jitter.
	arrivalTimes map[ids.Node]time.Duration

	// The process, or nil.
	loop    *timedLoop
	node    *node.Node
	handler transport.Handler
}

func (m *machine) startProcess() (err error) {
	c := m.cluster
	m.loop = &timedLoop{Loop: c.clock.NewLoop(), machine: m}
	m.loop.GetBatchDelay = c.drawSchedulingDelay
	config := node.Config{
		ID: m.id, DataDirectory: "/", Seeds: c.seeds, Rack: fmt.Sprint((m.id - 1) % 3), MemoryLimitBytes: cmp.Or(c.memoryBytes, memory.BaseLimitBytes),
		PeerAddress: fmt.Sprint(m.id), KafkaAddress: fmt.Sprint("kafka:", m.id), HTTPAddress: fmt.Sprint("http:", m.id),
	}
	m.node, err = node.Open(config, node.Environment{
		Loop: m.loop, FS: timedFS{m.fs, m.loop}, Network: m,
		Random: rand.New(rand.NewPCG(c.random.Uint64(), 0)), Logger: slog.New(slog.DiscardHandler),
	})
	return err
}

func (m *machine) killProcess() {
	m.loop.Kill()
	m.node, m.handler = nil, nil
}

func (m *machine) Start(handler transport.Handler, _ []string) {
	m.handler = handler
	for _, peer := range m.cluster.machines {
		if peer != m && peer.handler != nil {
			m.loop.Post(func() { handler.HandleConnect(peer.id, transport.Control) })
			peer.loop.Post(func() { peer.handler.HandleConnect(m.id, transport.Control) })
		}
	}
}

func (m *machine) SetCluster(transport.Cluster)                       {}
func (m *machine) SetKeepaliveMode(ids.Node, transport.KeepaliveMode) {}
func (m *machine) GetMismatch(ids.Node) error                         { return nil }
func (m *machine) MayBeReachable(ids.Node) bool                       { return false }
func (m *machine) IsRefusingDials(ids.Node) bool                      { return false }
func (m *machine) SetPeerAddress(ids.Node, string)                    {}
func (m *machine) CheckPeerVersions([]string) error                   { return nil }
func (m *machine) GetSeedNode(address string) ids.Node                { return ids.Node(address[0] - '0') }

func (m *machine) SendShared(to ids.Node, lane transport.Lane, header []byte, body *wire.Writer) bool {
	return m.Send(to, lane, body.AppendParts([][]byte{header})...)
}

func (m *machine) Send(to ids.Node, lane transport.Lane, parts ...[]byte) bool {
	const packetBytes = 32 << 10
	c, peer := m.cluster, m.cluster.machines[to-1]
	if peer.handler == nil {
		return false
	}
	frame, peerLoop, handler := bytes.Join(parts, nil), peer.loop, peer.handler
	for remaining := len(frame); remaining > 0; remaining -= packetBytes {
		size := min(remaining, packetBytes)
		departure := m.egress.enqueueBytes(c.clock.Now(), size, c.getLinkRate())
		if m.arrivalTimes[to] < departure+c.oneWayDelay {
			m.arrivalTimes[to] = departure + c.oneWayDelay + drawExponential(c.random, c.jitter)
		}
		c.runAt(m.arrivalTimes[to], func() {
			if arrival := peer.ingress.enqueueBytes(c.clock.Now(), size, c.getLinkRate()); size == remaining {
				c.runAt(arrival, func() { peerLoop.Post(func() { handler.HandleFrame(m.id, lane, frame) }) })
			}
		})
	}
	return true
}

func (m *machine) issueOperation(usage vfs.Usage) time.Duration {
	if m.cluster.isUnlimited {
		return m.cluster.clock.Now() + 100*time.Microsecond
	}
	m.issued.addOperation(usage)
	return m.disk(m.cluster.clock.Now(), usage) + m.cluster.requestLatency + m.cluster.drawSchedulingDelay()
}

func (c *cluster) drawSchedulingDelay() time.Duration {
	if c.schedulingDelay == 0 || c.isUnlimited {
		return 0
	}
	return drawExponential(c.random, c.schedulingDelay)
}

// timedLoop runs work at once, and then issues its operations to the disk one after another before it calls done.
type timedLoop struct {
	isSyncShared bool // the current sync joins the flush of another
	*looptest.Loop
	machine    *machine
	isWorking  bool
	operations []vfs.Usage   // of the running work, not yet issued
	workDelay  time.Duration // of those that Now has issued
}

// Now issues the operations so far if work calls it, because the WAL measures its own writes.
func (l *timedLoop) Now() time.Duration {
	if l.machine.cluster.journalBytes > 0 {
		return l.Loop.Now() // the sync must wait for the data
	}
	for _, usage := range l.operations {
		l.workDelay = max(l.workDelay, l.machine.issueOperation(usage)-l.machine.cluster.clock.Now())
	}
	l.operations = nil
	return l.Loop.Now() + l.workDelay
}

func (l *timedLoop) Go(work, done func()) {
	l.Loop.Go(func() {
		l.isWorking = true
		work()
		operations := l.operations
		l.machine.cluster.clock.After(l.workDelay, func() { l.issueOperations(operations, done) })
		l.isWorking, l.operations, l.workDelay = false, nil, 0
	}, func() {})
}

func (l *timedLoop) issueOperations(operations []vfs.Usage, done func()) {
	if len(operations) == 0 {
		l.Post(done)
		return
	}
	l.machine.cluster.runAt(l.machine.issueOperation(operations[0]), func() { l.issueOperations(operations[1:], done) })
}

func (l *timedLoop) recordOperation(usage vfs.Usage) {
	switch journalBytes := l.machine.cluster.journalBytes; {
	case !l.isWorking || l.isSyncShared:
	case journalBytes > 0 && usage.SyncCount > 0:
		l.operations = append(l.operations, vfs.Usage{WrittenBytes: cmp.Or(usage.WrittenBytes, journalBytes)}, vfs.Usage{SyncCount: 1})
	default:
		l.operations = append(l.operations, usage)
	}
}

type timedFS struct {
	vfs.FS
	loop *timedLoop
}

func (f timedFS) Open(path string, mode vfs.Mode) (vfs.File, error) {
	file, err := f.FS.Open(path, mode)
	if err != nil {
		return nil, err
	}
	return timedFile{file, f.loop, mode}, nil
}

func (f timedFS) SyncDirectory(directory string) error {
	f.loop.recordOperation(vfs.Usage{SyncCount: 1})
	return f.FS.SyncDirectory(directory)
}

// RunSyncs charges the first sync, and one more for all that arrive while it runs.
func (f timedFS) RunSyncs(syncs []func()) {
	for index, run := range syncs {
		f.loop.isSyncShared = index >= 2
		run()
	}
	f.loop.isSyncShared = false
}

type timedFile struct {
	vfs.File
	loop *timedLoop
	mode vfs.Mode
}

func (f timedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.loop.recordOperation(vfs.Usage{ReadBytes: int64(len(buffer))})
	return f.File.ReadAt(buffer, offset)
}

func (f timedFile) WriteAt(buffer []byte, offset int64) (int, error) {
	usage := vfs.Usage{WrittenBytes: int64(len(buffer))}
	if f.mode&vfs.SyncWrites != 0 {
		usage.SyncCount = 1
	}
	f.loop.recordOperation(usage)
	return f.File.WriteAt(buffer, offset)
}

func (f timedFile) Sync() error {
	f.loop.recordOperation(vfs.Usage{SyncCount: 1})
	return f.File.Sync()
}
