package group

import (
	"pacelog/internal/ids"
	"pacelog/internal/node/walwriter"
	"pacelog/internal/wire"
)

// syncBaseWork is the work, in the units of Shard.AddWork, of a base with some tens of producers.
const syncBaseWork = 16

func (g *Group) WaitForSync() uint64 {
	t := g.table
	if g.waitingSequence != t.WAL.GetOpenSequence() {
		g.waitingSequence = t.WAL.GetOpenSequence()
		if g.ID == ids.MetadataGroup { // all shards read that replica, so only the loop changes it
			t.WAL.AddSyncWaiter(g)
		} else {
			g.getShard().addSyncWaiter(g, g.waitingSequence)
		}
	}
	return t.WAL.GetOpenSequence()
}

// SaveBase writes the replica's whole state, which releases its earlier records.
func (g *Group) SaveBase() {
	g.movePin(g.table.WAL.GetOpenPin())
	g.setBaseBytes(g.Replica.SaveBase(g))
}

// SaveSyncBase writes the base that will release the earlier records once the batches committed so far are
// durable in the store. A base written after the sync would copy all that arrived meanwhile. A busy node leaves it to
// the shard, which writes it first in its next run, and so in the open WAL write.
func (g *Group) SaveSyncBase() {
	g.Activate()
	if !g.table.UsesShards || g.ID == ids.MetadataGroup {
		g.writeSyncBase()
		return
	}
	s := g.getShard()
	s.syncBaseGroups = append(s.syncBaseGroups, g)
	s.AddWork(syncBaseWork)
}

func (s *Shard) writeSyncBases() {
	for _, g := range s.syncBaseGroups {
		if !g.IsClosed {
			g.writeSyncBase()
		}
	}
	clear(s.syncBaseGroups)
	s.syncBaseGroups = s.syncBaseGroups[:0]
}

func (g *Group) writeSyncBase() {
	if g.basePin != (walwriter.Pin{}) {
		return // the previous one is still pending
	}
	g.basePin, g.baseOffset = g.table.WAL.GetOpenPin(), g.GetState().NextOffset
	g.setBaseBytes(g.Replica.SaveSyncBase(g))
}

// BeginBase implements replica.BaseWriter.
func (g *Group) BeginBase(hasBatches bool) *wire.Writer {
	kind := walwriter.RecordSyncBase
	if hasBatches {
		kind = walwriter.RecordBase
	}
	record := g.getShard().output.wal.BeginRecord(kind, uint64(g.ID))
	record.PutUint(g.StoreID)
	return record
}

// EndBase implements replica.BaseWriter.
func (g *Group) EndBase() (recordBytes int) { return g.getShard().output.wal.EndRecord(false) }

func (g *Group) movePin(pin walwriter.Pin) {
	// Random intervals keep the groups' segment syncs apart. New replicas start together, so theirs vary more.
	minShare := 0.6
	if g.rebaseShare == 0 {
		minShare = 0.1
	}
	g.rebaseShare = minShare + (1-minShare)*g.table.Random.Float64()
	g.Pin, g.basePin = pin, walwriter.Pin{}
	g.Activate()
}

func (g *Group) setBaseBytes(size int) {
	g.getShard().output.wal.AddBaseBytes(int64(size - g.baseBytes))
	stalledBytes := 0
	if size > 0 && g.baseBytes > 0 && g.baseCommitIndex == g.GetCommitIndex() {
		stalledBytes = g.GetUncommittedBytes()
	}
	g.getShard().output.wal.AddStalledBytes(int64(stalledBytes - g.stalledBytes))
	g.baseBytes, g.stalledBytes, g.baseCommitIndex = size, stalledBytes, g.GetCommitIndex()
}

// HandleWALSync implements walwriter.SyncWaiter.
func (g *Group) HandleWALSync(sequence uint64) {
	if !g.IsClosed {
		// An idle replica has only saved its commit index, which nothing waits for.
		if g.HandleSynced(sequence); !g.IsIdle() {
			g.MarkDirty()
		}
	}
}

// ActivateSyncBase follows a sync of the store. It moves the pin to the pending sync base if its batches are durable.
func (g *Group) ActivateSyncBase() {
	isSuperseded := g.basePin == walwriter.Pin{} // by a SaveBase during the sync
	if isSuperseded || !g.IsSyncedBelow(g.baseOffset) {
		return
	}
	g.movePin(g.basePin)
	g.table.WAL.BeginRecord(walwriter.RecordSyncedOffset, uint64(g.ID)).PutInt(g.baseOffset)
	g.table.WAL.EndRecord(true)
}

// IsPinOld reports that the replica keeps too much of the WAL, and needs a new base.
func (g *Group) IsPinOld() bool {
	return float64(g.table.WAL.GetPosition()-g.Pin.Position) > g.rebaseShare*float64(g.table.WAL.GetTargetBytes()) ||
		g.Pin.Position < g.table.WAL.GetErasurePosition()
}
