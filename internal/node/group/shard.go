package group

import (
	"math/bits"
	"math/rand/v2"
	"slices"

	"golang.org/x/sys/cpu"

	"pacelog/internal/ids"
	"pacelog/internal/node/peers"
	"pacelog/internal/node/walwriter"
)

// Shard is a fixed subset of a node's replicas, and the unit of parallel work. In RunShards, one thread owns a shard
// with its replicas and their attachments, and may only read everything else. At any other time the loop owns them all.
type Shard struct {
	_     cpu.CacheLinePad
	Index int

	table            *Table
	activity         shardActivity
	hasRemovedGroups bool // in activity.groups
	isScheduled      bool
	dirtyGroups      []*Group
	takenCount       int      // of dirtyGroups
	syncBaseGroups   []*Group // see SaveSyncBase
	// syncWaiters are in the order of their sequences. The WAL knows only the shard, up to waitingSequence.
	syncWaiters     []syncWaiter
	waitingSequence uint64

	// output is where the replicas write: the node itself, or buffers while the shard is isolated.
	output     output
	isIsolated bool
	buffers    shardBuffers
}

type output struct {
	wal    RecordWriter
	peers  MessageSender
	random *rand.Rand
}

// shardBuffers hold the effects of an isolated shard on the node until the loop merges them.
type shardBuffers struct {
	part                     walwriter.Part
	outbox                   peers.ShardOutbox
	random                   *rand.Rand
	isActive, isEpochChanged bool
}

type syncWaiter struct {
	group    *Group
	sequence uint64
}

// GetShard returns the shard of a group, which need not exist. Any goroutine may call it.
func (t *Table) GetShard(id ids.Group) *Shard {
	// Fibonacci hashing, because placement gives a node groups with evenly spaced IDs.
	index, _ := bits.Mul64(uint64(id)*0x9e3779b97f4a7c15, uint64(len(t.shards)))
	return t.shards[index]
}

func (g *Group) getShard() *Shard { return g.table.GetShard(g.ID) }

// ListActiveGroups returns the shard's part of Table.ListActiveGroups.
func (s *Shard) ListActiveGroups() []*Group {
	if s.hasRemovedGroups {
		s.activity.groups, s.hasRemovedGroups = slices.DeleteFunc(s.activity.groups, (*Group).isUnregistered), false
	}
	return s.activity.groups
}

// AddWork has the next RunShards run the shard. A unit of workCount is one message, sync or changed replica. An isolated
// shard is running, and needs no scheduling.
func (s *Shard) AddWork(workCount int) {
	t := s.table
	if s.isIsolated {
		return
	}
	t.workCount += workCount
	if !s.isScheduled {
		s.isScheduled, t.scheduledShards = true, append(t.scheduledShards, s)
	}
}

// TakeDirtyGroup returns the replicas in the order of their MarkDirty, and then nil.
func (s *Shard) TakeDirtyGroup() *Group {
	if s.takenCount == len(s.dirtyGroups) {
		clear(s.dirtyGroups)
		s.dirtyGroups, s.takenCount = s.dirtyGroups[:0], 0
		return nil
	}
	s.takenCount++
	return s.dirtyGroups[s.takenCount-1]
}

func (s *Shard) addSyncWaiter(g *Group, sequence uint64) {
	s.syncWaiters = append(s.syncWaiters, syncWaiter{g, sequence})
	if s.waitingSequence != sequence {
		s.waitingSequence = sequence
		s.output.wal.AddSyncWaiter(s)
	}
}

// HandleWALSync implements walwriter.SyncWaiter.
func (s *Shard) HandleWALSync(uint64) { s.AddWork(len(s.syncWaiters)) }

// notifySyncWaiters tells the replicas of their records that have become durable.
func (s *Shard) notifySyncWaiters() {
	syncedSequence, count := s.table.WAL.GetSyncedSequence(), 0
	for ; count < len(s.syncWaiters) && s.syncWaiters[count].sequence <= syncedSequence; count++ {
		s.syncWaiters[count].group.HandleWALSync(syncedSequence)
	}
	remainingCount := copy(s.syncWaiters, s.syncWaiters[count:])
	clear(s.syncWaiters[remainingCount:])
	s.syncWaiters = s.syncWaiters[:remainingCount]
}

func (s *Shard) noteActivity() {
	if s.isIsolated {
		s.buffers.isActive = true
	} else {
		s.table.NoteActivity()
	}
}

// advanceEpoch may be late, because the loop answers a round only after the merge.
func (s *Shard) advanceEpoch() {
	if s.isIsolated {
		s.buffers.isEpochChanged = true
	} else {
		s.table.Rounds.AdvanceEpoch()
	}
}

// isolateOutput makes the replicas write to the shard's buffers until mergeState.
func (s *Shard) isolateOutput() {
	t, b := s.table, &s.buffers
	if b.random == nil {
		b.random = rand.New(rand.NewPCG(uint64(t.Now()), uint64(t.Config.ID)*maxShardCount+uint64(s.Index)))
	}
	t.WAL.OpenPart(&b.part)
	t.Peers.OpenShardOutbox(&b.outbox)
	s.output, s.isIsolated = output{&b.part, &b.outbox, b.random}, true
}

// mergeState merges all but the messages.
func (s *Shard) mergeState() {
	t, b := s.table, &s.buffers
	s.output, s.isIsolated = t.getOutput(), false
	t.WAL.MergePart(&b.part)
	if b.isActive {
		s.noteActivity()
	}
	if b.isEpochChanged {
		s.advanceEpoch()
	}
	b.isActive, b.isEpochChanged = false, false
}
