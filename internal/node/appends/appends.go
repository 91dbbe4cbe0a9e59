// Package appends takes an append through its steps: validate, deduplicate, admit, propose, answer.
package appends

import (
	"time"

	"pacelog/internal/fairqueue"
	"pacelog/internal/node/attachment"
	"pacelog/internal/node/group"
	"pacelog/internal/node/process"
	"pacelog/internal/node/stats"
)

// Service runs the appends of all groups, and holds those that must wait.
type Service struct {
	*process.Context
	Dependencies

	// forgottenProducers holds their refusals on all connections, because a client may reconnect for each retry.
	forgottenProducers refusalTable

	heldBytes         int
	queue             fairqueue.Queue[*flow]
	checks            fairqueue.Heap[*flow] // all flows, by the time of their next check
	retries           retrySchedule
	queueEmptyTime    time.Duration
	isWakeupScheduled bool
	appendMonitor     appendMonitor

	shards           []shardState // by their index
	shardRunCount    uint64
	encodingRequests map[groupSender][]*Request // see startAfterEncoding
}

// Init must precede any other call, and follow that of Groups.
func (s *Service) Init(context *process.Context, dependencies Dependencies) {
	s.Context, s.Dependencies = context, dependencies
	s.shards = make([]shardState, len(s.Groups.ListShards()))
}

// groupState is this package's state for one replica.
type groupState struct {
	dispatchEnd uint64 // Service.shardRunCount once the shard has taken all dispatched appends
	// defersChecks lasts from an append that has passed the replica's checks on the loop until the shard returns one.
	defersChecks bool

	flows          []*flow
	flowsBySender  map[sender]*flow
	parked         []*flow // may also list flows that have since been queued or deleted
	heldBytes      int
	share          fairqueue.Group[*flow]
	throttledUntil time.Duration
	acknowledged   stats.Traffic
	// redirectBackoffUntil follows the latest append of a Stream with MarkRedirectBackoff.
	redirectBackoffUntil time.Duration
}

var groupKey = attachment.Register[groupState](&group.Registry)

func getState(g *group.Group) *groupState { return groupKey.Get(g.Attachments) }

func (s *Service) GetAcknowledged(g *group.Group) stats.Traffic { return getState(g).acknowledged }
