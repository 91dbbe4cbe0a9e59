// Package batching decides when a node sends its frames and starts a WAL write.
package batching

import (
	"time"

	"pacelog/internal/node/process"
)

// Pacer makes a busy node work in cycles.
type Pacer struct {
	*process.Context
	Dependencies

	isBusy       bool
	messageCount int              // received since the last tick
	arrivals     process.Arrivals // of the current roundTripPeriod
	// hasIndependentLoad means that the clients would send no more if their appends committed sooner.
	hasIndependentLoad bool
	roundTrip          time.Duration // to the nearest peer, or 0
	interval           time.Duration // of a cycle
	// cycleStart is the last output at which a WAL write could start, and outputTime the last of any kind.
	cycleStart    time.Duration
	outputTime    time.Duration
	inputTime     time.Duration // the end of the last Loop.DeferInput
	batchDeadline time.Duration
}

// Init must precede any other call.
func (b *Pacer) Init(context *process.Context, dependencies Dependencies) {
	b.Context, b.Dependencies = context, dependencies
}
