package replica

// walBypass tracks the committed batches that only memory holds; see raft.Group.SetWALBypass.
type walBypass struct {
	isEnabled    bool
	skippedBytes int64 // raft.Group.GetSkippedBytes at the end of the last bypass
	// skippedEnd, unless 0, is the offset below which batches may be in neither the WAL nor a synced segment.
	skippedEnd int64
}

// SetWALBypass starts or ends the bypass. The replica is not complete until it has ended and the skipped
// batches are durable in the store.
func (r *Replica) SetWALBypass(isEnabled bool) {
	b := &r.bypass
	b.isEnabled = isEnabled
	r.consensus.SetWALBypass(isEnabled)
	if skippedBytes := r.consensus.GetSkippedBytes(); skippedBytes != b.skippedBytes {
		b.skippedBytes, b.skippedEnd = skippedBytes, r.state.NextOffset
	}
	r.localCoverage.isStale = true
	r.RefreshGaps(nil)
}

// IsBypassingWAL returns the last argument of SetWALBypass.
func (r *Replica) IsBypassingWAL() bool { return r.bypass.isEnabled }

// HasSkippedBatches reports whether batches that bypassed the WAL may not be durable in the store.
func (r *Replica) HasSkippedBatches() bool {
	return r.bypass.isEnabled || r.bypass.skippedEnd > 0 && r.GetDurableEnd() < r.bypass.skippedEnd
}
