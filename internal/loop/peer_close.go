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

// maxACKDelay is the longest time for which Linux delays an ACK.
const maxACKDelay = 200 * time.Millisecond

// WaitForDelayedClose belongs between reading a command's last byte and IsClosedByPeer. After a retransmission timeout,
// TCP withholds a queued FIN until the data is acknowledged, so this sends the pending ACK and sleeps for two round
// trips. control provides the socket's descriptor, which is not held during the sleep.
func WaitForDelayedClose(control func(action func(descriptor uintptr)) error) {
	var roundTripTime, idleTime time.Duration
	err := control(func(descriptor uintptr) {
		sendPendingACK(int(descriptor))
		roundTripTime, idleTime = getSocketTimes(int(descriptor))
	})
	if err == nil {
		time.Sleep(getCloseDelay(roundTripTime, idleTime))
	}
}

// getCloseDelay deducts the time since the last input was acknowledged, so that pipelined commands do not each wait.
func getCloseDelay(roundTripTime, idleTime time.Duration) time.Duration {
	delay := min(minCloseDelay+2*roundTripTime, maxCloseDelay)
	return max(0, delay-max(0, idleTime-maxACKDelay))
}

// IsClosedByPeer reports whether the other end has closed or reset a socket, also if unread input precedes that.
func IsClosedByPeer(descriptor uintptr) bool {
	events := []unix.PollFd{{Fd: int32(descriptor), Events: peerCloseEvent}}
	readyCount, err := unix.Poll(events, 0)
	return err == nil && readyCount > 0
}
