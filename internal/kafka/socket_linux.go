package kafka

import (
	"unsafe"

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
