package compaction

import (
	"cmp"
	"errors"
	"sync"

	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

// ErrAbandoned is the result of every step after Abandon.
var ErrAbandoned = errors.New("abandoned because a read of a segment or a write of the output did not return")

// stepGuard lets another goroutine end a Job or a Sampler whose step waits for a read, or for a write of its
// temporary output. A step holds the mutex at all other times, so the store does not change after a successful abandonStep.
type stepGuard struct {
	mutex       sync.Mutex
	isAbandoned bool
	lastRead    PendingRead // of the latest step; zero if that read nothing, or has ended with a write
}

// PendingRead is the arguments of a segment.Store.ReadBlocks.
type PendingRead struct {
	Offsets     segment.Range
	StoredBytes int
	// IsOutputWrite replaces those while the step writes its temporary output.
	IsOutputWrite bool
}

// runStep runs step, which adds its I/O to usage, under the mutex.
func (g *stepGuard) runStep(usage *vfs.Usage, step func() error) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isAbandoned {
		return ErrAbandoned
	}
	g.lastRead = PendingRead{}
	err := step()
	if usage.WrittenBytes > 0 || usage.SyncCount > 0 {
		g.lastRead = PendingRead{} // the caller may not know yet that a slow write has returned
	}
	return err
}

// runRead requires the mutex, and releases it during read.
func (g *stepGuard) runRead(arguments PendingRead, read func()) error {
	g.lastRead = arguments
	g.mutex.Unlock()
	read()
	g.mutex.Lock()
	if g.isAbandoned {
		return ErrAbandoned
	}
	return nil
}

// runOutputWrite implements segment.Rewriter.RunOutputWrite. It requires the mutex.
func (g *stepGuard) runOutputWrite(write func() error) (err error) {
	guardErr := g.runRead(PendingRead{IsOutputWrite: true}, func() { err = write() })
	g.lastRead = PendingRead{}
	return cmp.Or(guardErr, err)
}

func (g *stepGuard) abandonStep(releaseMemory func()) (read PendingRead, isAbandoned bool) {
	if !g.mutex.TryLock() {
		return read, false
	}
	defer g.mutex.Unlock()
	if g.lastRead == (PendingRead{}) {
		return read, false
	}
	g.isAbandoned = true
	releaseMemory()
	return g.lastRead, true
}

// Abandon may run beside Step, and does not block. It fails while the step does anything but read a segment or write
// its temporary output. After it succeeds, the job holds only its I/O buffers and another job may run on the store. It must still be closed.
func (j *Job) Abandon() (read PendingRead, isAbandoned bool) {
	return j.guard.abandonStep(func() {
		if j.table != nil {
			*j.table = keyTable{}
		}
		if j.pass != nil && j.pass.partitioner != nil {
			*j.pass.partitioner = partitioner{spill: j.pass.partitioner.spill}
		}
	})
}

// Abandon is Job.Abandon for a sampler, which OpenSampler may then replace.
func (s *Sampler) Abandon() (read PendingRead, isAbandoned bool) {
	return s.guard.abandonStep(func() {})
}
