package group

import (
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/load"
	"pacelog/internal/node/attachment"
	"pacelog/internal/node/walwriter"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
)

// ControlEntryTimeout is how long a leader waits for the commit of an entry without records.
const ControlEntryTimeout = 10 * time.Second

// Registry lists the types in Group.Attachments.
var Registry attachment.Registry

// Group is a local replica and its replica.Host. Other packages only read its fields, and keep their own state for it
// in Attachments.
type Group struct {
	*replica.Replica
	ID ids.Group
	// Placement and Config are nil while the local catalog does not know the group.
	Placement *controller.Group
	Config    *controller.TopicConfig // points into settings
	IsClosed  bool

	Pin walwriter.Pin

	StoreID uint64

	LedTerm      uint64 // the term in which this replica leads, or 0
	StepDownTerm uint64 // the last term in which it led
	StepDownTime time.Duration
	ByteRate     load.RateMeter
	RecordRate   load.RateMeter
	Attachments  attachment.Set

	// DeletionTime is when this leader last served DeleteRecords. DeleterOpenTime identifies that request's connection,
	// or is -1 if it was outdated.
	DeletionTime, DeleterOpenTime time.Duration
	// DeletionHoldEnd is the loop's time until which DeleteRecords waits for a backup.
	DeletionHoldEnd time.Duration

	table            *Table
	settings         effectiveSettings
	isDirty          bool
	isRegistered     bool
	activity         activity
	sharedMembership *raft.Membership // at the last TickSharedGroups
	rebaseShare      float64
	baseBytes        int
	stalledBytes     int // uncommitted in the latest base, if nothing had committed since the one before
	baseCommitIndex  uint64
	waitingSequence  uint64
	// basePin, unless zero, is a base that replaces the pin once the batches below baseOffset are durable.
	basePin    walwriter.Pin
	baseOffset int64
}

// GetLeaderTerm returns the term in which the replica leads, or 0. LedTerm follows only at the end of a batch.
func (g *Group) GetLeaderTerm() uint64 {
	if g.GetRole() != raft.Leader {
		return 0
	}
	return g.GetTerm()
}

// UpdateLedTerm makes LedTerm, StepDownTerm and StepDownTime follow the replica's role.
func (g *Group) UpdateLedTerm() (isChanged bool) {
	term := g.GetLeaderTerm()
	if term == g.LedTerm {
		return false
	}
	if g.LedTerm != 0 {
		g.StepDownTime = g.table.Now()
	}
	if term != 0 {
		g.StepDownTerm = term
	}
	g.LedTerm = term
	return true
}

// FlushConsensus sends and saves what the batch of tasks has produced. A later MarkDirty queues the replica again.
func (g *Group) FlushConsensus() {
	g.Flush()
	g.isDirty = false
}

// MarkClosed is final.
func (g *Group) MarkClosed() {
	g.EndQuiescence()
	g.IsClosed, g.LedTerm = true, 0
	g.table.newerConfigs.Delete(g.ID)
	g.AdvanceEpoch()
}

func (g *Group) isUnregistered() bool { return !g.isRegistered }

// AssignStore names the store of a salvaged replica.
func (g *Group) AssignStore(storeID uint64) { g.StoreID = storeID }

func (g *Group) HasGapBelow(offset int64) bool {
	return len(g.GetGaps()) > 0 && g.GetGaps()[0].Start < offset
}

// CanOthersElect reports whether the group could have a working leader without this node.
func (g *Group) CanOthersElect() bool {
	return g.GetMembership().HasQuorum(func(member raft.Member) bool {
		p := g.table.Peers.EnsurePeer(member.Node)
		return p.Link.CanReach(member) && !p.Health.IsFailed
	})
}

// Position labels a read. On a confirmed leader (IsLeader), the log end is the commit point; elsewhere, the applied
// point.
type Position struct {
	Term            uint64 `json:"term"`
	IsLeader        bool   `json:"is_leader"`
	AppliedIndex    uint64 `json:"applied_index"`
	LogStart        int64  `json:"log_start"`
	LogEnd          int64  `json:"log_end"`
	CompactionPoint int64  `json:"compaction_point"`
	// StableEnd is Kafka's last stable offset: the first record of an open transaction, or LogEnd.
	StableEnd int64 `json:"stable_end"`
	// HasLeaderRole is the replica's own view, also in a read that confirms nothing.
	HasLeaderRole bool `json:"-"`
}

// GetPosition labels a read. A leader reports its commit point even across a gap, because anything less
// would hide acknowledged appends.
func (g *Group) GetPosition(isLeader bool) Position {
	state := g.GetState()
	position := Position{
		Term: g.GetTerm(), IsLeader: isLeader, HasLeaderRole: g.GetLeaderTerm() != 0, AppliedIndex: g.GetCommitIndex(),
		LogStart: state.LogStart, LogEnd: state.NextOffset,
		// A backfill can bring compacted content before the entry that announces its compaction point.
		CompactionPoint: max(state.CompactionPoint, g.GetCoverage().GetCompactionPoint()),
	}
	if !isLeader {
		position.AppliedIndex, position.LogEnd = g.GetAppliedPoint()
	}
	position.StableEnd = min(position.LogEnd, state.GetStableEnd())
	return position
}
