// Package flush moves committed batches from memory to the stores, and then lets their replicas release the WAL.
package flush

import (
	"sync/atomic"
	"time"

	"pacelog/internal/node/attachment"
	"pacelog/internal/node/group"
	"pacelog/internal/node/process"
)

// Flusher shares the slots for compression and syncs among the replicas, in order of arrival.
type Flusher struct {
	*process.Context
	Dependencies

	waiting     []*group.Group
	encodeCount int
	syncCount   int // of replicas with needsSync
	// writtenCount is those of them that only wait for their batch.
	writtenCount int
	batches      syncBatches
	queuedBytes  int // ready to be written, as of the last tick
	copiedBytes  int // forward in the WAL, in this tick
	unsynced     unsyncedMemory
	cache        syncedCache
	syncWaiting  []*group.Group // for one of the maxSyncCount slots
	// hasRetainedFiles means that the WAL retains its files, as of the last tick. Jobs read it off the loop.
	hasRetainedFiles atomic.Bool
	output           Output

	// requested are the groups of RequestFlush. From guaranteedRequestTime on, the first starts at any pressure.
	requested             []*group.Group
	guaranteedRequestTime time.Duration

	// lastReservedSyncTime is the maximum of the replicas' reservations; see isAgedSyncDue.
	lastReservedSyncTime time.Duration

	// blockedPinSequence is the oldest pin whose base found no room in the WAL, until blockedPinExpiry.
	blockedPinSequence uint64
	blockedPinExpiry   time.Duration
}

// Init must precede any other call.
func (q *Flusher) Init(context *process.Context, dependencies Dependencies) {
	q.Context, q.Dependencies = context, dependencies
}

var groupKey = attachment.Register[groupState](&group.Registry)

func getState(g *group.Group) *groupState { return groupKey.Get(g.Attachments) }
