package httpapi

import (
	"context"
	"net/http"
	"time"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/quota"
)

var errQuotaExceeded = errorKind{http.StatusTooManyRequests, "quota_exceeded"}

// getQuotaClient has the empty client ID. The node that gets a request counts it, whichever node leads the group.
func getQuotaClient(direction controller.Direction, principal *auth.Principal) quota.Client {
	return quota.Client{Direction: direction, User: principal.Name}
}

// checkQuota refuses a request while the user must pause. It precedes the request's body, which then takes no memory.
func (s *Server) checkQuota(direction controller.Direction, principal *auth.Principal) *apiError {
	delay := s.config.Quotas.GetDelay(getQuotaClient(direction, principal))
	if delay <= 0 {
		return nil
	}
	failure := newError(errQuotaExceeded, "user %q has exceeded the quota %s; retry in %v", principal.Name, direction, delay.Round(time.Millisecond))
	failure.retryDelay = delay
	return failure
}

// pauseTail follows the sending of events whose charge has returned delay.
func (s *Server) pauseTail(ctx context.Context, principal *auth.Principal, delay time.Duration) {
	s.config.Quotas.Wait(ctx, getQuotaClient(controller.Fetched, principal), delay, func() bool { return s.stopContext.Err() != nil })
}
