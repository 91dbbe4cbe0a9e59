package rpc

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/node/peers"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

// maxServedCalls bounds the calls from peers that have no reply yet. Further calls are refused.
const maxServedCalls = 1 << 15

// maxSharedPayloadBytes is the largest payload that is copied into an outbox.
const maxSharedPayloadBytes = 16 << 10

// Result is the answer to a Call. Err is ErrUnavailable if the request was not sent or was not
// accepted, and ErrOutcomeUnknown at the timeout.
type Result struct {
	Payload []byte
	Err     error
}

// Handler serves a method on the loop, so it starts a goroutine for anything that blocks. It calls
// reply exactly once, from any goroutine. Only a call without effects may have a reply above maxSharedPayloadBytes,
// because a full Bulk lane turns that into a refusal.
type Handler func(payload []byte, reply func([]byte))

// PeerHandler is a Handler that needs to know the calling node.
type PeerHandler func(caller ids.Node, payload []byte, reply func([]byte))

type pendingCall struct {
	target   ids.Node
	deadline time.Duration
	done     func(Result)
}

// HandleCalls registers the handler of method.
func (e *Endpoint) HandleCalls(method string, handler Handler) {
	e.Loop.Post(func() { e.RegisterHandler(method, handler) })
}

// Call sends a request to a handler on target, which may be this node.
func (e *Endpoint) Call(
	target ids.Node, lane transport.Lane, method string, payload []byte, timeout time.Duration, done func(Result),
) {
	e.Loop.Post(func() { e.StartCall(target, lane, method, payload, timeout, done) })
}

// StartCall is Call on the loop.
func (e *Endpoint) StartCall(
	target ids.Node, lane transport.Lane, method string, payload []byte, timeout time.Duration, done func(Result),
) {
	e.lastID++
	id := e.lastID
	e.pending[id] = pendingCall{target, e.Now() + timeout, done}
	isSent := false
	if p := e.Peers.FindPeer(target); target == e.Config.ID {
		isSent = e.serveCall(target, method, payload, func(reply []byte) { e.completeCall(id, Result{Payload: reply}) })
	} else if p != nil && p.Link.IsAlive {
		isSent = e.sendCallMessage(p, lane, payload, func(w *wire.Writer) {
			w.PutByte(peers.MessageCall)
			w.PutUint(id)
			w.PutString(method)
		})
		if isSent && isSharingFrame(lane, payload) {
			getPeerState(p).outboxCallIDs = append(getPeerState(p).outboxCallIDs, id)
		}
	}
	if !isSent {
		e.completeCall(id, Result{Err: nodeerr.ErrUnavailable})
	}
}

// isSharingFrame reports whether a call or reply joins the replication messages of the next frame, which
// saves a write and a read per forwarded append.
func isSharingFrame(lane transport.Lane, payload []byte) bool {
	return lane == transport.Live && len(payload) <= maxSharedPayloadBytes
}

func (e *Endpoint) sendCallMessage(
	p *peers.Peer, lane transport.Lane, payload []byte, putHeader func(*wire.Writer),
) bool {
	if isSharingFrame(lane, payload) {
		w := e.Peers.OpenOutbox(p, lane)
		putHeader(w)
		w.PutBytes(payload)
		return true
	}
	var header wire.Writer
	putHeader(&header)
	header.PutCount(len(payload))
	return e.Peers.SendFrame(p.ID, lane, header.Buffer, payload)
}

// SettleOutboxCalls fails the calls of a live frame that was not sent, which their callers may then repeat.
func (e *Endpoint) SettleOutboxCalls(p *peers.Peer, isSent bool) {
	state := getPeerState(p)
	if !isSent {
		for _, id := range state.outboxCallIDs {
			e.Loop.Post(func() { e.completeCall(id, Result{Err: nodeerr.ErrUnavailable}) })
		}
	}
	state.outboxCallIDs = state.outboxCallIDs[:0]
}

func (e *Endpoint) serveCall(caller ids.Node, method string, payload []byte, reply func([]byte)) bool {
	handler := e.handlers[method]
	if handler == nil || e.IsStopped() || e.servedCount >= maxServedCalls {
		return false
	}
	e.servedCount++
	handler(caller, payload, func(result []byte) {
		e.Loop.Post(func() {
			e.servedCount--
			reply(result)
		})
	})
	return true
}

func (e *Endpoint) HandleCall(p *peers.Peer, lane transport.Lane, r *wire.Reader) {
	id, method, payload := r.GetUint(), r.GetString(), r.GetBytes()
	sendReply := func(isAccepted bool, reply []byte) {
		putHeader := func(w *wire.Writer) {
			w.PutByte(peers.MessageReply)
			w.PutUint(id)
			w.PutBool(isAccepted)
		}
		// Without an answer on another lane, the caller would wait for its whole timeout.
		if !e.sendCallMessage(p, lane, reply, putHeader) && lane == transport.Bulk {
			if len(reply) > maxSharedPayloadBytes {
				isAccepted, reply = false, nil
			}
			e.sendCallMessage(p, transport.Live, reply, putHeader)
		}
	}
	if r.Err == nil && !e.serveCall(p.ID, method, payload, func(reply []byte) { sendReply(true, reply) }) {
		sendReply(false, nil)
	}
}

func (e *Endpoint) HandleReply(p *peers.Peer, r *wire.Reader) {
	id, isAccepted := r.GetUint(), r.GetBool()
	result := Result{Payload: r.GetBytes()}
	if !isAccepted {
		result.Err = nodeerr.ErrUnavailable
	}
	if r.Err == nil && e.pending[id].target == p.ID {
		e.completeCall(id, result)
	}
}

func (e *Endpoint) completeCall(id uint64, result Result) {
	if pending, isPending := e.pending[id]; isPending {
		delete(e.pending, id)
		pending.done(result)
	}
}

// FailCalls gives up on the calls that are past their deadline, or whose target satisfies isLost.
func (e *Endpoint) FailCalls(isLost func(target ids.Node) bool) {
	for _, id := range slices.Sorted(maps.Keys(e.pending)) {
		if pending := e.pending[id]; e.Now() >= pending.deadline || isLost(pending.target) {
			e.completeCall(id, Result{Err: nodeerr.ErrOutcomeUnknown})
		}
	}
}

// RegisterHandler is HandleCalls on the loop.
func (e *Endpoint) RegisterHandler(method string, handler Handler) {
	e.RegisterPeerHandler(method, func(_ ids.Node, payload []byte, reply func([]byte)) { handler(payload, reply) })
}

// RegisterPeerHandler is RegisterHandler for a PeerHandler.
func (e *Endpoint) RegisterPeerHandler(method string, handler PeerHandler) {
	e.handlers[method] = handler
}

// TickCalls fails the calls that are past their deadline.
func (e *Endpoint) TickCalls() {
	if e.IsDue(100*time.Millisecond, 0) {
		e.FailCalls(func(ids.Node) bool { return false })
	}
}

// EncodeJSON panics unless value is plain data.
func EncodeJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("node: encode %T: %v", value, err))
	}
	return encoded
}
