package loop

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// maxEventCount bounds the sockets that one batch reads.
	maxEventCount = 512
	// readersPerHelper is the number of ready readers that repays the wakeup of another goroutine.
	readersPerHelper = 24
)

// readiness is what the poller reports once per change of a socket.
type readiness struct {
	isReadable, isWritable bool
	// isInterrupted means that the input ends or has urgent data, so a short read may leave something to report.
	isInterrupted bool
}

// requireSuccess is for calls that fail only if their arguments are wrong.
func requireSuccess(call string, err error) {
	if err != nil {
		panic(fmt.Sprintf("%s: %v", call, err))
	}
}

// socketTable finds a socket by its descriptor. An event may reach a later socket with the same descriptor, which
// then makes one system call too many.
type socketTable struct {
	mutex   sync.Mutex
	sockets []*Socket
}

func (t *socketTable) setSocket(descriptor int, s *Socket) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if missingCount := descriptor + 1 - len(t.sockets); missingCount > 0 {
		t.sockets = append(t.sockets, make([]*Socket, missingCount)...)
	}
	t.sockets[descriptor] = s
}

func (t *socketTable) getSocket(descriptor int) *Socket {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.sockets[descriptor]
}

// readSockets resumes the readers that have input, and reports whether there may be more of them.
func (l *Realtime) readSockets() bool {
	readers := l.readers[:0]
	hasMore := l.poller.visitEvents(func(descriptor int, ready readiness) {
		if s := l.sockets.getSocket(descriptor); s != nil && s.handleEvent(ready) {
			readers = append(readers, s)
		}
	})
	l.resumeReaders(readers)
	clear(readers)
	l.readers = readers
	return hasMore
}

// resumeReaders does not wait for its helpers. What they post late goes into the next batch.
func (l *Realtime) resumeReaders(readers []*Socket) {
	urgentCount := 0
	for index, s := range readers {
		if s.input.isUrgent {
			readers[urgentCount], readers[index] = s, readers[urgentCount]
			urgentCount++
		}
	}
	urgent, others := readers[:urgentCount], readers[urgentCount:]
	l.pipeline.readerCount += len(others)
	switch {
	case l.IsPipelined() && len(others) > 0:
		startHelpers(others, 1+len(others)/readersPerHelper)
		runReaders(urgent)
	case len(others) >= readersPerHelper:
		runRemaining := startHelpers(others, len(others)/readersPerHelper)
		runReaders(urgent)
		runRemaining()
	default:
		runReaders(readers)
	}
}

func runReaders(readers []*Socket) {
	for _, s := range readers {
		s.runReader(true)
	}
}

// startHelpers shares readers among up to helperCount goroutines, and returns what each of them runs.
func startHelpers(readers []*Socket, helperCount int) (runRemaining func()) {
	shared := slices.Clone(readers)
	var takenCount atomic.Int64
	runRemaining = func() {
		for count := takenCount.Add(1); count <= int64(len(shared)); count = takenCount.Add(1) {
			shared[count-1].loop.HelpLoop()
			shared[count-1].runReader(true)
		}
	}
	for range min(helperCount, (runtime.GOMAXPROCS(0)+1)/2) {
		go runRemaining()
	}
	return runRemaining
}
