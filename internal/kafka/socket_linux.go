package kafka

import (
	"encoding/binary"
	"net"
	"time"
	"unsafe"

	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sys/unix"

	"pacelog/internal/loop"
)

// hasQueuedPackets reports whether packets of socket wait in a queueing discipline or a device.
func hasQueuedPackets(socket *loop.Socket) bool {
	var counters [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(counters))
	// After an error the counters stay 0, as for a closed socket.
	_ = socket.Control(func(descriptor uintptr) {
		_, _, _ = unix.Syscall6(unix.SYS_GETSOCKOPT, descriptor, unix.SOL_SOCKET, unix.SO_MEMINFO,
			uintptr(unsafe.Pointer(&counters)), uintptr(unsafe.Pointer(&size)), 0)
	})
	return counters[unix.SK_MEMINFO_WMEM_ALLOC] > 0
}

// isOutputAcknowledged reports whether the client's host has received everything that was written to socket.
func isOutputAcknowledged(socket *loop.Socket) (isAcknowledged bool) {
	_ = socket.Control(func(descriptor uintptr) { // a closed socket yields false
		byteCount, err := unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
		isAcknowledged = err == nil && byteCount == 0
	})
	return isAcknowledged
}

// abandonedHandshakeMillis is the wait in the listener's queue after which a close is no half-close.
const abandonedHandshakeMillis = 500

// isHandshakeAbandoned reports that a client has sent nothing but ApiVersions, and has given up before conn was accepted.
// A node that answered such connections would stay too far behind to reach one whose client still waits.
func isHandshakeAbandoned(conn *net.TCPConn) (isAbandoned bool) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return false
	}
	_ = raw.Control(func(descriptor uintptr) { // a closed socket yields false
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil || info.State == unix.BPF_TCP_ESTABLISHED || info.Last_data_recv < abandonedHandshakeMillis {
			return
		}
		const sizeBytes = 4
		var input [256]byte
		byteCount, _, _ := unix.Recvfrom(int(descriptor), input[:], unix.MSG_PEEK|unix.MSG_DONTWAIT)
		isAbandoned = byteCount >= sizeBytes+minHeaderBytes && byteCount < len(input) &&
			int(binary.BigEndian.Uint32(input[:])) == byteCount-sizeBytes && getKey(input[sizeBytes:]) == kmsg.ApiVersions
	})
	return isAbandoned
}

// getSegmentCounters returns false for a closed socket.
func getSegmentCounters(socket *loop.Socket) (counters segmentCounters, isKnown bool) {
	_ = socket.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			counters, isKnown = segmentCounters{sent: info.Data_segs_out, retransmitted: info.Total_retrans}, true
		}
	})
	return counters, isKnown
}

// getInputIdleDuration returns for how long socket has received no data, or 0 if that is unknown. A close is no data.
func getInputIdleDuration(socket *loop.Socket) (duration time.Duration) {
	_ = socket.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			duration = time.Duration(info.Last_data_recv) * time.Millisecond
		}
	})
	return duration
}
