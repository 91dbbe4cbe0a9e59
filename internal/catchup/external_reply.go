package catchup

import (
	"slices"
	"time"

	"pacelog/internal/ids"
)

// externalStream is the stream in the receipt of an externalReply. No receiver opens it, so earlier releases ignore
// such a receipt.
const externalStream = 0

// externalReply holds catch-up bytes that leave outside the engine's protocol. A peer awaits one per group.
type externalReply struct {
	peer     ids.Node
	group    ids.Group
	bytes    int64
	deadline time.Duration // of the wait for the window, and then for the receipt
	payload  []byte        // until it is sent
	send     func([]byte)
}

// QueueExternalReply calls send with payload once the send window has room for it, ahead of the streams, or with nil
// after deadline. The bytes count until the peer's SendExternalReceipt, ReleaseExternalReply or receiptTimeout.
func (e *Engine) QueueExternalReply(peer ids.Node, group ids.Group, payload []byte, deadline time.Duration, send func([]byte)) {
	e.sender.queuedReplies = append(e.sender.queuedReplies, externalReply{peer, group, int64(len(payload)), deadline, payload, send})
	e.sender.serveRequests()
}

// SendExternalReceipt tells source that its reply for group has left the network.
func (e *Engine) SendExternalReceipt(source ids.Node, group ids.Group) {
	e.sendMessage(source, message{kind: kindReceipt, group: group, stream: externalStream})
}

// ReleaseExternalReply acts as a receipt from peer, which asks for group. A peer has at most two requests at a time, and
// replies arrive in order, so that also confirms all its other replies but the newest.
func (e *Engine) ReleaseExternalReply(peer ids.Node, group ids.Group) {
	remainingCount := 0
	for _, reply := range e.sender.sentReplies {
		if reply.peer == peer {
			remainingCount++
		}
	}
	e.sender.releaseExternalReplies(func(reply externalReply) bool {
		if reply.peer == peer {
			remainingCount--
		}
		return reply.peer == peer && remainingCount > 0
	})
	e.sender.releaseExternalReply(peer, group)
}

func (s *sender) releaseExternalReply(peer ids.Node, group ids.Group) {
	s.releaseExternalReplies(func(reply externalReply) bool { return reply.peer == peer && reply.group == group })
	s.serveRequests()
}

func (s *sender) releaseExternalReplies(isSelected func(externalReply) bool) {
	s.sentReplies = slices.DeleteFunc(s.sentReplies, func(reply externalReply) bool {
		isReleased := isSelected(reply)
		if isReleased {
			s.window.usedBytes -= reply.bytes
		}
		return isReleased
	})
}

// sendExternalReplies returns false if one still waits.
func (s *sender) sendExternalReplies() bool {
	for len(s.queuedReplies) > 0 {
		reply, now := s.queuedReplies[0], s.loop.Now()
		isExpired := now > reply.deadline
		if !isExpired && !s.window.hasRoom(reply.bytes) {
			return false
		}
		s.queuedReplies = slices.Delete(s.queuedReplies, 0, 1)
		if isExpired {
			reply.send(nil)
			continue
		}
		s.sentReplies = append(s.sentReplies, externalReply{peer: reply.peer, group: reply.group, bytes: reply.bytes, deadline: now + receiptTimeout})
		s.window.usedBytes += reply.bytes
		s.sentBytes += reply.bytes
		reply.send(reply.payload)
	}
	return true
}
