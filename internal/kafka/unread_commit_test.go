package kafka

import (
	"fmt"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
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
	requireCode(t, nil, c.commit(4))

	serving.Go(func() { _ = h.server.Serve(listener) }) // finishCommit reports a failure
	closed.finishCommit()
	if offset := c.fetchOffset().Offset; offset != 4 {
		err = fmt.Errorf("the offset is %d, expected 4", offset)
	}
	expectedtest.RequireFailure(t, err, "the offset is 2")
}
