package memory

// IdleMark accounts for bytes of a reservation during a wait that the node's own work does not end, such as for a
// record or for a leader. A nil IdleMark holds nothing.
type IdleMark struct {
	reservation *Reservation
	pool        *pool
	owner       uint64
	byteCount   int
}

// TryMarkIdle precedes such a wait. Nothing can revoke the bytes of r meanwhile, so it fails if these waits would hold
// more than Limits.IdlePercent of the pool. The caller must then not wait. Otherwise it releases the mark afterwards.
// Marks may be nested.
//
// An owner who holds less than another may exceed that limit by half of the rest. The other's waits then end; see
// ReleaseIfOverShare.
func (r *Reservation) TryMarkIdle() (mark *IdleMark, isMarked bool) {
	b, owner := r.budget, r.getOwner()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	p, addedBytes := r.pool, r.size-r.idleBytes
	if addedBytes <= 0 {
		return nil, true
	}
	if p.idleBytes > 0 && p.exceedsIdlePercent(addedBytes, b.idlePercent) &&
		(p.exceedsIdlePercent(addedBytes, (b.idlePercent+100)/2) || p.idleBytesByOwner[owner]+addedBytes >= p.getLargestIdleShare()) {
		return nil, false
	}
	mark = &IdleMark{r, p, owner, addedBytes}
	mark.addBytes(addedBytes)
	return mark, true
}

func (p *pool) exceedsIdlePercent(addedBytes, percent int) bool {
	return (p.idleBytes+addedBytes)*100 > p.capacityBytes*percent
}

func (p *pool) getLargestIdleShare() (largestBytes int) {
	for _, byteCount := range p.idleBytesByOwner {
		largestBytes = max(largestBytes, byteCount)
	}
	return largestBytes
}

func (m *IdleMark) addBytes(byteCount int) {
	p := m.pool
	if p.idleBytesByOwner == nil {
		p.idleBytesByOwner = map[uint64]int{}
	}
	p.idleBytes += byteCount
	m.reservation.idleBytes += byteCount
	if p.idleBytesByOwner[m.owner] += byteCount; p.idleBytesByOwner[m.owner] == 0 {
		delete(p.idleBytesByOwner, m.owner)
	}
}

// Release ends the wait. Further calls do nothing.
func (m *IdleMark) Release() {
	m.releaseIf(func() bool { return true })
}

// ReleaseIfOverShare is called whenever the wait could end. It releases the mark, and reports that the caller must stop
// waiting, if other owners have overdrawn the pool and none holds more than this one.
func (m *IdleMark) ReleaseIfOverShare() bool {
	return m.releaseIf(func() bool {
		p := m.pool
		return len(p.idleBytesByOwner) > 1 && p.exceedsIdlePercent(0, m.reservation.budget.idlePercent) &&
			p.idleBytesByOwner[m.owner] == p.getLargestIdleShare()
	})
}

func (m *IdleMark) releaseIf(shouldRelease func() bool) bool {
	if m == nil {
		return false
	}
	m.reservation.budget.mutex.Lock()
	defer m.reservation.budget.mutex.Unlock()
	if m.byteCount == 0 || !shouldRelease() {
		return false
	}
	m.addBytes(-m.byteCount)
	m.byteCount = 0
	return true
}
