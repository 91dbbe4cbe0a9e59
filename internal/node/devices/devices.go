// Package devices has one I/O scheduler for each data directory, and probes the directories that lack a WAL.
package devices

import (
	"slices"

	"pacelog/internal/load"
	"pacelog/internal/loop"
	"pacelog/internal/storage/iosched"
)

// Schedulers is the scheduler of the WAL's disk, with the methods that concern all disks replaced. It belongs to the loop.
type Schedulers struct {
	*iosched.Scheduler
	all []*iosched.Scheduler
}

// NewSchedulers returns diskCount idle schedulers.
func NewSchedulers(eventLoop loop.Loop, diskCount int) *Schedulers {
	var all []*iosched.Scheduler
	for range diskCount {
		all = append(all, iosched.New(eventLoop))
	}
	return &Schedulers{all[0], all}
}

// ListSchedulers returns them in the order of the data directories.
func (s *Schedulers) ListSchedulers() []*iosched.Scheduler { return s.all }

// ObserveLoad tells the disks without a WAL that no commit waits for them.
func (s *Schedulers) ObserveLoad(current load.Load) {
	s.Scheduler.ObserveLoad(current)
	current.Redundancy, current.Commits = load.Unused, load.CommitCounts{}
	for _, secondary := range s.all[1:] {
		secondary.ObserveLoad(current)
	}
}

func (s *Schedulers) SetPressure(class iosched.Class, pressure float64) {
	for _, scheduler := range s.all {
		scheduler.SetPressure(class, pressure)
	}
}

func (s *Schedulers) IsClassActive(class iosched.Class) bool {
	return slices.ContainsFunc(s.all, func(scheduler *iosched.Scheduler) bool { return scheduler.IsClassActive(class) })
}

func (s *Schedulers) HasHungRead() bool {
	return slices.ContainsFunc(s.all, (*iosched.Scheduler).HasHungRead)
}

// GetTotalStatus is GetStatus with the usage and the bandwidth of all disks.
func (s *Schedulers) GetTotalStatus() iosched.Status {
	total := s.GetStatus()
	for _, secondary := range s.all[1:] {
		status := secondary.GetStatus()
		for class, usage := range status.UsageByClass {
			total.UsageByClass[class].Add(usage)
		}
		total.ReadBytesPerSecond += status.ReadBytesPerSecond
		total.WriteBytesPerSecond += status.WriteBytesPerSecond
	}
	return total
}
