package memory

// TryMarkIdle precedes a wait that the node's own work does not end, such as for a record or for a leader. Nothing can
// revoke the bytes of r meanwhile, so it fails if such waits would hold more than Limits.IdlePercent of the pool. The
// caller must then not wait. Otherwise it calls unmark afterwards. Marks may be nested.
func (r *Reservation) TryMarkIdle() (unmark func(), isMarked bool) {
	b := r.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	p, addedBytes := r.pool, r.size-r.idleBytes
	if addedBytes <= 0 {
		return func() {}, true
	}
	if p.idleBytes > 0 && (p.idleBytes+addedBytes)*100 > p.capacityBytes*b.idlePercent {
		return nil, false
	}
	p.idleBytes, r.idleBytes = p.idleBytes+addedBytes, r.idleBytes+addedBytes
	return func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		p.idleBytes, r.idleBytes = p.idleBytes-addedBytes, r.idleBytes-addedBytes
	}, true
}
