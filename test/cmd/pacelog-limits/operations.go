package main

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"pacelog/internal/retry"
)

// An error counts as a refusal once it has lasted for this many attempts and this long. Elections cause shorter ones.
const (
	refusalAttemptCount = 3
	refusalDuration     = 3 * time.Second
	retryInterval       = 100 * time.Millisecond
)

// failure is the error of a call, or nil, with the call's duration.
type failure struct {
	err      error
	duration time.Duration
}

func measureCall(call func() error) failure {
	start := time.Now()
	err := call()
	return failure{err, time.Since(start)}
}

// attemptUntilRefused repeats call until it succeeds, and reports whether it has. It records a lasting error as the
// step's refusal.
func (s *step) attemptUntilRefused(ctx context.Context, call func() error) bool {
	start := time.Now()
	for attemptCount := 1; ; attemptCount++ {
		outcome := measureCall(call)
		if outcome.err == nil {
			return true
		}
		if !retry.Sleep(ctx, retryInterval) {
			return false
		}
		if attemptCount >= refusalAttemptCount && time.Since(start) >= refusalDuration {
			s.firstRefusal.CompareAndSwap(nil, &outcome)
			return false
		}
	}
}

// buildInParallel calls add for consecutive ranges of at most chunkSize that cover the step's amount, until one is refused.
func (s *step) buildInParallel(ctx context.Context, workerCount, chunkSize int, add func(first, count int) error) {
	var next atomic.Int64
	runWorkers(workerCount, func(int) {
		for s.firstRefusal.Load() == nil {
			first := int(next.Add(int64(chunkSize))) - chunkSize
			count := min(chunkSize, s.amount-first)
			if count <= 0 || !s.attemptUntilRefused(ctx, func() error { return add(first, count) }) {
				return
			}
			s.reachedAmount.Add(int64(count))
		}
	})
}

// sustainInParallel has each worker start a call every interval, or when its previous call returns if that is later.
// Each call gets the next index.
func (s *step) sustainInParallel(ctx context.Context, workerCount int, interval time.Duration, call func(index int) error) {
	var next atomic.Int64
	runWorkers(workerCount, func(worker int) {
		for delay := interval * time.Duration(worker) / time.Duration(workerCount); retry.Sleep(ctx, delay); {
			outcome := measureCall(func() error { return call(int(next.Add(1) - 1)) })
			s.countOutcome(ctx, outcome)
			delay = max(0, interval-outcome.duration)
		}
	})
}

func (s *step) countOutcome(ctx context.Context, outcome failure) {
	switch {
	case outcome.err == nil:
		s.successCount.Add(1)
	case ctx.Err() == nil:
		s.errorCount.Add(1)
		s.latestError.Store(&outcome)
	}
}

// getReachedIndex maps any index to a part of the amount that build has reached.
func (s *step) getReachedIndex(index int) int { return index % max(1, int(s.reachedAmount.Load())) }

func runWorkers(workerCount int, work func(worker int)) {
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() { work(worker) })
	}
	workers.Wait()
}

// session is a client that holds one unit of the amount for as long as it runs, such as a connection or a membership.
// It calls onSuccess after each answer that confirms this, and returns when it has lost the unit or ctx ends.
type session func(ctx context.Context, index int, onSuccess func()) error

// newSessionWorkload starts step.amount sessions, of which at most startingCount wait for their first answer.
// A session that fails is started again.
func (s *step) newSessionWorkload(startingCount int, runSession session) workload {
	sessionContext, stopSessions := context.WithCancel(context.Background())
	var sessions sync.WaitGroup
	build := func(ctx context.Context) {
		var starting sync.WaitGroup
		slots := make(chan struct{}, startingCount)
		for index := 0; index < s.amount && ctx.Err() == nil && s.firstRefusal.Load() == nil; index++ {
			slots <- struct{}{}
			starting.Add(1)
			finishStart := sync.OnceFunc(func() { <-slots; starting.Done() })
			stopTimeout := context.AfterFunc(ctx, finishStart)
			sessions.Go(func() {
				defer stopTimeout()
				s.keepSession(sessionContext, index, runSession, finishStart)
			})
		}
		starting.Wait()
	}
	return workload{build: build, sustain: func(ctx context.Context) {
		<-ctx.Done()
		stopSessions()
		sessions.Wait()
	}}
}

func (s *step) keepSession(ctx context.Context, index int, runSession session, finishStart func()) {
	hasStarted := false
	onSuccess := func() {
		if !hasStarted {
			hasStarted = true
			s.reachedAmount.Add(1)
			finishStart()
		}
		s.successCount.Add(1)
	}
	s.attemptUntilRefused(ctx, func() error {
		if err := runSession(ctx, index, onSuccess); !hasStarted {
			return err
		}
		return nil
	})
	finishStart()
	// Spread over a second, like the reconnections of real clients.
	for retry.Sleep(ctx, retryInterval+time.Duration(index%1000)*time.Millisecond) {
		s.countOutcome(ctx, measureCall(func() error { return runSession(ctx, index, onSuccess) }))
	}
}
