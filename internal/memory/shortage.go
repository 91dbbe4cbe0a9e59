package memory

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// shortageInterval is how often WatchShortage samples, and the wait from which a request counts as stalled.
const shortageInterval = time.Second

// WatchShortage calls report after each shortageInterval in which requests stalled, gave up or were revoked for lack
// of memory. It returns when ctx is done.
func (b *Budget) WatchShortage(ctx context.Context, report func(error)) {
	ticker := time.NewTicker(shortageInterval)
	defer ticker.Stop()
	for previousCount := 0; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		stalledCount, failedCount := b.countShortages()
		if stalledCount > 0 || failedCount > previousCount {
			report(fmt.Errorf("%d requests have waited more than %s, and %d were refused or disconnected",
				stalledCount, shortageInterval, failedCount-previousCount))
		}
		previousCount = failedCount
	}
}

func (b *Budget) countShortages() (stalledCount, failedCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	for _, w := range slices.Concat(b.small.waiters, b.large.waiters) {
		if now.Sub(w.startTime) > shortageInterval {
			stalledCount++
		}
	}
	return stalledCount, b.revocationCount + b.timeoutCount
}
