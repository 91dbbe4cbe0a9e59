package replicas

import (
	"time"

	"pacelog/internal/node/compactor"
	"pacelog/internal/node/group"
	"pacelog/internal/raft"
)

// maxGroupTailBytes bounds the committed entries that one replica keeps for followers.
const maxGroupTailBytes = 32 << 20

const maintenanceInterval = 100 * time.Millisecond

func (d *Driver) PostGroupTick() {
	if !d.isGroupTickPosted {
		d.isGroupTickPosted = true
		d.Loop.Post(d.TickGroups)
	}
}

func (d *Driver) TickGroups() {
	d.isGroupTickPosted = false
	d.RunShards() // a timeout must not overtake a message that has arrived
	maxTailBytes := min(maxGroupTailBytes, d.Limits.TailBytes)
	if d.tailBytes > d.Limits.TailBytes && len(d.Groups.ListGroups()) > 0 {
		maxTailBytes = 2 * d.Limits.TailBytes / len(d.Groups.ListGroups())
		if d.tailBytes > d.Limits.TailBytes*5/4 {
			maxTailBytes /= 2
		}
	}
	d.tailBytes = 0
	d.Flusher.ResetFlushBacklog()
	for _, g := range d.Groups.ListGroups() {
		d.Stores.RefreshFromStore(g)
		if d.Rollback.AdvanceVerification(g) {
			g.Tick(maxTailBytes)
		}
		d.tailBytes += g.GetTailBytes()
		if g.CanPropose() {
			g.ProposeClusterVersion(d.Directory.GetClusterVersion())
		}
		d.Appends.ExpireAppends(g)
		d.Admission.MarkIfOverdue(g)
		d.Access.ResolveConfirmations(g)
		d.Reads.DropFinishedReads(g)
		d.Flusher.TickDiskless(g)
		d.Flusher.TickFlush(g)
		if (g.GetRole() == raft.Leader) != (g.LedTerm != 0) || d.Appends.HasParkedAppends(g) {
			g.RequestFlush()
		}
	}
	d.Flusher.SyncForMemory()
}

// TickMaintenance starts the background work of each replica that is due.
func (d *Driver) TickMaintenance() {
	var survey compactor.Survey
	for _, g := range d.Groups.ListGroups() {
		d.Metadata.RemindInitialVoters(g)
		if d.IsDue(maintenanceInterval, uint64(g.ID)) {
			d.maintainGroup(g)
		}
		d.Compactor.SurveyCompaction(g, &survey)
	}
	d.Compactor.StartNextCompaction(&survey)
}

func (d *Driver) maintainGroup(g *group.Group) {
	d.Retention.ProtectUnconfirmedTimes(g)
	if g.CanPropose() && g.IsEstablishedLeader() && g.Placement != nil && g.Config != nil &&
		d.Metadata.IsCatalogCurrent() {
		d.Leaders.AdvanceMembership(g)
		d.Retention.ProposeDecisions(g)
		d.Metadata.ReplaceForgottenGroupCount(g)
	}
	if d.Stores.HasOpenStore(g) {
		d.Stores.StartDeletion(g)
	}
	if len(g.GetGaps()) > 0 && d.IsDue(time.Second, uint64(g.ID)) {
		d.CatchUp.AddGroup(g.ID)
	}
}
