package httpapi

import (
	"cmp"
	"time"

	"golang.org/x/sync/semaphore"

	"pacelog/internal/batch"
)

const (
	maxHeaderBytes          = 16 << 10
	headerTimeout           = 10 * time.Second
	maxStreamsPerConnection = 250
	// maxBatchBodyBytes holds the largest batch in base64, with room for the JSON around it.
	maxBatchBodyBytes = 2 * batch.MaxBytes
	maxBatchRecords   = 50_000
	// requestOverheadBytes is charged per request for its goroutine and buffers, which bounds their number.
	requestOverheadBytes = 16 << 10

	defaultTimeout = 5 * time.Second
	maxWait        = 30 * time.Second // of the timeout_ms and wait_ms parameters
	adminTimeout   = 30 * time.Minute
	closeTimeout   = 2 * time.Second

	defaultReadBytes = 1 << 20
	maxReadBytes     = 8 << 20
)

// Limits bounds what clients can make a server hold. A zero field selects its default.
type Limits struct {
	// MaxConnections is the number of open connections past which requests on new ones get 503.
	MaxConnections int
	// MaxInflightBytes bounds the memory of pending appends, and separately that of pending reads and
	// tails. Past it, requests get 429.
	MaxInflightBytes int64
	// IdleTimeout closes a connection without requests.
	IdleTimeout time.Duration
	// StallTimeout is the time that a client has to send a request or to receive a response.
	StallTimeout time.Duration
}

func (l *Limits) fillDefaults() {
	l.MaxConnections = cmp.Or(l.MaxConnections, 10_000)
	l.MaxInflightBytes = cmp.Or(l.MaxInflightBytes, 64<<20)
	l.IdleTimeout = cmp.Or(l.IdleTimeout, 10*time.Minute)
	l.StallTimeout = cmp.Or(l.StallTimeout, 30*time.Second)
}

// reservation is one request's part of a memory budget.
type reservation struct {
	budget    *semaphore.Weighted
	heldBytes int64
}

// resize makes the reservation cover payloadBytes and the request's overhead, without waiting.
func (r *reservation) resize(payloadBytes int) *apiError {
	neededBytes := int64(payloadBytes) + requestOverheadBytes
	if neededBytes <= r.heldBytes {
		r.budget.Release(r.heldBytes - neededBytes)
	} else if !r.budget.TryAcquire(neededBytes - r.heldBytes) {
		return newError(errOverloaded, "this node's memory for pending HTTP requests is in use")
	}
	r.heldBytes = neededBytes
	return nil
}

func (r *reservation) release() {
	r.budget.Release(r.heldBytes)
	r.heldBytes = 0
}
