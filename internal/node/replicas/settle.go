package replicas

import (
	"pacelog/internal/node/group"
)

// SettleGroups settles each replica that has called RequestFlush.
func (d *Driver) SettleGroups() {
	for g := d.Groups.TakeDirtyGroup(); g != nil; g = d.Groups.TakeDirtyGroup() {
		d.settleChanges(g)
	}
}

// settleChanges acts on everything that happened to the replica during a batch of tasks. Commits are answered first,
// because they make room for held appends, whose entries then leave with the same messages.
func (d *Driver) settleChanges(g *group.Group) {
	state := getState(g)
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
	d.Access.ResolveConfirmations(g)
	if g.GetState().NextOffset != state.settledOffset {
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
