package admin

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
)

func TestStatusAwaitsTheFirstHeartbeatOfNewReplicas(t *testing.T) {
	for name, test := range map[string]struct {
		unreadyDuration, expectedDuration time.Duration
		isNodeDown, isHealthy             bool
	}{
		"new replica":     {unreadyDuration: 250 * time.Millisecond, expectedDuration: 3 * settleInterval, isHealthy: true},
		"lasting problem": {unreadyDuration: time.Hour, expectedDuration: statusTimeout},
		"other problem":   {unreadyDuration: time.Hour, isNodeDown: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, startTime := newTestState(t, 3, 1), time.Now()
			if test.isNodeDown {
				s.stopNode(3)
			}
			ctx, cancel := context.WithTimeout(t.Context(), statusTimeout)
			defer cancel()
			status := getSettledStatus(ctx, func() *api.Status {
				s.reports[2].IsReady = time.Since(startTime) >= test.unreadyDuration
				return s.buildStatus()
			})
			require.Equal(t, test.isHealthy, status.IsHealthy, name)
			require.Equal(t, test.expectedDuration, time.Since(startTime), name)
		})
	}
}
