// Package throttle emulates disks and network links without privileges. The limits, queues and counters of
// all machines are in one memory-mapped file, so every process sees a change at once, a link's limit is
// shared by all processes that use it, and the counters survive a killed node.
package throttle

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// Clients is the index of the machine of the load generator. Servers follow from 1.
	Clients = 0
	// MaxMachineCount includes Clients.
	MaxMachineCount = 256
	// pollInterval is how often an operation that a fault holds checks whether the fault has ended.
	pollInterval = 2 * time.Millisecond
)

// Limits describes a machine's hardware. A zero value means no limit.
type Limits struct {
	DiskBytesPerSecond    int64
	SyncLatency           time.Duration
	RequestTime           time.Duration // what each read and write occupies the disk for, besides its bytes
	NetworkBytesPerSecond int64         // in each direction
	Delay                 time.Duration // one way; a link has the larger delay of its two ends
	Jitter                time.Duration // the mean delay that the machine adds to what it sends, and again to what it receives
}

// DiskFault is a failure of a whole disk.
type DiskFault int32

// The disk faults.
const (
	DiskHealthy DiskFault = iota
	DiskHangs
	DiskFails            // with EIO
	DiskFull             // whatever needs new space fails with ENOSPC
	DiskFailsLargeWrites // writes of more than one page fail with EIO
	// On a volatile disk, the next sync of a file or the next write with vfs.SyncWrites fails with EIO and
	// loses data. The disk is then healthy again.
	DiskLosesSync
	DiskLosesSyncedWrite
)

// Usage counts a machine's disk work.
type Usage struct {
	ReadBytes, WrittenBytes, SyncCount int64
	// LostBytes is the unsynced data that power losses and failed syncs have discarded.
	LostBytes int64
	// HostExcess is the time by which the host's disk took longer than the emulated one, over all operations
	// of a limited disk, and MaxHostExcess is the most for one operation.
	HostExcess, MaxHostExcess time.Duration
}

// queue is a device that serves requests in order of arrival.
type queue struct {
	idleTime atomic.Int64 // Unix nanoseconds, which all processes share
}

// reserve returns the time at which a request that arrives now is complete.
func (q *queue) reserve(now int64, serviceTime time.Duration) int64 {
	if serviceTime == 0 {
		return now
	}
	for {
		idleTime := q.idleTime.Load()
		if end := max(idleTime, now) + int64(serviceTime); q.idleTime.CompareAndSwap(idleTime, end) {
			return end
		}
	}
}

func getTransferTime(byteCount int, bytesPerSecond int64) time.Duration {
	if bytesPerSecond == 0 {
		return 0
	}
	return time.Duration(int64(byteCount) * int64(time.Second) / bytesPerSecond)
}

type machine struct {
	diskRate, syncLatency, requestTime, networkRate, delay, jitter atomic.Int64
	diskFault                                                      atomic.Int32
	isPowerCut                                                     atomic.Bool
	lostBytes                                                      atomic.Int64
	disk, egress, ingress                                          queue
	readBytes, writtenBytes, syncCount                             atomic.Int64
	hostExcess, maxHostExcess                                      atomic.Int64
	isBlockedTo                                                    [MaxMachineCount]atomic.Bool
}

type sharedState [MaxMachineCount]machine

// Hardware is one process's handle on the emulated machines. It lasts until the process exits, because
// connections may still be draining when their user is done.
type Hardware struct {
	machines *sharedState
	clock    *clock
}

// Open maps the state at path, and creates it, without any limit, if it is missing.
func Open(path string) (*Hardware, error) {
	const size = unsafe.Sizeof(sharedState{})
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	truncateErr := file.Truncate(int64(size))
	memory, err := unix.Mmap(int(file.Fd()), 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err = errors.Join(truncateErr, err); err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	sharedClock, err := getClock()
	return &Hardware{machines: (*sharedState)(unsafe.Pointer(&memory[0])), clock: sharedClock}, err
}

// SetLimits applies to the operations that start afterwards.
func (h *Hardware) SetLimits(index int, limits Limits) {
	m := &h.machines[index]
	m.diskRate.Store(limits.DiskBytesPerSecond)
	m.syncLatency.Store(int64(limits.SyncLatency))
	m.requestTime.Store(int64(limits.RequestTime))
	m.networkRate.Store(limits.NetworkBytesPerSecond)
	m.delay.Store(int64(limits.Delay))
	m.jitter.Store(int64(limits.Jitter))
}

// SetDiskFault starts or ends a fault.
func (h *Hardware) SetDiskFault(index int, fault DiskFault) {
	h.machines[index].diskFault.Store(int32(fault))
}

// GetDiskFault returns the fault in force.
func (h *Hardware) GetDiskFault(index int) DiskFault {
	return DiskFault(h.machines[index].diskFault.Load())
}

// SetPowerCut makes the process on a volatile disk lose its unsynced writes and die, or restores the power.
func (h *Hardware) SetPowerCut(index int, isCut bool) { h.machines[index].isPowerCut.Store(isCut) }

// SetBlocked holds or releases everything that one machine sends to another. As with TCP, no byte is lost.
func (h *Hardware) SetBlocked(from, to int, isBlocked bool) {
	h.machines[from].isBlockedTo[to].Store(isBlocked)
}

// GetUsage returns the totals since the state was created.
func (h *Hardware) GetUsage(index int) Usage {
	m := &h.machines[index]
	return Usage{
		ReadBytes: m.readBytes.Load(), WrittenBytes: m.writtenBytes.Load(), SyncCount: m.syncCount.Load(), LostBytes: m.lostBytes.Load(),
		HostExcess: time.Duration(m.hostExcess.Load()), MaxHostExcess: time.Duration(m.maxHostExcess.Load()),
	}
}
