// Package iosched paces all disk work of a node other than the WAL, so that the WAL goes first.
package iosched

import (
	"time"

	"pacelog/internal/loop"
	"pacelog/internal/storage/vfs"
)

// Class is a kind of background work with its own share of the disk.
type Class uint8

// The classes.
const (
	Flush Class = iota // segment writes and syncs of live data, and opening stores
	BackfillRead
	BackfillWrite
	ColdRead
	Compaction
	Deletion
	Scrub
	ClassCount
)

// Job is one small piece of disk work. Submitters bound how many they have outstanding.
type Job struct {
	Class          Class
	EstimatedBytes int
	Run            func() vfs.Usage // off the loop
	Done           func()           // on the loop
}

// Status is a snapshot for reports and for the leadership policy.
type Status struct {
	UsageByClass [ClassCount]vfs.Usage `json:"usage_by_class"`
	WALUsage     vfs.Usage             `json:"wal_usage"`
}

// Scheduler belongs to the loop.
type Scheduler struct{}

// New returns an idle scheduler.
func New(eventLoop loop.Loop) *Scheduler { panic("unimplemented") }

// String returns the class's name in metrics.
func (c Class) String() string { panic("unimplemented") }

// Submit queues job. Jobs of one class start in order, and several may run at once.
func (s *Scheduler) Submit(job Job) { panic("unimplemented") }

// ObserveWALStart is called when a WAL write starts. One runs at a time.
func (s *Scheduler) ObserveWALStart() { panic("unimplemented") }

// ObserveWALDone is called when that write has finished after duration.
func (s *Scheduler) ObserveWALDone(usage vfs.Usage, duration time.Duration) { panic("unimplemented") }

// SetPressure tells how close a class's backlog is to refusing appends, from 0 to 1.
func (s *Scheduler) SetPressure(class Class, pressure float64) { panic("unimplemented") }

// SetLatencyTarget sets the append latency that must hold at p99.
func (s *Scheduler) SetLatencyTarget(target time.Duration) { panic("unimplemented") }

// GetStatus returns the current figures.
func (s *Scheduler) GetStatus() Status { panic("unimplemented") }
