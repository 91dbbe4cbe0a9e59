package kafka

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/loop"
	"pacelog/internal/memory"
	"pacelog/internal/node"
)

// Errors that close a connection and are logged, unlike those of the network.
var (
	errBadRequest  = errors.New("bad request")
	errLoginFailed = errors.New("login failed")
)

// errResponseNotSent ends a connection between two requests, so its remaining input is still readable.
var errResponseNotSent = errors.New("the response was not sent")

// connection is one client. Fields without a note belong to its reader, which runs serve.
type connection struct {
	server *Server
	socket *socket
	// clientAddress is the remote address, or the one that a trusted proxy has named. It is fixed before the first request.
	clientAddress netip.AddrPort
	// stream and output are the socket, or TLS on top of it.
	stream io.Reader
	output io.Writer
	// deadline is the server's uptime at which the connection is aborted.
	deadline                 atomic.Int64
	isAborted                atomic.Bool
	isReadingStopped         atomic.Bool
	isHealthProbe            bool
	sizeField, keyAndVersion [4]byte
	receivedSizeBytes        int    // of sizeField, by readRequestStart
	hasStarted               bool   // the preamble and the TLS handshake are done
	clientID                 string // of the latest request
	software                 string // see clientTable
	profile                  atomic.Pointer[clientProfile]
	hasPreferredReplica      bool // the last Fetch response named one
	handledNotice            atomic.Pointer[failureNotice]
	versions                 topicVersions
	lostMembership           *lostMembership
	serverWaitDepth          int           // see beginServerWait
	serverWaitStart          time.Time     // of the outermost server wait
	serverDelay              time.Duration // the sum of the server waits that have delayed the current request

	principal           *auth.Principal // nil until authenticated
	owner               atomic.Uint64   // of principal, for any goroutine
	conversation        *auth.Conversation
	mayLoginBeOutdated  bool
	stopRevocationWatch func()
	// permit is that of the current request other than Produce, or nil.
	permit *auth.Permit
	// isChangingOwnLogin lets the current request be answered although it revokes principal. The watch reads it.
	isChangingOwnLogin atomic.Bool

	appendStream         node.Stream
	refused              refusedSequences
	skipped              skippedSequences
	redirects            redirectPeriod // shared with the writers
	losses               lossSample
	pendingAppends       []*node.AppendRequest // parsed from the current read, not yet passed to the node
	responses            responseQueue         // shared with the node's loop and the writers
	hasProduced          bool
	needsMetadataRefresh atomic.Bool // see scheduleMetadataRefresh

	// The reservations of the current request. An admitted Produce takes the bytes of appendMemory with it.
	appendMemory, requestMemory, responseMemory memory.Reservation
	hasRequestMemory                            bool // the current request exceeds unreservedRequestBytes
	// sessionMemory covers fetchSession between requests too.
	sessionMemory memory.Reservation
	fetchSession  fetchSession
	fetchTurn     fetchTurn
	// transactionalProduceTime is when the connection last carried a transactional batch.
	transactionalProduceTime time.Duration
	lastOpenCommitTime       time.Duration // see getCommitArrival
	coordinatorUse           atomic.Pointer[coordinatorUse]
	settledTime              atomic.Int64 // by the loop's clock; see settleFormerCoordinators
	// uploadMemory is the reservation that is receiving a request of uploadBytes, or nil.
	uploadMemory *memory.Reservation
	uploadBytes  int
}

func newConnection(server *Server, conn *loop.Socket) *connection {
	c := &connection{server: server}
	c.versions.accepted, c.versions.openTime = server.node.GetCommandVersion(), server.config.Loop.Now()
	c.versions.users = controller.NewConnectionVersion(c.versions.accepted)
	c.handledNotice.Store(server.notifier.latest.Load())
	c.setClientAddress(conn.RemoteAddr().(*net.TCPAddr).AddrPort())
	c.appendMemory = server.config.Memory.Appends.NewReservation(uploadClient{c})
	c.requestMemory = server.config.Memory.Requests.NewReservation(uploadClient{c})
	c.responseMemory = server.config.Memory.Responses.NewReservation(c)
	c.sessionMemory = server.config.Memory.FetchSessions.NewReservation(c)
	c.socket = &socket{Socket: conn, onInputDrained: c.handleInputDrained, totalRetainedBytes: &server.retainedInputBytes}
	c.stream, c.output = c.socket, conn
	c.responses.changed.L = &c.responses.mutex
	if server.config.Authenticator == nil {
		c.principal = auth.Anonymous
	}
	c.setDeadline(loginTimeout)
	return c
}

// serve returns whenever it would wait between two requests, so that an idle connection holds no stack.
func (c *connection) serve() {
	var err error
	if !c.hasStarted {
		c.hasStarted = true
		if err = c.readPreamble(); err == nil {
			err = c.startTLS()
		}
	}
	for err == nil {
		err = c.serveRequest()
	}
	if !errors.Is(err, errReaderSuspended) {
		c.finishServing(err)
		c.server.removeConnection(c)
	}
}

func (c *connection) finishServing(err error) {
	if errors.Is(err, errResponseNotSent) && c.principal != nil {
		c.drainRequests()
	}
	c.closeFetchSession()
	c.submitAppends()
	c.socket.LeaveLoop()
	c.responses.waitUntilEmpty()
	if c.stopRevocationWatch != nil {
		c.stopRevocationWatch()
	}
	if errors.Is(err, errBadRequest) {
		c.reportFailure(closeBadRequest, err)
	} else if errors.Is(err, errLoginFailed) {
		c.auditFailedLogin(err)
		c.reportFailure(closeLoginFailed, err)
	} else if errors.Is(err, errOutdatedConnection) || errors.Is(err, errOutdatedEndTxn) {
		c.reportFailure(closeOutdatedVersion, err)
	}
	c.reportDroppedRecords()
	c.socket.closeGracefully()
}

func (c *connection) reportFailure(reason string, err error) {
	c.server.metrics.countClose(reason)
	c.server.logLimited("closed a Kafka connection", "address", c.clientAddress.String(), "client_id", c.clientID, "error", err)
}

// abort closes the connection without writing outstanding responses. Any goroutine may call it.
func (c *connection) abort(reason string) {
	c.countAbort(reason)
	c.socket.Close()
}

// countAbort counts only the first reason of a connection.
func (c *connection) countAbort(reason string) {
	if !c.isAborted.Swap(true) {
		c.server.metrics.countClose(reason)
	}
}

// abortWithReset is abort with a TCP reset. franz-go retries that, but may fail its records after an orderly close.
func (c *connection) abortWithReset(reason string) {
	c.socket.resetOnClose()
	c.abort(reason)
}

// stopReading makes the connection close after it has answered the requests that it has received.
func (c *connection) stopReading() {
	c.isReadingStopped.Store(true)
	c.socket.expireReadDeadline()
}

// restoreReadDeadline undoes expireReadDeadline, but not stopReading.
func (c *connection) restoreReadDeadline() {
	_ = c.socket.SetReadDeadline(time.Time{}) // the next read reports a closed socket
	if c.isReadingStopped.Load() {
		c.socket.expireReadDeadline()
	}
}

func (c *connection) setDeadline(timeout time.Duration) {
	c.deadline.Store(c.server.uptime.Load() + int64(timeout))
}

// extendDeadline is setDeadline, except that nothing extends the time to log in.
func (c *connection) extendDeadline(timeout time.Duration) {
	if c.principal != nil {
		c.setDeadline(min(timeout, c.server.config.Limits.IdleTimeout))
	}
}

// prepareToBlock precedes every wait for the server. The connection is exempt from its deadline meanwhile.
func (c *connection) prepareToBlock() {
	c.submitAppends()
	c.socket.LeaveLoop()
	c.socket.retainInput()
	c.suspendDeadline()
}

// beginServerWait and endServerWait enclose a delay of the unread requests, and may nest.
func (c *connection) beginServerWait() {
	if c.serverWaitDepth++; c.serverWaitDepth == 1 {
		c.serverWaitStart = time.Now()
	}
}

func (c *connection) endServerWait() {
	if c.serverWaitDepth--; c.serverWaitDepth == 0 {
		c.serverDelay += time.Since(c.serverWaitStart)
	}
}

func (c *connection) suspendDeadline() {
	if c.principal != nil {
		c.deadline.Store(math.MaxInt64)
	}
}

func (c *connection) startTLS() error {
	if c.server.config.TLS == nil {
		return nil
	}
	if int(c.server.handshakeCount.Load()) >= handshakesPerSlot*cap(c.server.cpuSlots) {
		c.abortWithReset(closeConnectionLimit)
		c.server.logLimited("refused a Kafka connection because too many TLS handshakes are waiting")
		return net.ErrClosed
	}
	stream := tls.Server(c.socket, c.server.config.TLS)
	c.stream, c.output, c.socket.cpuSlots = stream, stream, c.server.cpuSlots
	c.socket.LeaveLoop()
	c.server.handshakeCount.Add(1)
	c.server.cpuSlots <- struct{}{}
	c.server.handshakeCount.Add(-1)
	err := io.EOF
	if !c.socket.isClosedByClient() { // it may have given up during that wait
		err = stream.Handshake()
	}
	<-c.server.cpuSlots
	c.socket.cpuSlots = nil
	switch {
	case errors.Is(err, io.EOF): // a port probe
		return err
	case err != nil:
		return fmt.Errorf("%w: TLS handshake: %w", errLoginFailed, err)
	}
	if authenticator := c.server.config.Authenticator; authenticator != nil {
		state := stream.ConnectionState()
		if principal := authenticator.GetCertificatePrincipal(&state); principal != nil {
			c.setPrincipal(principal)
		}
	}
	return nil
}

// GetOwner implements memory.OwnedClient.
func (c *connection) GetOwner() uint64 { return c.owner.Load() }

func (c *connection) setPrincipal(principal *auth.Principal) {
	if c.stopRevocationWatch != nil {
		c.stopRevocationWatch()
	}
	c.principal = principal
	c.owner.Store(principal.Owner)
	c.stopRevocationWatch = c.server.config.Authenticator.WatchRevocation(principal, func() {
		if c.isChangingOwnLogin.Load() {
			c.stopReading() // closeIfRevoked refuses the requests that follow
		} else {
			c.abort(closeRevoked)
		}
	})
}

// waitForBacklog leaves the requests of a backlogged client in its socket until its earlier ones are answered.
func (c *connection) waitForBacklog() {
	if c.appendStream.IsBacklogged() && c.responses.getCost() > maxBackloggedInflightBytes {
		c.prepareToBlock()
		c.beginServerWait()
		c.responses.waitForCost(maxBackloggedInflightBytes)
		c.endServerWait()
		if len(c.socket.unread) == 0 && !c.socket.hasKernelInput() {
			c.serverDelay = 0 // no request has waited
		}
	}
}

func (c *connection) serveRequest() error {
	c.serverDelay = 0
	c.waitForBacklog()
	c.extendDeadline(math.MaxInt64)
	if err := c.readRequestStart(); err != nil {
		return err
	}
	frame, reserved, err := c.readFrame()
	if err != nil {
		return err
	}
	c.socket.ChargeTurn(requestTurnBytes)
	c.noteRequest()
	if err := c.closeIfRevoked(); err != nil {
		if reserved != nil {
			reserved.Release()
		}
		return err
	}
	if c.principal != nil && getKey(frame) == kmsg.Produce {
		if hasAcksZero(frame) {
			c.socket.expectsNoResponse.Store(true)
		} else if c.isProduceAbandoned(frame) {
			return c.discardAbandonedRequests()
		}
		return c.admitProduce(frame, reserved.Detach())
	}
	if c.hasRequestMemory = reserved != nil; c.hasRequestMemory {
		defer reserved.Release()
	}
	if key := getKey(frame); key != kmsg.Fetch && key != kmsg.ApiVersions || !c.responses.isEmpty() {
		c.prepareToBlock()
		c.beginServerWait()
		c.responses.waitUntilEmpty()
		c.endServerWait()
	}
	if c.responses.dropCause != nil {
		return nil // The output is closed. A failed write would discard the batches with acks=0 that follow.
	}
	return c.dispatch(frame)
}
