package devices

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"pacelog/internal/node/datadir"
	"pacelog/internal/node/process"
	"pacelog/internal/storage/vfs"
)

const (
	// ProbeInterval is the age from which an earlier state of one data directory is detected.
	ProbeInterval = time.Second
	// A probe that lasts while maxSkippedCount more are due counts as a failure of its disk. Unlike a timeout, that excludes a
	// pause of the process. It must be short, because the WAL fills while the flush hangs.
	maxSkippedCount = 3
)

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	Schedulers *Schedulers
	Directory  interface{ GetTrackers() []*datadir.Tracker }
	WAL        interface{ GetSyncedSequence() uint64 }
	Disk       interface{ RecordDiskError(disk int, err error) }
	Events     interface{ FinishStop() }
}

// Prober advances the position of each secondary, which also shows that the disk works.
type Prober struct {
	*process.Context
	Dependencies

	probes []probe // one per secondary
}

type probe struct {
	isRunning    bool
	skippedCount int
}

// Init must precede any other call.
func (p *Prober) Init(context *process.Context, dependencies Dependencies) {
	p.Context, p.Dependencies = context, dependencies
	p.probes = make([]probe, len(dependencies.Schedulers.all)-1)
}

// IsActive reports a running probe.
func (p *Prober) IsActive() bool {
	return slices.ContainsFunc(p.probes, func(current probe) bool { return current.isRunning })
}

// TickProbes starts those that are due.
func (p *Prober) TickProbes() {
	if len(p.probes) == 0 || !p.IsDue(ProbeInterval, 0) {
		return
	}
	for index, tracker := range p.Directory.GetTrackers() {
		if current := &p.probes[index]; !current.isRunning {
			p.startProbe(index, tracker)
		} else if current.skippedCount++; current.skippedCount >= maxSkippedCount {
			p.Disk.RecordDiskError(index+1, fmt.Errorf("a sync has stalled for %s", maxSkippedCount*ProbeInterval))
		}
	}
}

func (p *Prober) startProbe(index int, tracker *datadir.Tracker) {
	startTime, sequence := p.Now(), p.WAL.GetSyncedSequence()
	p.probes[index] = probe{isRunning: true}
	var err error
	p.Loop.Go(func() { err = tracker.AdvancePosition(sequence) }, func() {
		if p.probes[index].isRunning = false; err == nil {
			p.Schedulers.all[index+1].ObserveProbe(startTime)
		} else if !vfs.IsOutOfSpace(err) {
			p.Disk.RecordDiskError(index+1, err)
		}
		p.Events.FinishStop()
	})
}

// NewFinalProbe returns the blocking last step of a stop. After it, every earlier state of a single directory is detected.
func (p *Prober) NewFinalProbe() func() error {
	trackers, sequence := p.Directory.GetTrackers(), p.WAL.GetSyncedSequence()
	return func() (err error) {
		for _, tracker := range trackers {
			if probeErr := tracker.AdvancePosition(sequence); !vfs.IsOutOfSpace(probeErr) {
				err = errors.Join(err, probeErr)
			}
		}
		return err
	}
}
