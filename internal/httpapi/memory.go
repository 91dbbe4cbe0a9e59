package httpapi

import (
	"context"
	"net/http"
	"sync"
	"time"

	"pacelog/internal/memory"
)

// nodeOwner is the owner of work for another node or for a shared index.
const nodeOwner = 0

// exchange is one request's reservation, and the deadlines of its body and its response.
type exchange struct {
	memory.Reservation
	server *Server
	owner  uint64 // see GetOwner
	// controller is nil for a request that another node has forwarded, which transfers nothing.
	controller *http.ResponseController
	// timeout bounds each wait for memory.
	timeout time.Duration
	// isMultiplexed is set for an HTTP/2 response, which can stall although its socket does not.
	isMultiplexed bool

	mutex                sync.Mutex // keeps an extension of a deadline from undoing AbortTransfer
	isSending, isAborted bool
}

func (s *Server) newExchange(budget *memory.Budget, owner uint64, w http.ResponseWriter, timeout time.Duration) *exchange {
	e := &exchange{server: s, owner: owner, timeout: timeout}
	if w != nil {
		e.controller = http.NewResponseController(w)
	}
	e.Reservation = budget.NewReservation(e)
	return e
}

// GetOwner implements memory.OwnedClient.
func (e *exchange) GetOwner() uint64 { return e.owner }

// PrepareToWait implements memory.Client.
func (e *exchange) PrepareToWait() (context.Context, func()) {
	ctx, cancel := context.WithTimeout(e.server.stopContext, e.timeout)
	if !e.server.memoryWaiters.addWaiter(e.owner) {
		cancel()
	}
	return ctx, func() {
		e.server.memoryWaiters.removeWaiter(e.owner)
		cancel()
	}
}

// AbortTransfer implements memory.Client. An aborted upload can still be told why.
func (e *exchange) AbortTransfer() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isAborted = true
	setDeadline := e.controller.SetReadDeadline
	if e.isSending {
		setDeadline = e.controller.SetWriteDeadline
	}
	_ = setDeadline(time.Unix(1, 0)) // An error means that the connection is closed already.
}

// extendDeadline gives the client Limits.StallTimeout to make progress in one direction.
func (e *exchange) extendDeadline(isSending bool) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isAborted {
		return memory.ErrRevoked
	}
	limits, now := &e.server.config.Limits, time.Now()
	if e.isSending = isSending; isSending && e.isMultiplexed {
		return e.controller.SetWriteDeadline(now.Add(limits.StallTimeout))
	} else if isSending {
		return e.controller.SetWriteDeadline(time.Time{}) // connection.writeUntilStalled detects a stall
	}
	// net/http counts the time for the response from the request's header.
	if err := e.controller.SetWriteDeadline(now.Add(limits.getResponseTimeout())); err != nil {
		return err
	}
	return e.controller.SetReadDeadline(now.Add(limits.StallTimeout))
}

// reserveBytes makes the reservation cover payloadBytes and the request's overhead.
func (e *exchange) reserveBytes(payloadBytes int) *apiError {
	return convertMemoryError(e.Resize(payloadBytes + requestOverheadBytes))
}

// admitWaitingRead admits a tail or a long poll, which releases the mark when it ends.
func (e *exchange) admitWaitingRead() (mark *memory.IdleMark, failure *apiError) {
	if failure := e.reserveBytes(0); failure != nil {
		return nil, failure
	}
	mark, isMarked := e.TryMarkIdle()
	if !isMarked {
		return nil, newWaitingReadsError()
	}
	return mark, nil
}

func newWaitingReadsError() *apiError {
	return newError(errOverloaded, "this node has as many tails and reads with wait_ms as its memory-limit allows")
}

// TryGrow adds the request's overhead to Reservation.TryGrow. It implements node.ReadMemory.
func (e *exchange) TryGrow(payloadBytes int) bool {
	return e.Reservation.TryGrow(payloadBytes + requestOverheadBytes)
}

// sendBody writes data, which the reservation covers.
func (e *exchange) sendBody(w http.ResponseWriter, data []byte) error {
	// An abort must fail the connection's writes from the start, or a truncated body would look complete.
	if err := e.extendDeadline(true); err != nil {
		return err
	}
	return e.Send(func(parts ...[]byte) error {
		for _, part := range parts {
			if err := e.writePart(w, part); err != nil {
				return err
			}
		}
		return e.extendDeadline(true)
	}, data)
}

func convertMemoryError(err error) *apiError {
	if err == nil {
		return nil
	}
	return newError(errOverloaded, "%v", err)
}

// estimateAdminBytes covers an admin request's body while it is buffered and decoded.
func estimateAdminBytes(r *http.Request) int {
	const expansion, maxBodyBytes = 3, 64 << 20
	if r.ContentLength < 0 {
		return expansion * maxBodyBytes
	}
	return expansion * int(min(r.ContentLength, maxBodyBytes))
}
