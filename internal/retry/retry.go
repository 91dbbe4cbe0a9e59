// Package retry waits and repeats in real time, for code off the event loop.
package retry

import (
	"context"
	"math"
	"time"
)

// NoTimeout as Policy.Timeout repeats until the context ends.
const NoTimeout time.Duration = math.MaxInt64

// Sleep waits for duration or the end of ctx, and reports whether ctx is still active.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Policy says when a failed attempt is repeated.
type Policy struct {
	Interval time.Duration
	// Timeout runs from the start of the first attempt. It does not interrupt an attempt.
	Timeout time.Duration
	// IsRetriable selects the errors. nil selects all.
	IsRetriable func(error) bool
}

// Run calls attempt at least once, and until it succeeds, the policy gives up or ctx ends. It returns the last
// attempt's error.
func (p Policy) Run(ctx context.Context, attempt func() error) error {
	for startTime := time.Now(); ; {
		err := attempt()
		isFinal := err == nil || (p.IsRetriable != nil && !p.IsRetriable(err))
		if isFinal || time.Since(startTime) >= p.Timeout || !Sleep(ctx, p.Interval) {
			return err
		}
	}
}
