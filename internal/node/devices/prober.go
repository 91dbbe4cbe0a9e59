package devices

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"pacelog/internal/leadership"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/process"
	"pacelog/internal/storage/vfs"
)

const (
	// ProbeInterval is the age from which a secondary detects an earlier state of the primary.
	ProbeInterval = time.Second
	// A probe that lasts while maxSkippedCount more are due counts as a failure, unless its disk completes other writes. Unlike
	// a timeout, that excludes a pause of the process. It must be short while the unflushed backlog exceeds minUrgentBacklog of its
	// bound. Below that, appends do not notice the stall, and a failure would move the leaders for nothing.
	maxSkippedCount       = 10
	maxUrgentSkippedCount = 3
	minUrgentBacklog      = 0.25
)

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	Schedulers *Schedulers
	Directory  Directory
	WAL        interface{ GetSyncedSequence() uint64 }
	Disk       interface{ RecordDiskError(disk int, err error) }
	Health     interface{ GetHealth() leadership.Health }
	Events     interface{ FinishStop() }
}

// Directory is implemented by datadir.Directory.
type Directory interface {
	GetTrackers() []*datadir.Tracker
	ListMembers() []datadir.Member
}

// Prober advances the position of each secondary, which also shows that the disk works.
type Prober struct {
	*process.Context
	Dependencies

	probes []probe // one per secondary
}

type probe struct {
	isRunning, isOnPrimary bool
	skippedCount           int // since completed last changed
	completed              vfs.Usage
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
		switch current, completed := &p.probes[index], p.countWrites(index); {
		case !current.isRunning:
			p.startProbe(index, tracker)
		case current.isOnPrimary || p.sharesWALDisk(index) || completed != current.completed: // the WAL shows a stall of its own disk
			current.skippedCount, current.completed = 0, completed
		default:
			current.skippedCount++
			if current.skippedCount >= maxSkippedCount || current.skippedCount >= maxUrgentSkippedCount && p.Health.GetHealth().Pressure > minUrgentBacklog {
				p.Disk.RecordDiskError(index+1, fmt.Errorf("no write or sync has completed for %s", time.Duration(current.skippedCount)*ProbeInterval))
			}
		}
	}
}

// countWrites returns the writes and syncs that a secondary has completed. A frozen file system still serves reads.
func (p *Prober) countWrites(index int) (total vfs.Usage) {
	for _, usage := range p.Schedulers.all[index+1].GetStatus().UsageByClass {
		total.Add(vfs.Usage{WrittenBytes: usage.WrittenBytes, SyncCount: usage.SyncCount})
	}
	return total
}

func (p *Prober) sharesWALDisk(index int) bool {
	members := p.Directory.ListMembers()
	id, isKnown := p.Config.FileSystemIDs[members[index+1].Path]
	return isKnown && id == p.Config.FileSystemIDs[members[0].Path]
}

func (p *Prober) startProbe(index int, tracker *datadir.Tracker) {
	startTime, sequence, current := p.Now(), p.WAL.GetSyncedSequence(), &p.probes[index]
	*current = probe{isRunning: true, completed: p.countWrites(index)}
	var err error
	finish := func() {
		if current.isRunning = false; err != nil && !vfs.IsOutOfSpace(err) {
			p.Disk.RecordDiskError(index+1, err)
		}
		p.Events.FinishStop()
	}
	p.Loop.Go(func() { err = tracker.AdvancePosition(sequence) }, func() {
		if err != nil {
			finish()
			return
		}
		current.isOnPrimary = true
		p.Schedulers.all[index+1].ObserveProbe(startTime)
		p.Loop.Go(func() { err = tracker.AdvanceWitness() }, finish)
	})
}

// NewFinalProbe returns the blocking last step of a stop. After it, every earlier state of a single directory is detected.
func (p *Prober) NewFinalProbe() func() error {
	trackers, sequence := p.Directory.GetTrackers(), p.WAL.GetSyncedSequence()
	return func() (err error) {
		for _, tracker := range trackers {
			probeErr := tracker.AdvancePosition(sequence)
			if probeErr == nil {
				probeErr = tracker.AdvanceWitness()
			}
			if !vfs.IsOutOfSpace(probeErr) {
				err = errors.Join(err, probeErr)
			}
		}
		return err
	}
}
