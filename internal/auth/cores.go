package auth

import (
	"context"
	"runtime"
)

// loginCores is the quarter of the process's cores that the cryptography of logins may use. Otherwise, when a
// fleet reconnects, every goroutine of an append waits in the run queue behind it (journal/authentication.md).
var loginCores = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/4))

// AcquireCore waits, in order of arrival, for one of the cores for logins. The holder must not block.
func AcquireCore(ctx context.Context) error {
	select {
	case loginCores <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// ReleaseCore ends the use that AcquireCore began.
func ReleaseCore() { <-loginCores }
