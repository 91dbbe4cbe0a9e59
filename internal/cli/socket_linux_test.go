package cli

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSocketReportsItsBacklogAndItsAcknowledgedBytes(t *testing.T) {
	t.Parallel()
	const sentBytes = 32 << 20 // more than the peer's receive buffer takes
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	socket, err := new(connectionFlags).dialSocket(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	defer socket.Close()
	peer, err := listener.Accept()
	require.NoError(t, err)
	defer peer.Close()
	require.False(t, inspectSocket(socket, getSocketSendProgress).hasBacklog)

	go func() { _, _ = socket.Write(make([]byte, sentBytes)) }() // after a failure, the waits below fail
	require.Eventually(t, func() bool { return inspectSocket(socket, getSocketSendProgress).hasBacklog }, time.Minute, time.Millisecond)
	require.NoError(t, peer.SetReadDeadline(time.Now().Add(time.Minute)))
	_, err = io.CopyN(io.Discard, peer, sentBytes)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		progress := inspectSocket(socket, getSocketSendProgress)
		return !progress.hasBacklog && progress.acknowledgedBytes >= sentBytes
	}, time.Minute, time.Millisecond)
}
