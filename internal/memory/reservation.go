package memory

import (
	"context"
	"slices"
	"time"
)

// Client is the connection or request for which a reservation is made.
type Client interface {
	// PrepareToWait precedes every wait for memory. It returns the context that limits the wait, and a function
	// that is called after it.
	PrepareToWait() (context.Context, func())
	// AbortTransfer makes the client's pending and later reads or writes fail. It runs on its own goroutine.
	AbortTransfer()
}

// Reservation is the part of a budget that one request holds. It can be reused after Release, and then remembers
// how fast its client is.
type Reservation struct {
	budget *Budget
	client Client

	pool         *pool // nil while size is 0
	size         int
	refusedBytes int
	idleBytes    int
	// capacityBytes is the most that pool had at a grant. A claim stays valid if the pool shrinks, or holders could deadlock.
	capacityBytes int
	transfer      *transfer
	// secondsPerByte is from the client's last transfer in the large pool.
	secondsPerByte float64
}

// NewReservation returns an empty reservation. With a nil client, its waits are unlimited and it cannot transfer.
func (b *Budget) NewReservation(client Client) Reservation {
	return Reservation{budget: b, client: client}
}

// Detach moves the bytes of r to the result. r must have no transfer, and no other goroutine may be using it.
func (r *Reservation) Detach() Reservation {
	detached := Reservation{budget: r.budget, pool: r.pool, size: r.size}
	r.pool, r.size = nil, 0
	return detached
}

// choosePool never moves a reservation to the small pool, so waits between the pools have no cycle.
func (r *Reservation) choosePool(claim int) *pool {
	if claim > SmallBytes || r.pool == &r.budget.large {
		return &r.budget.large
	}
	return &r.budget.small
}

func (r *Reservation) setSize(target *pool, size int) {
	if r.pool != nil {
		r.pool.usedBytes -= r.size
	}
	if r.pool != target || r.capacityBytes < target.capacityBytes {
		r.capacityBytes = target.capacityBytes
	}
	target.usedBytes += size
	if r.pool, r.size = target, size; size == 0 {
		r.pool = nil
	}
}

// applySize is setSize, after which waiters get the bytes that it released.
func (r *Reservation) applySize(target *pool, size int) {
	previousPool, previousSize := r.pool, r.size
	r.setSize(target, size)
	if previousPool != nil && (previousPool != target || size < previousSize) {
		r.budget.grantWaiters(previousPool)
	}
}

func (r *Reservation) tryDemand(d demand) bool {
	target := r.choosePool(d.claim)
	if d.size > target.getHeldBytes(r) && !target.canGrant(d) {
		return false
	}
	r.applySize(target, d.size)
	return true
}

// Resize sets the reservation to size bytes, and waits if they are not free. To rule out a deadlock, a reservation
// that holds bytes may grow this way only up to the Upload.ClaimBytes with which it got them.
func (r *Reservation) Resize(size int) error { return r.resizeWithClaim(size, size) }

func (r *Reservation) resizeWithClaim(size, claim int) error {
	b := r.budget
	b.mutex.Lock()
	expectedDuration := r.estimateDuration(size)
	d := demand{reservation: r, size: size, claim: claim, isSlow: expectedDuration > b.slowDuration}
	addedBytes := size - r.size
	if r.tryDemand(d) {
		b.mutex.Unlock()
		r.waitForCollector(addedBytes)
		return nil
	}
	now, target := time.Now(), r.choosePool(claim)
	w := &waiter{d, r.getOwner(), expectedDuration, now, now.Add(revocationRatio * expectedDuration), make(chan struct{})}
	target.addWaiter(w)
	b.scheduleRevocation(0)
	var revoked <-chan struct{}
	if r.transfer != nil {
		r.transfer.pauseTime, revoked = now, r.transfer.revoked
	}
	b.mutex.Unlock()

	err := r.waitForGrant(w, revoked)
	if err == nil {
		r.waitForCollector(addedBytes)
	}

	b.mutex.Lock()
	defer b.mutex.Unlock()
	if r.transfer != nil {
		r.transfer.resumeClock()
	}
	if err == ErrExhausted {
		b.timeoutCount++
	}
	if err != nil {
		target.waiters = slices.DeleteFunc(target.waiters, func(other *waiter) bool { return other == w })
		b.grantWaiters(target)
	}
	return err
}

func (r *Reservation) waitForGrant(w *waiter, revoked <-chan struct{}) error {
	var cancelled <-chan struct{}
	if r.client != nil {
		ctx, finishWait := r.client.PrepareToWait()
		defer finishWait()
		cancelled = ctx.Done()
	}
	select {
	case <-w.granted:
		return nil
	case <-revoked:
		return ErrRevoked
	case <-cancelled:
		return ErrExhausted
	}
}

// TryGrow makes the reservation at least size bytes if that needs no wait. RetryRefused follows a refusal.
func (r *Reservation) TryGrow(size int) bool {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	if size <= r.size || r.tryDemand(demand{reservation: r, size: size, claim: size}) {
		return true
	}
	r.refusedBytes = size
	return false
}

// RetryRefused releases the reservation, whose memory the caller has dropped, and waits for the size that TryGrow
// last refused, which it returns.
func (r *Reservation) RetryRefused() (int, error) {
	r.budget.mutex.Lock()
	size := r.refusedBytes
	r.budget.mutex.Unlock()
	r.Release()
	return size, r.Resize(size)
}

// ForceResize sets the reservation to size without waiting, for memory that is already allocated. It returns false if
// it grew in a pool that others have overdrawn by half; the caller should then drop the memory if it can.
func (r *Reservation) ForceResize(size int) bool {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	target := r.choosePool(size)
	isGrowing := size > r.size
	r.applySize(target, size)
	if target.getOverdraft() > 0 {
		r.budget.scheduleRevocation(0)
	}
	return !isGrowing || target.usedBytes-size <= target.capacityBytes+target.capacityBytes/2
}

// HasWaiters reports whether other requests wait for the pool of which r holds bytes. Any goroutine may call it.
func (r *Reservation) HasWaiters() bool {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	return r.pool != nil && len(r.pool.waiters) > 0
}

// Release returns all bytes of the reservation. It must also follow a failed Resize.
func (r *Reservation) Release() {
	r.budget.mutex.Lock()
	if r.pool != nil {
		r.applySize(r.pool, 0)
	}
	r.budget.mutex.Unlock()
}
