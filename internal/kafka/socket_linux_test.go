package kafka

import (
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sys/unix"
)

func TestIdleClientOfAClosedServerGetsItsResponsesAndAReset(t *testing.T) {
	h := startHarness(t)
	conn, err := net.Dial("tcp", h.address)
	require.NoError(t, err)
	rawConn, err := conn.(syscall.Conn).SyscallConn()
	require.NoError(t, err)
	c, request, held := newClient(t, conn), newProduce(9, testTopic, 0, buildBatch(1)), h.node.holdAppends()
	c.send(request)
	h.node.commit(<-held)
	h.server.Close()

	require.Eventually(t, func() (isReset bool) {
		return rawConn.Control(func(descriptor uintptr) {
			code, err := unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_ERROR)
			isReset = err == nil && unix.Errno(code) == unix.EPIPE
		}) == nil && isReset
	}, testTimeout, pollInterval)
	requireCode(t, nil, receive[*kmsg.ProduceResponse](c, request).Topics[0].Partitions[0].ErrorCode)
}
