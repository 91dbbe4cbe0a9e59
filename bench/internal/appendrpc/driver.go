package appendrpc

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pacelog/internal/loadgen"
)

const retryBackoff = 50 * time.Millisecond

// Driver implements loadgen.Driver for appends of one record, with one connection per client and node.
type Driver struct {
	ctx       context.Context
	addresses []string
	leaders   []atomic.Int64 // by group
	// links is indexed by stream and node. Streams of one client share their row.
	links []*[NodeCount]link
}

// NewDriver returns a driver whose connections end with ctx. leaders has a node index for each group.
func NewDriver(ctx context.Context, addresses []string, leaders []int) *Driver {
	d := &Driver{ctx: ctx, addresses: addresses, leaders: make([]atomic.Int64, len(leaders))}
	for group, leader := range leaders {
		d.leaders[group].Store(int64(leader))
	}
	return d
}

// GetGroupCount implements loadgen.Driver.
func (d *Driver) GetGroupCount() int { return len(d.leaders) }

// Prepare implements loadgen.Driver. Connections open on first use, during the warm-up.
func (d *Driver) Prepare(_ context.Context, streams []loadgen.Stream) error {
	clients := map[int]*[NodeCount]link{}
	for _, stream := range streams {
		if clients[stream.Client] == nil {
			clients[stream.Client] = new([NodeCount]link)
		}
		d.links = append(d.links, clients[stream.Client])
	}
	return nil
}

// GetEndOffsets implements loadgen.Driver. The protocol has no offsets.
func (d *Driver) GetEndOffsets(context.Context) ([]int64, error) {
	return make([]int64, len(d.leaders)), nil
}

// Read implements loadgen.Driver.
func (d *Driver) Read(context.Context, map[int]int64, loadgen.Visitor) error {
	return errors.ErrUnsupported
}

// link is a client's connection to one node.
type link struct {
	mutex      sync.Mutex
	wakeWriter chan struct{}
	unsent     []byte
	// inflight is nil while no goroutine runs the connection.
	inflight map[uint64]*loadgen.Append
	lastID   uint64
}

// Send implements loadgen.Driver.
func (d *Driver) Send(request *loadgen.Append) {
	node := int(d.leaders[request.Group].Load())
	l := &d.links[request.Stream][node]
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.inflight == nil {
		l.inflight, l.wakeWriter = map[uint64]*loadgen.Append{}, make(chan struct{}, 1)
		go d.runLink(l, node, l.wakeWriter)
	}
	l.lastID++
	l.inflight[l.lastID] = request
	l.unsent = appendRequest(l.unsent, request.Group, l.lastID, request.Records[0].Value)
	select {
	case l.wakeWriter <- struct{}{}:
	default:
	}
}

func (d *Driver) runLink(l *link, node int, wakeWriter chan struct{}) {
	if conn, err := new(net.Dialer).DialContext(d.ctx, "tcp", d.addresses[node]); err == nil {
		ctx, cancel := context.WithCancel(d.ctx)
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		var writer sync.WaitGroup
		writer.Go(func() { l.writeRequests(ctx, conn, wakeWriter) })
		d.readResponses(l, conn)
		cancel()
		writer.Wait()
	}
	l.mutex.Lock()
	failed := l.inflight
	l.inflight, l.unsent = nil, nil
	l.mutex.Unlock()
	for _, request := range failed {
		replicas := GetReplicas(request.Group)
		next := replicas[(slices.Index(replicas[:], node)+1)%RackCount]
		d.leaders[request.Group].CompareAndSwap(int64(node), int64(next))
		d.retryAppend(request, "connection")
	}
}

func (l *link) writeRequests(ctx context.Context, conn net.Conn, wakeWriter chan struct{}) {
	var buffer []byte
	for {
		select {
		case <-wakeWriter:
		case <-ctx.Done():
			return
		}
		l.mutex.Lock()
		buffer, l.unsent = l.unsent, buffer[:0]
		l.mutex.Unlock()
		if _, err := conn.Write(buffer); err != nil {
			return
		}
	}
}

func (d *Driver) readResponses(l *link, conn net.Conn) {
	reader, response := bufio.NewReader(conn), make([]byte, headerBytes)
	for {
		if _, err := io.ReadFull(reader, response); err != nil {
			return
		}
		id, result := binary.LittleEndian.Uint64(response), Result(binary.LittleEndian.Uint64(response[8:]))
		l.mutex.Lock()
		request := l.inflight[id]
		delete(l.inflight, id)
		l.mutex.Unlock()
		switch result {
		case Stored:
			request.Acknowledge(loadgen.UnknownOffset)
		case Failed:
			d.retryAppend(request, "failed")
		default:
			d.leaders[request.Group].Store(int64(result))
			d.retryAppend(request, "not_leader")
		}
	}
}

func (d *Driver) retryAppend(request *loadgen.Append, cause string) {
	if time.Now().After(request.Deadline) || d.ctx.Err() != nil {
		request.Fail(loadgen.Uncertain)
		return
	}
	request.CountRetry(cause, false)
	time.AfterFunc(retryBackoff, func() { d.Send(request) })
}
