package loop

import (
	"time"

	"golang.org/x/sys/unix"
)

// The bounds of WaitForDelayedClose.
const (
	minCloseDelay = 5 * time.Millisecond
	maxCloseDelay = 250 * time.Millisecond
)

// WaitForDelayedClose belongs between reading a command's last byte and IsClosedByPeer. After a retransmission timeout,
// TCP withholds a queued FIN until the data is acknowledged, so this sends the pending ACK and sleeps for two round
// trips. control provides the socket's descriptor, which is not held during the sleep.
func WaitForDelayedClose(control func(action func(descriptor uintptr)) error) {
	var roundTripTime time.Duration
	err := control(func(descriptor uintptr) {
		sendPendingACK(int(descriptor))
		roundTripTime = getRoundTripTime(int(descriptor))
	})
	if err == nil {
		time.Sleep(min(minCloseDelay+2*roundTripTime, maxCloseDelay))
	}
}

// IsClosedByPeer reports whether the other end has closed or reset a socket, also if unread input precedes that.
func IsClosedByPeer(descriptor uintptr) bool {
	events := []unix.PollFd{{Fd: int32(descriptor), Events: peerCloseEvent}}
	readyCount, err := unix.Poll(events, 0)
	return err == nil && readyCount > 0
}
