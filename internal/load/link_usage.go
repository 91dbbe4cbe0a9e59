package load

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"
)

const (
	// A node that returns or lags needs a checkpoint or committed entries for every group at once. An unpaced
	// burst of them would queue ahead of the entries for the other followers. This rate is beyond that of new entries.
	backlogBytesPerSecond = 24 << 20
	backlogBurst          = 25 * time.Millisecond
)

// LinkUsage is the part of a raft.Link that replicas change, possibly on several threads at once. It has its own cache
// line, because every message reads the other fields.
type LinkUsage struct {
	_               cpu.CacheLinePad
	inflightBytes   atomic.Int64
	backlogTime     atomic.Int64
	_               cpu.CacheLinePad
	needsDelayProbe atomic.Bool
}

// GetInflightBytes returns the size of the entries and checkpoints that the peer has yet to acknowledge.
func (u *LinkUsage) GetInflightBytes() int { return int(u.inflightBytes.Load()) }

// AddInflightBytes takes a negative byteCount for an acknowledgement.
func (u *LinkUsage) AddInflightBytes(byteCount int) {
	if byteCount != 0 {
		u.inflightBytes.Add(int64(byteCount))
	}
}

// RequestDelayProbe asks the host to measure raft.Link.IsDelayed.
func (u *LinkUsage) RequestDelayProbe() {
	if !u.needsDelayProbe.Load() {
		u.needsDelayProbe.Store(true)
	}
}

// TakeDelayProbeRequest reports whether RequestDelayProbe was called since its last call.
func (u *LinkUsage) TakeDelayProbeRequest() bool { return u.needsDelayProbe.Swap(false) }

// GetBacklogTime returns when the next checkpoint or committed entries may be sent.
func (u *LinkUsage) GetBacklogTime() time.Duration { return time.Duration(u.backlogTime.Load()) }

// ChargeBacklog delays the next checkpoint or committed entries. A negative size is a credit.
func (u *LinkUsage) ChargeBacklog(now time.Duration, size int) {
	for isStored := false; !isStored; {
		previous := u.GetBacklogTime()
		next := min(max(previous, now-backlogBurst)+time.Duration(size)*time.Second/backlogBytesPerSecond, now+time.Second)
		isStored = u.backlogTime.CompareAndSwap(int64(previous), int64(next))
	}
}
