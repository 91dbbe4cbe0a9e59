package httpapi

import (
	"cmp"
	"time"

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
	// revokedResponseTimeout covers the wait of a committed change of credentials for the other nodes.
	revokedResponseTimeout = 15 * time.Second

	defaultReadBytes = 1 << 20
	maxReadBytes     = 8 << 20
)

// Limits bounds what clients can make a server hold. A zero field selects its default.
type Limits struct {
	// MaxConnections is the number of open connections past which requests on new ones get 503.
	MaxConnections int
	// GetDescriptorShare, if set, is a further bound on the connections, which varies with those of other protocols.
	GetDescriptorShare func() int
	// IdleTimeout closes a connection without requests.
	IdleTimeout time.Duration
	// StallTimeout ends a request whose body or response makes no progress.
	StallTimeout time.Duration
	// KeyIndexBytes bounds the indexes of all groups; see keyIndexes.
	KeyIndexBytes int64
}

func (l *Limits) fillDefaults() {
	l.MaxConnections = cmp.Or(l.MaxConnections, 10_000)
	l.KeyIndexBytes = cmp.Or(l.KeyIndexBytes, 32<<20)
	l.IdleTimeout = cmp.Or(l.IdleTimeout, 10*time.Minute)
	l.StallTimeout = cmp.Or(l.StallTimeout, 30*time.Second)
}

// getResponseTimeout returns the time from the end of a request to the end of a small response.
func (l *Limits) getResponseTimeout() time.Duration { return 2 * (maxWait + l.StallTimeout) }
