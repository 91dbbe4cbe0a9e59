package kafka

import (
	"net"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// A listener that is served late keeps the first commit and its close in the kernel, as a pause of the process does.
func TestUnreadCommitOfAClosedConnectionDoesNotReplaceALaterCommit(t *testing.T) {
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait) // runs after the harness has closed the server
	h := startHarness(t)
	c := h.newConsumer()
	requireCode(t, nil, c.commit(1))

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	conn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	closed := &consumer{client: newClient(t, conn), generation: -1}
	closed.send(closed.newCommit(2))
	require.NoError(t, conn.(*net.TCPConn).CloseWrite())
	waitForArrivalTolerance(t)
	requireCode(t, nil, c.commit(4))

	serving.Go(func() { _ = h.server.Serve(listener) }) // finishCommit reports a failure
	requireCode(t, nil, closed.finishCommit())
	c.requireOffset(4)
}

// waitForArrivalTolerance returns once the server can tell that the requests sent so far precede the next request.
func waitForArrivalTolerance(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports when a socket last received data")
	}
	time.Sleep(4 * arrivalTimeTolerance)
}

// runWithBlockedLoop keeps the server from reading its sockets during action.
func (h *harness) runWithBlockedLoop(action func()) {
	blocked, gate := make(chan struct{}), make(chan struct{})
	defer close(gate)
	go h.server.config.Loop.Post(func() { // an idle loop runs the task on the caller's goroutine
		close(blocked)
		<-gate
	})
	<-blocked
	action()
}

func TestUnreadCommitOfAClosedConnectionFollowsEarlierChanges(t *testing.T) {
	for name, changeOffset := range map[string]func(*consumer){
		"commit":          func(c *consumer) { requireCode(t, nil, c.commit(8)) },
		"offset deletion": func(c *consumer) { deletePartitionOffset(t, c, 0) },
		"group deletion":  func(c *consumer) { requireCode(t, nil, c.deleteGroup()) },
	} {
		for _, isFirstRequest := range []bool{false, true} {
			h := startHarness(t)
			reader, closed := h.newConsumer(), h.newConsumer()
			requireCode(t, nil, closed.commit(7))
			changeOffset(closed)
			h.runWithBlockedLoop(func() {
				if isFirstRequest {
					closed = &consumer{client: h.connect(), generation: -1}
				}
				closed.send(closed.newCommit(2))
				closeClientOutput(t, h, closed.client)
			})
			require.Zero(t, closed.finishCommit(), "after a %s, isFirstRequest=%t", name, isFirstRequest)
			reader.requireOffset(2)
		}
	}
}

func TestCloseBeforeTheRegistrationOfAnOffsetDeletionCancelsIt(t *testing.T) {
	h := startHarness(t)
	c := h.newConsumer()
	requireCode(t, nil, c.commit(4))
	request := &kmsg.OffsetDeleteRequest{
		Group: testGroup, Topics: []kmsg.OffsetDeleteRequestTopic{{Topic: testTopic, Partitions: make([]kmsg.OffsetDeleteRequestTopicPartition, 1)}},
	}
	response := h.server.coordinator.DeleteOffsets(t.Context(), request, 0, func() bool { return true }, func(string) int16 { return 0 })
	requireCode(t, kerr.RequestTimedOut, response.ErrorCode)
	c.requireOffset(4)
}
