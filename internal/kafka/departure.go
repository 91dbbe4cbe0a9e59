package kafka

import (
	"context"
	"time"
)

// noteRedirect records that a client has sent a request to a node that is not the leader.
func (s *Server) noteRedirect() { s.redirectUptime.Store(int64(time.Since(s.startTime))) }

// WaitForRedirects returns once no client has been redirected to another leader for quietPeriod, or ctx is done. A
// node that has resigned calls it before it stops, because a client is much slower to recover from a closed port.
func (s *Server) WaitForRedirects(ctx context.Context, quietPeriod time.Duration) {
	for remaining := quietPeriod; remaining > 0 && ctx.Err() == nil; {
		sleepUnlessDone(ctx, remaining)
		remaining = time.Duration(s.redirectUptime.Load()) + quietPeriod - time.Since(s.startTime)
	}
}

func sleepUnlessDone(ctx context.Context, duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
}
