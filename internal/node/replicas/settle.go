package replicas

import (
	"pacelog/internal/node/group"
)

// RunShards gives the replicas their queued messages and syncs, and settles each that has called MarkDirty. That can
// leave new work for the shards.
func (d *Driver) RunShards() {
	d.inboxBytes, d.hasClosedGroup = 0, false
	shards := d.Groups.RunShards(func(shard *group.Shard) { d.workers[shard.Index].runShard() })
	d.Appends.AttemptReturnedAppends(shards)
	// All outcomes that the shards have taken are delivered before the loop decides later ones.
	for _, shard := range shards {
		result := &d.workers[shard.Index].result
		d.Admission.AddUncommittedBytes(result.uncommittedBytes)
		for _, completion := range result.completions {
			completion.Completer.Complete(completion.Outcome)
		}
		result.uncommittedBytes, result.completions = 0, resetSlice(result.completions)
	}
	for _, shard := range shards {
		d.finishShard(&d.workers[shard.Index].result)
	}
}

// finishShard does what a shard has left to the loop.
func (d *Driver) finishShard(result *shardResult) {
	for _, g := range result.changedGroups {
		d.notifyComponents(g)
	}
	for index := range result.messages {
		if queued := &result.messages[index]; queued.isCurrent() && !d.IsStopped() {
			queued.decodeBody(&d.decoded)
			d.handleMessage(queued.peer, queued.groupID, &d.decoded)
		}
	}
	for _, g := range result.untickedGroups {
		d.tickOnLoop(g, result.tick)
	}
	d.tailBytes, result.tailBytes = d.tailBytes+result.tailBytes, 0
	for _, g := range result.unsettledGroups {
		d.settleGroup(g)
	}
	result.changedGroups, result.messages = resetSlice(result.changedGroups), resetSlice(result.messages)
	result.unsettledGroups, result.untickedGroups = resetSlice(result.unsettledGroups), resetSlice(result.untickedGroups)
}

// settleGroup acts on everything that happened to the replica during a batch of tasks. Commits are answered first,
// because they make room for held appends, whose entries then leave with the same messages.
// A step that is added here also needs its condition in shardWorker.trySettleGroup.
func (d *Driver) settleGroup(g *group.Group) {
	if g.IsClosed {
		return
	}
	if g.NeedsRefresh() {
		d.Stores.RefreshFromStore(g)
	}
	d.settleRole(g)
	g.RefreshSettings()
	g.ResolveWaiters()
	d.Admission.CountUncommittedBytes(g)
	d.Appends.ReleaseHeldAppends(g)
	g.FlushConsensus()
	d.notifyComponents(g)
}

// notifyComponents serves what has waited for a confirmation or for new records.
func (d *Driver) notifyComponents(g *group.Group) {
	d.Access.ResolveConfirmations(g)
	if state := getState(g); g.GetState().NextOffset != state.settledOffset {
		state.settledOffset = g.GetState().NextOffset
		d.Reads.WakeReaders(g)
		d.Flusher.ScheduleFlush(g)
	}
}

func (d *Driver) settleRole(g *group.Group) {
	wasLeader := g.LedTerm != 0
	if !g.UpdateLedTerm() {
		return
	}
	if wasLeader {
		d.Leaders.HandleStepDown(g)
		d.Reads.WakeReaders(g)
	}
	if g.LedTerm != 0 {
		d.Leaders.HandleElection(g)
		if len(g.GetGaps()) > 0 {
			d.CatchUp.AddGroup(g.ID)
		}
		d.Routes.UpdateAnnouncement(g)
	}
}
