package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	failureLogInterval = time.Minute
	// maxFailureLogLines bounds the lines per interval. Further causes are dropped.
	maxFailureLogLines = 64
)

// routineErrors occur whenever a peer stops or is unreachable, which the node reports by itself.
var routineErrors = []error{
	errRedundant, io.EOF, io.ErrUnexpectedEOF, io.ErrClosedPipe, net.ErrClosed, os.ErrDeadlineExceeded,
	context.Canceled, context.DeadlineExceeded, syscall.ECONNREFUSED, syscall.ECONNRESET, syscall.EPIPE,
	syscall.ETIMEDOUT, syscall.EHOSTUNREACH,
}

// failureLog admits each cause once per interval, because a refused peer redials several times a second.
type failureLog struct {
	mutex         sync.Mutex
	intervalStart time.Time
	causes        []string
}

func (l *failureLog) admitCause(cause string) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.intervalStart) > failureLogInterval {
		l.intervalStart, l.causes = time.Now(), nil
	}
	if len(l.causes) == maxFailureLogLines || slices.Contains(l.causes, cause) {
		return false
	}
	l.causes = append(l.causes, cause)
	return true
}

func (t *TCP) logFailure(address string, err error) {
	if t.isClosed() || slices.ContainsFunc(routineErrors, func(routine error) bool { return errors.Is(err, routine) }) {
		return
	}
	// The text of a net.OpError includes an ephemeral port, which would make each cause unique.
	cause := err
	if operationError, isFound := errors.AsType[*net.OpError](err); isFound {
		cause = operationError.Err
	}
	if t.failureLog.admitCause(cause.Error()) {
		t.config.Logger.Warn("peer connection failed", "address", address, "error", err)
	}
}
