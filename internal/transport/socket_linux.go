package transport

import (
	"errors"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"pacelog/internal/loop"
)

// minRetransmissionTimeout replaces the kernel's 200 ms, for which one timeout would stop all commits through a peer.
// It also bounds the socket's delayed acknowledgements. A peer without it delays them for 40 ms, which would look like loss.
const minRetransmissionTimeout = 20 * time.Millisecond

// congestionControl serves the Control and Live lanes. BBR, a common default, limits a connection to four packets
// for 200 ms every 10 s, which stalls commits. Reno is the one algorithm that every kernel has. Tests replace it.
var congestionControl = "reno"

// controlSocket does nothing for a connection that has no TCP socket beneath it.
func controlSocket(conn net.Conn, control func(descriptor uintptr)) error {
	for {
		wrapper, isWrapper := conn.(interface{ NetConn() net.Conn })
		if !isWrapper {
			break
		}
		conn = wrapper.NetConn()
	}
	var socket interface{ Control(func(uintptr)) error }
	switch conn := conn.(type) {
	case *loop.Socket:
		socket = conn
	case *net.TCPConn:
		socket, _ = conn.SyscallConn() // Fails only for a nil connection.
	default:
		return nil
	}
	return socket.Control(control)
}

// supportsShortRetransmission is false before Linux 6.15.
func supportsShortRetransmission(conn net.Conn) (isSupported bool) {
	controlErr := controlSocket(conn, func(descriptor uintptr) {
		_, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US)
		isSupported = err == nil
	})
	return isSupported && controlErr == nil
}

func configureSocket(conn net.Conn, lane Lane, peerHasShortRetransmission bool) error {
	var err error
	controlErr := controlSocket(conn, func(descriptor uintptr) {
		// Data lanes have no keepalives, so the kernel ends them when data stays unacknowledged.
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(silenceTimeout.Milliseconds()))
		// Bulk keeps the host's settings. Its writer learns of free buffer space once per batch of the loop, so
		// TCP_NOTSENT_LOWAT or a small SO_SNDBUF would limit the throughput of a busy node.
		if err == nil && lane != Bulk {
			// The host can forbid the first, and Linux before 6.15 lacks the second. Either costs only latency.
			_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, congestionControl)
			if peerHasShortRetransmission {
				_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(minRetransmissionTimeout.Microseconds()))
			}
		}
	})
	return errors.Join(controlErr, err)
}
