package node

import (
	"maps"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

// maxServedCalls bounds the calls from peers that have no reply yet. Further calls are refused.
const maxServedCalls = 1 << 15

// maxSharedPayloadBytes is the largest payload that is copied into an outbox.
const maxSharedPayloadBytes = 16 << 10

// CallResult is the answer to a Call. Err is ErrUnavailable if the request was not sent or was not
// accepted, and ErrOutcomeUnknown at the timeout.
type CallResult struct {
	Payload []byte
	Err     error
}

// CallHandler serves a method on the loop, so it starts a goroutine for anything that blocks. It calls
// reply exactly once, from any goroutine.
type CallHandler func(payload []byte, reply func([]byte))

type pendingCall struct {
	target   ids.Node
	deadline time.Duration
	done     func(CallResult)
}

type callTable struct {
	handlers    map[string]CallHandler
	pending     map[uint64]pendingCall
	lastID      uint64
	servedCount int
}

// initialize takes a random first ID, so that a reply to an earlier process matches no call.
func (t *callTable) initialize(firstID uint64) {
	t.handlers, t.pending, t.lastID = map[string]CallHandler{}, map[uint64]pendingCall{}, firstID>>1
}

// HandleCalls registers the handler of method.
func (n *Node) HandleCalls(method string, handler CallHandler) {
	n.loop.Post(func() { n.calls.handlers[method] = handler })
}

// Call sends a request to a handler on target, which may be this node.
func (n *Node) Call(target ids.Node, lane transport.Lane, method string, payload []byte, timeout time.Duration, done func(CallResult)) {
	n.loop.Post(func() { n.call(target, lane, method, payload, timeout, done) })
}

func (n *Node) call(target ids.Node, lane transport.Lane, method string, payload []byte, timeout time.Duration, done func(CallResult)) {
	n.calls.lastID++
	id := n.calls.lastID
	n.calls.pending[id] = pendingCall{target, n.now() + timeout, done}
	isSent := false
	if p := n.peers[target]; target == n.config.ID {
		isSent = n.serveCall(method, payload, func(reply []byte) { n.completeCall(id, CallResult{Payload: reply}) })
	} else if p != nil && p.link.IsAlive {
		isSent = n.sendCallMessage(p, lane, payload, func(w *wire.Writer) {
			w.PutByte(messageCall)
			w.PutUint(id)
			w.PutString(method)
		})
		if isSent && isSharingFrame(lane, payload) {
			p.outboxCallIDs = append(p.outboxCallIDs, id)
		}
	}
	if !isSent {
		n.completeCall(id, CallResult{Err: ErrUnavailable})
	}
}

// isSharingFrame reports whether a call or reply joins the replication messages of the next frame, which
// saves a write and a read per forwarded append.
func isSharingFrame(lane transport.Lane, payload []byte) bool {
	return lane == transport.Live && len(payload) <= maxSharedPayloadBytes
}

func (n *Node) sendCallMessage(p *peer, lane transport.Lane, payload []byte, putHeader func(*wire.Writer)) bool {
	if isSharingFrame(lane, payload) {
		w := n.getOutbox(p, lane)
		putHeader(w)
		w.PutBytes(payload)
		return true
	}
	var header wire.Writer
	putHeader(&header)
	header.PutCount(len(payload))
	return n.sendFrame(p.id, lane, header.Buffer, payload)
}

// settleOutboxCalls fails the calls of a live frame that was not sent, which their callers may then repeat.
func (n *Node) settleOutboxCalls(p *peer, isSent bool) {
	if !isSent {
		for _, id := range p.outboxCallIDs {
			n.loop.Post(func() { n.completeCall(id, CallResult{Err: ErrUnavailable}) })
		}
	}
	p.outboxCallIDs = p.outboxCallIDs[:0]
}

func (n *Node) serveCall(method string, payload []byte, reply func([]byte)) bool {
	handler := n.calls.handlers[method]
	if handler == nil || n.isStopped || n.calls.servedCount >= maxServedCalls {
		return false
	}
	n.calls.servedCount++
	handler(payload, func(result []byte) {
		n.loop.Post(func() {
			n.calls.servedCount--
			reply(result)
		})
	})
	return true
}

func (n *Node) handleCall(p *peer, lane transport.Lane, r *wire.Reader) {
	id, method, payload := r.GetUint(), r.GetString(), r.GetBytes()
	sendReply := func(isAccepted bool, reply []byte) {
		n.sendCallMessage(p, lane, reply, func(w *wire.Writer) {
			w.PutByte(messageReply)
			w.PutUint(id)
			w.PutBool(isAccepted)
		})
	}
	if r.Err == nil && !n.serveCall(method, payload, func(reply []byte) { sendReply(true, reply) }) {
		sendReply(false, nil)
	}
}

func (n *Node) handleReply(p *peer, r *wire.Reader) {
	id, isAccepted := r.GetUint(), r.GetBool()
	result := CallResult{Payload: r.GetBytes()}
	if !isAccepted {
		result.Err = ErrUnavailable
	}
	if r.Err == nil && n.calls.pending[id].target == p.id {
		n.completeCall(id, result)
	}
}

func (n *Node) completeCall(id uint64, result CallResult) {
	if pending, isPending := n.calls.pending[id]; isPending {
		delete(n.calls.pending, id)
		pending.done(result)
	}
}

// failCalls gives up on the calls that are past their deadline, or whose target satisfies isLost.
func (n *Node) failCalls(isLost func(target ids.Node) bool) {
	for _, id := range slices.Sorted(maps.Keys(n.calls.pending)) {
		if pending := n.calls.pending[id]; n.now() >= pending.deadline || isLost(pending.target) {
			n.completeCall(id, CallResult{Err: ErrOutcomeUnknown})
		}
	}
}
