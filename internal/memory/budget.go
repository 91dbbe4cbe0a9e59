// Package memory bounds the bytes that clients can make a node hold.
//
// A request reserves bytes from a Budget before it allocates them, and waits if the budget is exhausted. Bytes that
// the node is working on are released soon. Bytes of a transfer, which is a request being received or a response
// being sent, are released when the client chooses, so a waiting request revokes transfers that are much slower than
// itself. See journal/client-memory.md.
package memory

import (
	"errors"
	"slices"
	"sync"
	"time"
)

// SmallBytes is the largest reservation of a budget's small pool.
const SmallBytes = 128 << 10

// The reasons for which a request does not get, or loses, its memory.
var (
	ErrExhausted = errors.New("this node's memory for client requests is in use")
	ErrRevoked   = errors.New("the transfer was too slow while other requests waited for this node's memory")
)

// Limits describes a Budget.
type Limits struct {
	// SmallPoolBytes bounds the reservations of up to SmallBytes, and LargePoolBytes the others, so neither kind
	// delays the other. A reservation that exceeds its pool is granted once it is alone there.
	SmallPoolBytes, LargePoolBytes int
	// SlowDuration is the remaining time above which a transfer is slow. Only slow transfers are revoked.
	SlowDuration time.Duration
	// IdlePercent of each pool may be held by requests that only wait; see TryMarkIdle.
	IdlePercent int
}

// Budget is a bound in bytes that reservations share. It is safe for concurrent use.
type Budget struct {
	slowDuration time.Duration
	idlePercent  int
	// The capacityBytes of the pools are lower near the ceiling.
	maxSmallBytes, maxLargeBytes int

	mutex                 sync.Mutex // also guards the budget's reservations and transfers
	small, large          pool
	transfers             []*transfer
	isRevocationScheduled bool
	revocationCount       int
	timeoutCount          int // waits that ended with ErrExhausted
}

type pool struct {
	capacityBytes, usedBytes int
	idleBytes                int
	idleBytesByOwner         map[uint64]int
	waiters                  []*waiter // ordered by priorityTime, except as advanceToTurn says
	isBlocked                bool      // by a waiter that no new reservation may overtake
}

// demand is a reservation's request to grow to size. claim is the most that it will ask for before it is released.
// It is granted only if the whole claim is free, so partial holders cannot deadlock: the last to grow can finish.
type demand struct {
	reservation *Reservation
	size, claim int
	// isSlow leaves an eighth of the pool to fast clients, which therefore rarely revoke anything.
	isSlow bool
}

type waiter struct {
	demand
	owner            uint64
	expectedDuration time.Duration // of the client's transfer
	startTime        time.Time
	priorityTime     time.Time
	granted          chan struct{}
}

// NewBudget returns an unused budget.
func NewBudget(limits Limits) *Budget {
	return &Budget{
		slowDuration:  limits.SlowDuration,
		idlePercent:   limits.IdlePercent,
		maxSmallBytes: limits.SmallPoolBytes,
		maxLargeBytes: limits.LargePoolBytes,
		small:         pool{capacityBytes: limits.SmallPoolBytes},
		large:         pool{capacityBytes: limits.LargePoolBytes},
	}
}

// Usage is the state of a budget at one moment.
type Usage struct {
	UsedBytes, FreeLargeBytes    int
	WaiterCount, RevocationCount int
}

// GetUsage returns the budget's current state.
func (b *Budget) GetUsage() Usage {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return Usage{
		UsedBytes:       b.small.usedBytes + b.large.usedBytes,
		FreeLargeBytes:  max(0, b.large.capacityBytes-b.large.usedBytes),
		WaiterCount:     len(b.small.waiters) + len(b.large.waiters),
		RevocationCount: b.revocationCount,
	}
}

func (p *pool) getHeldBytes(r *Reservation) int {
	if r.pool != p {
		return 0
	}
	return r.size
}

// getShortage returns the bytes that others must release before d fits. It is negative if there is room to spare.
func (p *pool) getShortage(d demand) int {
	limitBytes := p.capacityBytes
	if d.reservation.pool == p {
		limitBytes = max(limitBytes, d.reservation.capacityBytes)
	} else if d.isSlow {
		limitBytes -= limitBytes / 8
	}
	otherBytes := p.usedBytes - p.getHeldBytes(d.reservation)
	return otherBytes - max(0, limitBytes-d.claim)
}

// canGrant lets the pool's holders overtake its waiters, which may be waiting for them to finish.
func (p *pool) canGrant(d demand) bool {
	return (!p.isBlocked || d.reservation.pool == p) && p.getShortage(d) <= 0
}

func (p *pool) addWaiter(w *waiter) {
	index := len(p.waiters)
	for index > 0 && p.waiters[index-1].priorityTime.After(w.priorityTime) {
		index--
	}
	p.waiters = slices.Insert(p.waiters, p.advanceToTurn(index, w.owner), w)
	p.isBlocked = p.isBlocked || !w.isSlow
}

// grantWaiters follows every release. The large pool is first, because its grants release bytes of the small one.
func (b *Budget) grantWaiters(released *pool) {
	if released == &b.small || b.large.grantWaiters() {
		b.small.grantWaiters()
	}
}

func (p *pool) grantWaiters() (hasGranted bool) {
	p.isBlocked = false
	p.waiters = slices.DeleteFunc(p.waiters, func(w *waiter) bool {
		if !p.canGrant(w.demand) {
			p.isBlocked = p.isBlocked || !w.isSlow
			return false
		}
		w.reservation.setSize(p, w.size)
		close(w.granted)
		hasGranted = true
		return true
	})
	return hasGranted
}
