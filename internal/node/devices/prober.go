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
	// probeTimeout is when an unfinished probe counts as a failure of its disk.
	probeTimeout = 15 * time.Second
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

	// startTimes has the start of each secondary's running probe, or 0.
	startTimes []time.Duration
}

// Init must precede any other call.
func (p *Prober) Init(context *process.Context, dependencies Dependencies) {
	p.Context, p.Dependencies = context, dependencies
	p.startTimes = make([]time.Duration, len(dependencies.Schedulers.all)-1)
}

// IsActive reports a running probe.
func (p *Prober) IsActive() bool {
	return slices.ContainsFunc(p.startTimes, func(startTime time.Duration) bool { return startTime != 0 })
}

// TickProbes starts those that are due.
func (p *Prober) TickProbes() {
	if len(p.startTimes) == 0 || !p.IsDue(ProbeInterval, 0) {
		return
	}
	for index, tracker := range p.Directory.GetTrackers() {
		if startTime := p.startTimes[index]; startTime == 0 {
			p.startProbe(index, tracker)
		} else if p.Now()-startTime > probeTimeout {
			p.Disk.RecordDiskError(index+1, fmt.Errorf("a sync has stalled for more than %s", probeTimeout))
		}
	}
}

func (p *Prober) startProbe(index int, tracker *datadir.Tracker) {
	startTime, sequence := max(p.Now(), 1), p.WAL.GetSyncedSequence()
	p.startTimes[index] = startTime
	var err error
	p.Loop.Go(func() { err = tracker.AdvancePosition(sequence) }, func() {
		if p.startTimes[index] = 0; err == nil {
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
