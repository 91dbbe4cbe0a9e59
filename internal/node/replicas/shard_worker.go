package replicas

import (
	"golang.org/x/sys/cpu"

	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/peers"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
	"pacelog/internal/wire"
)

// shardWorker is the code that runs on a shard's thread. It changes only that shard's replicas, and has no access
// to the node beyond ShardDependencies. What needs more, it leaves in its result for the loop.
type shardWorker struct {
	_ cpu.CacheLinePad
	ShardDependencies

	shard   *group.Shard
	inbox   []queuedMessage
	tick    *consensusTick // nil unless the next run includes one
	decoded raft.Message
	// deferredGroups have a message in result.messages, which their later ones must not overtake.
	deferredGroups map[ids.Group]bool
	result         shardResult
}

// queuedMessage is a well-formed consensus message in the frame in which it arrived.
type queuedMessage struct {
	peer    *peers.Peer
	bootID  uint64 // of peer at that time
	groupID ids.Group
	body    []byte
}

// isCurrent reports that the sender's boot is still accepted.
func (m *queuedMessage) isCurrent() bool { return m.peer.BootID == m.bootID }

func (m *queuedMessage) decodeBody(message *raft.Message) {
	message.Decode(&wire.Reader{Buffer: m.body})
}

// shardResult is the work that a shard leaves to the loop.
type shardResult struct {
	uncommittedBytes int // the change of the admission's total
	completions      []replica.Completion
	changedGroups    []*group.Group // need notifyComponents
	unsettledGroups  []*group.Group // need all of settleGroup
	messages         []queuedMessage

	tick           *consensusTick // of the last run with one
	tailBytes      int            // of the replicas that it has ticked
	untickedGroups []*group.Group
}

func (w *shardWorker) runShard() {
	for index := range w.inbox {
		if queued := &w.inbox[index]; queued.isCurrent() && !w.tryStepMessage(queued) {
			w.deferredGroups[queued.groupID] = true
			w.result.messages = append(w.result.messages, *queued)
		}
	}
	w.inbox = resetSlice(w.inbox)
	clear(w.decoded.Entries[:cap(w.decoded.Entries)]) // they would keep a frame alive
	if w.tick != nil {
		w.tickGroups()
	}
	clear(w.deferredGroups)
	w.Appends.ProposeDispatchedAppends(w.shard)
	for g := w.shard.TakeDirtyGroup(); g != nil; g = w.shard.TakeDirtyGroup() {
		if !g.IsClosed && !w.trySettleGroup(g) {
			w.result.unsettledGroups = append(w.result.unsettledGroups, g)
		}
	}
}

// tryStepMessage is Driver.handleMessage for the replication of a working replica. It does nothing in other cases.
func (w *shardWorker) tryStepMessage(queued *queuedMessage) (isHandled bool) {
	g, message := w.Groups.FindGroup(queued.groupID), &w.decoded
	if g == nil || w.deferredGroups[queued.groupID] || !w.Rollback.IsVerified(g) {
		return false
	}
	queued.decodeBody(message)
	if g.GetSelf().ID != message.To || message.Kind.IsElection() || message.Checkpoint != nil || g.ContradictsCommitted(message) {
		return false
	}
	if len(message.Entries) > 0 && (!w.Health.CanSaveAsFollower() || w.Compactor.ExceedsCatchUpBound(g)) {
		return false
	}
	stepMessage(g, queued.peer, message, w.Health)
	return true
}

// trySettleGroup is Driver.settleGroup for a replica whose log alone has changed. It does nothing in other cases.
func (w *shardWorker) trySettleGroup(g *group.Group) (isSettled bool) {
	if g.ID == ids.MetadataGroup || g.NeedsRefresh() || g.GetLeaderTerm() != g.LedTerm || g.HasNewSettings() ||
		w.Appends.MayReleaseAppends(g) {
		return false
	}
	for completion, isFound := g.TakeCompletion(); isFound; completion, isFound = g.TakeCompletion() {
		w.result.completions = append(w.result.completions, completion)
	}
	w.result.uncommittedBytes += w.Admission.RecountUncommittedBytes(g)
	g.FlushConsensus()
	state, nextOffset := getState(g), g.GetState().NextOffset
	hasNewRecords := nextOffset != state.settledOffset
	if w.Access.HasDecidedConfirmation(g) || hasNewRecords && (w.Reads.HasWaitingReader(g) || w.Flusher.NeedsScheduling(g)) {
		w.result.changedGroups = append(w.result.changedGroups, g)
	} else {
		state.settledOffset = nextOffset
	}
	return true
}

// resetSlice keeps the capacity of values, but nothing that they refer to.
func resetSlice[T any](values []T) []T {
	clear(values)
	return values[:0]
}
