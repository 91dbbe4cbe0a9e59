package memory

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

const (
	// gracePeriod is the age below which a transfer is not revoked, and the silence below which it is not stalled.
	gracePeriod = 250 * time.Millisecond
	// stallFactor times its silence is how much longer a stalled transfer is expected to take.
	stallFactor = 8
	// minSampleDuration is the shortest time from which a rate is derived. Less may be the node's own scheduling.
	minSampleDuration = 20 * time.Millisecond
	maxEstimate       = 24 * time.Hour
	// revocationRatio is how many times slower than a waiter a transfer must be for the waiter to revoke it. Clients
	// of similar speed wait for each other instead.
	revocationRatio    = 4
	revocationInterval = 20 * time.Millisecond
)

// transfer is the time during which a reservation depends on its client's speed.
type transfer struct {
	reservation           *Reservation
	index                 int // in Budget.transfers
	doneBytes, totalBytes int
	creationTime          time.Time
	// startTime and progressTime exclude waits for memory. pauseTime is the start of the current one, or zero.
	startTime, progressTime, pauseTime time.Time

	revocationTime time.Time
	revoked        chan struct{}
	abortOnce      sync.Once
}

func (r *Reservation) beginTransfer(totalBytes int) {
	now := time.Now()
	t := &transfer{
		reservation: r, totalBytes: totalBytes,
		creationTime: now, startTime: now, progressTime: now, revoked: make(chan struct{}),
	}
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	r.transfer, t.index = t, len(r.budget.transfers)
	r.budget.transfers = append(r.budget.transfers, t)
	r.budget.scheduleRevocation(revocationInterval)
}

func (r *Reservation) recordProgress(doneBytes int) {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	r.transfer.doneBytes, r.transfer.progressTime = doneBytes, time.Now()
}

// endTransfer returns ErrRevoked if the transfer was revoked, and otherwise err. No AbortTransfer runs after it.
func (r *Reservation) endTransfer(err error) error {
	t := r.transfer
	if t == nil {
		return err
	}
	r.budget.mutex.Lock()
	r.budget.removeTransfer(t)
	r.transfer = nil
	if r.pool == &r.budget.large {
		r.secondsPerByte = t.getSecondsPerByte(time.Now())
	}
	if !t.revocationTime.IsZero() {
		err = ErrRevoked
	}
	r.budget.mutex.Unlock()
	t.abortOnce.Do(func() {})
	return err
}

func (b *Budget) removeTransfer(t *transfer) {
	lastIndex := len(b.transfers) - 1
	last := b.transfers[lastIndex]
	b.transfers[t.index], last.index = last, t.index
	b.transfers = slices.Delete(b.transfers, lastIndex, lastIndex+1)
}

func (t *transfer) resumeClock() {
	pause := time.Since(t.pauseTime)
	t.startTime, t.progressTime, t.pauseTime = t.startTime.Add(pause), t.progressTime.Add(pause), time.Time{}
}

func (t *transfer) getSecondsPerByte(now time.Time) float64 {
	if elapsed := now.Sub(t.startTime); elapsed >= minSampleDuration {
		return elapsed.Seconds() / float64(max(1, t.doneBytes))
	}
	return 0
}

func extrapolateDuration(secondsPerByte float64, byteCount int) time.Duration {
	return time.Duration(min(secondsPerByte*float64(byteCount), maxEstimate.Seconds()) * float64(time.Second))
}

func (t *transfer) estimateRemainingDuration(now time.Time) time.Duration {
	if !t.pauseTime.IsZero() {
		now = t.pauseTime
	}
	estimate := extrapolateDuration(t.getSecondsPerByte(now), t.totalBytes-t.doneBytes)
	if silence := now.Sub(t.progressTime); silence >= gracePeriod {
		return max(estimate, stallFactor*silence)
	}
	return estimate
}

// estimateDuration returns how long the client is expected to keep size bytes. Its previous transfer counts too,
// because the start of a pipelined request has been waiting in the kernel, and arrives at once.
func (r *Reservation) estimateDuration(size int) time.Duration {
	estimate := extrapolateDuration(r.secondsPerByte, size)
	if r.transfer != nil {
		return max(estimate, r.transfer.estimateRemainingDuration(time.Now()))
	}
	return estimate
}

// getOverdraft returns the bytes that are revoked even if nothing waits.
func (p *pool) getOverdraft() int { return p.usedBytes - p.capacityBytes - p.capacityBytes/4 }

func (p *pool) isExhausted() bool { return len(p.waiters) > 0 || p.getOverdraft() > 0 }

// scheduleRevocation starts a timer that repeats while a pool is exhausted and transfers exist.
func (b *Budget) scheduleRevocation(delay time.Duration) {
	if b.isRevocationScheduled || len(b.transfers) == 0 || !b.small.isExhausted() && !b.large.isExhausted() {
		return
	}
	b.isRevocationScheduled = true
	time.AfterFunc(delay, func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.revokeTransfers(&b.small)
		b.revokeTransfers(&b.large)
		b.isRevocationScheduled = false
		b.scheduleRevocation(revocationInterval)
	})
}

type candidate struct {
	*transfer
	remainingDuration time.Duration
}

// listCandidates returns the slow transfers of p, slowest first, and the bytes that revoked ones are about to release.
func (b *Budget) listCandidates(p *pool, now time.Time) (candidates []candidate, pendingBytes int) {
	for _, t := range b.transfers {
		switch {
		case t.reservation.pool != p || now.Sub(t.creationTime) < gracePeriod:
		case t.revocationTime.IsZero():
			if remainingDuration := t.estimateRemainingDuration(now); remainingDuration > b.slowDuration {
				candidates = append(candidates, candidate{t, remainingDuration})
			}
		case now.Sub(t.revocationTime) < gracePeriod:
			pendingBytes += t.reservation.size
		}
	}
	slices.SortFunc(candidates, func(x, y candidate) int { return cmp.Compare(y.remainingDuration, x.remainingDuration) })
	return candidates, pendingBytes
}

// revokeTransfers makes room for the waiters of p. It spares the transfers that are closest to their end.
func (b *Budget) revokeTransfers(p *pool) {
	if !p.isExhausted() {
		return
	}
	now := time.Now()
	candidates, freedBytes := b.listCandidates(p, now)
	revokeUntilFreed := func(byteCount int, minDuration time.Duration) {
		for ; freedBytes < byteCount && len(candidates) > 0 && candidates[0].remainingDuration > minDuration; candidates = candidates[1:] {
			t := candidates[0].transfer
			t.revocationTime = now
			close(t.revoked)
			go t.abortOnce.Do(t.reservation.client.AbortTransfer)
			freedBytes += t.reservation.size
			b.revocationCount++
		}
	}
	// A reservation that exceeds the pool by itself was granted, and is no overdraft.
	if len(candidates) > 0 && candidates[0].reservation.size < p.usedBytes {
		revokeUntilFreed(p.getOverdraft(), 0)
	}
	for _, w := range p.waiters {
		shortage := p.getShortage(w.demand)
		revokeUntilFreed(shortage, revocationRatio*w.expectedDuration)
		if freedBytes >= shortage {
			freedBytes -= w.size - p.getHeldBytes(w.reservation)
		}
	}
}
