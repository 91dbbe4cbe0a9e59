package transport

import (
	"time"

	"pacelog/internal/ids"
)

// KeepaliveMode lets the handler take over the detection of a peer's failure. The zero value is the default.
type KeepaliveMode struct {
	// IsSendingSuspended stops the keepalives to the peer, which must have set IsTimeoutSuspended.
	IsSendingSuspended bool
	// IsTimeoutSuspended keeps a silent Control connection open, and the node ID with its process.
	IsTimeoutSuspended bool
	// IsTimeoutExtended adds overloadExtension to the timeouts of a silent connection and of its reconnection.
	// A refused dial still counts at once.
	IsTimeoutExtended bool
}

// overloadExtension is a variable for tests.
var overloadExtension = 4 * time.Second

// SetKeepaliveMode implements Network.
func (t *TCP) SetKeepaliveMode(node ids.Node, mode KeepaliveMode) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.ensurePeer(node)
	p.isKeepaliveSuspended.Store(mode.IsSendingSuspended)
	if p.timeoutExtension = 0; mode.IsTimeoutExtended {
		p.timeoutExtension = overloadExtension
	}
	if p.isTimeoutSuspended == mode.IsTimeoutSuspended {
		return
	}
	p.isTimeoutSuspended = mode.IsTimeoutSuspended
	if c := p.lanes[Control].connection; c != nil {
		_ = c.restartSilenceTimeout() // The reader notices a closed connection.
	}
}

// restartSilenceTimeout requires TCP.mutex.
func (c *connection) restartSilenceTimeout() error {
	if c.peer.isTimeoutSuspended {
		return c.conn.SetReadDeadline(time.Time{})
	}
	return c.conn.SetReadDeadline(time.Now().Add(silenceTimeout + c.peer.timeoutExtension))
}
