package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConnectionWithoutKeepalivesLastsWhileItsTimeoutIsSuspended(t *testing.T) {
	connectWithoutKeepalives := func() (sender, receiver *testNode) {
		sender, receiver = newTestNode(t, 1), newTestNode(t, 2)
		connectNodes(t, sender, receiver)
		receiver.SetKeepaliveMode(1, KeepaliveMode{IsTimeoutSuspended: true})
		sender.SetKeepaliveMode(2, KeepaliveMode{IsSendingSuspended: true})
		return sender, receiver
	}
	sender, suspended := connectWithoutKeepalives()
	_, resumed := connectWithoutKeepalives()
	resumed.SetKeepaliveMode(1, KeepaliveMode{})
	resumed.waitForEvent(t, "connect 1 0", 2)

	duplicate := newTestNode(t, 1).start(suspended.address)
	duplicate.waitForLog(t, "claims node ID 1")
	require.True(t, sender.Send(2, Control, nil))
	suspended.waitForFrames(t, Control, 1)
	require.Len(t, suspended.getEvents(), 1)
}
