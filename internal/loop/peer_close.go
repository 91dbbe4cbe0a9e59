package loop

import "golang.org/x/sys/unix"

// IsClosedByPeer reports whether the other end has closed or reset a socket, also if unread input precedes that.
func IsClosedByPeer(descriptor uintptr) bool {
	events := []unix.PollFd{{Fd: int32(descriptor), Events: peerCloseEvent}}
	readyCount, err := unix.Poll(events, 0)
	return err == nil && readyCount > 0
}
