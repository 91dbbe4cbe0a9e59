package kafka

import (
	"context"
	"errors"
	"maps"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"pacelog/internal/kafka/coordinator"
	"pacelog/internal/loop"
)

// Server serves Kafka clients.
type Server struct {
	config      Config
	node        Node
	admin       ClusterAdmin
	apis        map[int16]api
	metrics     *metrics
	coordinator *coordinator.Coordinator
	topology    topologyCache
	notifier    failureNotifier
	starts      startQueue

	retainedInputBytes atomic.Int64 // see maxRetainedInputBytes
	metadataCache      metadataCache
	metadataWindow     *semaphore.Weighted
	searchSlots        *semaphore.Weighted // see maxSearchCount
	// cpuSlots bounds the goroutines that compute TLS handshakes or decode large requests, which leaves most
	// cores to live appends during a reconnect storm.
	cpuSlots       chan struct{}
	handshakeCount atomic.Int32  // of those that wait for their first slot; see handshakesPerSlot
	probeSlots     chan struct{} // see refuseConnection
	// writeQueue holds connections with completed Produce responses. Each is in it at most once, so a send
	// never blocks the node's loop.
	writeQueue chan *connection
	// scheduledWrites holds such connections until the end of the loop's batch.
	scheduledMutex               sync.Mutex
	scheduledWrites, spareWrites []*connection

	startTime time.Time
	// uptime is a coarse clock for connection deadlines, which would otherwise cost a timer per request.
	uptime         atomic.Int64
	redirectUptime atomic.Int64 // see noteRedirect

	ctx        context.Context // cancelled by Close
	cancel     context.CancelFunc
	closeOnce  sync.Once
	background sync.WaitGroup
	readers    sync.WaitGroup
	readerPool loop.ReaderPool

	mutex       sync.Mutex
	connections map[*connection]struct{}
}

// NewServer returns a server that is ready for Serve. The caller must call Close.
func NewServer(config Config) *Server {
	config.Limits = config.Limits.fillDefaults()
	s := &Server{
		config:         config,
		node:           config.Node,
		notifier:       failureNotifier{node: config.Node},
		apis:           listAPIs(),
		metrics:        newMetrics(config.Registerer),
		coordinator:    coordinator.New(config.Node, config.Logger),
		metadataWindow: semaphore.NewWeighted(metadataWindowBytes),
		searchSlots:    semaphore.NewWeighted(maxSearchCount),
		cpuSlots:       make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/4)),
		probeSlots:     make(chan struct{}, maxProbeCount),
		writeQueue:     make(chan *connection, config.Limits.MaxConnections),
		startTime:      time.Now(),
		connections:    map[*connection]struct{}{},
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.starts = startQueue{
		ctx: s.ctx, getInputDelay: config.Loop.GetInputDelay, goroutines: &s.background, dropConnection: s.dropAbandonedConnection,
		startConnection: func(conn *net.TCPConn) { s.reportAcceptError(s.startConnection(conn)) },
	}
	s.registerForwardedReads()
	s.background.Go(s.superviseConnections)
	s.background.Go(func() { s.notifier.watchNodes(s.ctx) })
	s.background.Go(func() { s.coordinator.Run(s.ctx) })
	for range min(max(1, runtime.GOMAXPROCS(0)/2), maxWriterCount) {
		s.background.Go(s.runWriter)
	}
	return s
}

// Serve accepts TCP connections until Close, which closes listener, and then returns nil.
func (s *Server) Serve(listener net.Listener) error {
	defer context.AfterFunc(s.ctx, func() { listener.Close() })()
	for {
		conn, err := listener.Accept()
		if err == nil && isHandshakeAbandoned(conn.(*net.TCPConn)) {
			s.dropAbandonedConnection(conn.(*net.TCPConn))
		} else if err == nil && !s.tryDelayConnection(conn.(*net.TCPConn)) {
			err = s.startConnection(conn.(*net.TCPConn))
		}
		switch {
		case err == nil:
		case s.ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			// Typically the limit on open files, which closing connections lifts.
			s.reportAcceptError(err)
			time.Sleep(50 * time.Millisecond)
		}
	}
}

// reportAcceptError ignores nil.
func (s *Server) reportAcceptError(err error) {
	if err != nil {
		s.metrics.countClose(closeAcceptError)
		s.logLimited("cannot accept a Kafka connection", "error", err)
	}
}

func (s *Server) dropAbandonedConnection(conn *net.TCPConn) {
	s.metrics.countClose(closeTimedOut)
	resetConnection(conn)
}

// tryDelayConnection holds the mutex, so that Close waits for the queue's goroutine.
func (s *Server) tryDelayConnection(conn *net.TCPConn) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !s.isAtConnectionLimit() && s.starts.tryAdd(conn)
}

// isAtConnectionLimit counts the delayed connections too, because each has a descriptor. It requires the mutex.
func (s *Server) isAtConnectionLimit() bool {
	count, limits := len(s.connections)+s.starts.getCount(), &s.config.Limits
	return count >= limits.MaxConnections || limits.GetDescriptorShare != nil && count >= limits.GetDescriptorShare()
}

// GetConnectionCount includes the delayed connections.
func (s *Server) GetConnectionCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.connections) + s.starts.getCount()
}

func (s *Server) startConnection(conn *net.TCPConn) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.ctx.Err() != nil:
	case s.isAtConnectionLimit():
		return s.refuseConnection(conn, func() {
			s.metrics.countClose(closeConnectionLimit)
			s.logLimited("refused a Kafka connection at the connection limit, which follows --memory-limit and the limit on open files", "limit", s.config.Limits.MaxConnections)
		})
	case s.isIsolated():
		s.metrics.countClose(closeIsolated)
	case s.config.Authenticator != nil && !s.node.GetCatalogStatus().AreUsersCurrent: // It may lack a revocation, or a new user.
		if len(s.connections) > 0 {
			return s.refuseConnection(conn, func() { s.metrics.countClose(closeStarting) })
		}
		s.metrics.countClose(closeStarting)
	default:
		socket, err := s.config.Loop.AdoptSocket(conn)
		if err != nil {
			return err
		}
		c := newConnection(s, socket)
		s.connections[c] = struct{}{}
		s.metrics.connections.Inc()
		s.readers.Add(1)
		socket.StartPooledReader(&s.readerPool, c.serve)
		return nil
	}
	resetConnection(conn)
	return nil
}

func resetConnection(conn *net.TCPConn) {
	// A reset is retried indefinitely. franz-go takes a minute of orderly closes for a TLS mismatch, and fails its records.
	_ = conn.SetLinger(0)
	conn.Close()
}

func (s *Server) removeConnection(c *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.connections, c)
	s.metrics.connections.Dec()
	s.readers.Done()
}

func (s *Server) listConnections() []*connection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.AppendSeq(make([]*connection, 0, len(s.connections)), maps.Keys(s.connections))
}

// superviseConnections closes connections that pass their deadline, and all of them while the node is
// isolated, so that clients ask another node.
func (s *Server) superviseConnections() {
	ticker := time.NewTicker(min(time.Second, s.config.Limits.IdleTimeout/4))
	defer ticker.Stop()
	for {
		_, changed := s.node.WatchTopology()
		if s.isIsolated() {
			for _, c := range s.listConnections() {
				if c.socket.expectsNoResponse.Load() { // an abort would discard its input uncounted
					c.socket.CloseWrite()
					c.stopReading()
				} else {
					c.abort(closeIsolated)
				}
			}
		}
		select {
		case <-s.ctx.Done():
			return
		case <-changed:
		case <-ticker.C:
			now := int64(time.Since(s.startTime))
			previous := s.uptime.Swap(now)
			connections := s.listConnections()
			for _, c := range connections {
				// Comparing with the previous tick makes up for the clock's age when the deadline was set.
				if c.deadline.Load() <= previous {
					c.abort(closeTimedOut)
				}
			}
			s.promptMetadataRefreshes()
			s.sampleClientLosses(connections)
			s.settleFormerCoordinators(connections)
		}
	}
}

// Close stops reading requests, writes the outstanding responses and closes every connection. Appends that
// the node has admitted must complete, so call it after the node's Stop or while the node still runs.
func (s *Server) Close() {
	s.closeOnce.Do(func() {
		s.cancel()
		connections := s.listConnections()
		for _, c := range connections {
			c.stopReading()
		}
		timer := time.AfterFunc(closeTimeout, func() {
			for _, c := range connections {
				c.socket.Close()
			}
		})
		s.readers.Wait()
		timer.Stop()
		s.readerPool.Close()
		close(s.writeQueue)
		s.background.Wait()
	})
}

// logLimited logs a warning that clients can cause at any rate.
func (s *Server) logLimited(message string, arguments ...any) {
	if s.metrics.logRate.Allow() {
		s.config.Logger.Warn(message, arguments...)
	}
}
