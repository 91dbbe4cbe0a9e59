// Package scrub finds damage in data that nobody reads.
package scrub

import (
	"time"

	"pacelog/internal/node/attachment"
	"pacelog/internal/node/group"
	"pacelog/internal/node/process"
)

// Scrubber reads all stores in turn.
type Scrubber struct {
	*process.Context
	Dependencies

	cursor     scrubCursor
	isLoaded   bool
	isBusy     bool // with I/O, or with the delay after a step
	errorCount int
	// hasStartedPass is false during a pass that an earlier process began, whose end says nothing about newer data.
	hasStartedPass bool
	// readBytes counts from the start of the process. savedBytes is its value when the cursor was last saved.
	readBytes  int64
	savedBytes int64
	pause      scrubPause
	stores     storeList
}

// Init must precede any other call.
func (s *Scrubber) Init(context *process.Context, dependencies Dependencies) {
	s.Context, s.Dependencies = context, dependencies
}

// groupState is this package's state for one replica.
type groupState struct {
	scrubTime            time.Duration
	isRechecking         bool
	isReloading          bool
	reloadTime           time.Duration
	isSuspended          bool // at the last visit
	nextReadErrorLogTime time.Duration
	suspendedRetryTime   time.Duration
	hungOffsetCount      int64 // the last result of countHungOffsets
	// The first and the last of a series of read errors that are at most maxReadErrorInterval apart.
	firstReadErrorTime, lastReadErrorTime time.Duration
}

var groupKey = attachment.Register[groupState](&group.Registry)

func getState(g *group.Group) *groupState { return groupKey.Get(g.Attachments) }
