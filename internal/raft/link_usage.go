package raft

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"
)

// linkUsage is the part of a Link that replicas change, possibly on several threads at once. It has its own cache
// line, because every message reads the other fields.
type linkUsage struct {
	_               cpu.CacheLinePad
	inflightBytes   atomic.Int64
	backlogTime     atomic.Int64 // when the next checkpoint or committed entries may be sent
	_               cpu.CacheLinePad
	needsDelayProbe atomic.Bool
}

// GetInflightBytes returns the size of the entries and checkpoints that the peer has yet to acknowledge.
func (u *linkUsage) GetInflightBytes() int { return int(u.inflightBytes.Load()) }

// AddInflightBytes takes a negative byteCount for an acknowledgement.
func (u *linkUsage) AddInflightBytes(byteCount int) {
	if byteCount != 0 {
		u.inflightBytes.Add(int64(byteCount))
	}
}

// RequestDelayProbe asks the host to measure Link.IsDelayed.
func (u *linkUsage) RequestDelayProbe() {
	if !u.needsDelayProbe.Load() {
		u.needsDelayProbe.Store(true)
	}
}

// TakeDelayProbeRequest reports whether RequestDelayProbe was called since its last call.
func (u *linkUsage) TakeDelayProbeRequest() bool { return u.needsDelayProbe.Swap(false) }

func (u *linkUsage) getBacklogTime() time.Duration { return time.Duration(u.backlogTime.Load()) }

// chargeBacklog delays the next checkpoint or committed entries. A negative size is a credit.
func (u *linkUsage) chargeBacklog(now time.Duration, size int) {
	for isStored := false; !isStored; {
		previous := u.getBacklogTime()
		next := min(max(previous, now-backlogBurst)+time.Duration(size)*time.Second/backlogBytesPerSecond, now+time.Second)
		isStored = u.backlogTime.CompareAndSwap(int64(previous), int64(next))
	}
}
