package replicas

import (
	"fmt"
	"maps"
	"path"
	"slices"

	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/group"
	"pacelog/internal/node/rollback"
	"pacelog/internal/node/walwriter"
	"pacelog/internal/raft"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/wal"
)

// replay rebuilds what a WAL holds. It changes no state of the node.
type replay struct {
	driver     *Driver
	decoder    walwriter.Decoder
	nodePin    walwriter.Pin
	rollback   rollback.Records
	tombstones map[ids.Group]raft.ReplicaID
	// groups holds nil for a replica whose base has not been seen: its records precede its next base.
	groups map[ids.Group]*group.Group
	// recentBytes is the size of the groups' committed batches.
	recentBytes int64
}

func (d *Driver) NewReplay() *replay {
	return &replay{driver: d, tombstones: map[ids.Group]raft.ReplicaID{}, groups: map[ids.Group]*group.Group{}}
}

func (r *replay) ApplyPayload(sequence uint64, stored []byte) error {
	return r.decoder.VisitRecords(sequence, stored, func(record walwriter.Record) error {
		previousBytes := r.getRecentBytes(ids.Group(record.ID))
		err := r.applyRecord(record)
		r.recentBytes += r.getRecentBytes(ids.Group(record.ID)) - previousBytes
		return err
	})
}

func (r *replay) getRecentBytes(id ids.Group) int64 {
	if g := r.groups[id]; g != nil {
		return int64(g.GetRecentBytes())
	}
	return 0
}

func (r *replay) applyRecord(record walwriter.Record) error {
	id, body := ids.Group(record.ID), record.Body
	switch record.Kind {
	case walwriter.RecordNodeState:
		r.nodePin = record.Pin
		r.rollback.ApplyRecord(record)
	case walwriter.RecordPeerPosition, walwriter.RecordPeerSequences:
		r.rollback.ApplyRecord(record)
	case walwriter.RecordTombstone:
		r.tombstones[id] = raft.ReplicaID(body.GetUint())
		if g := r.groups[id]; g == nil || g.GetSelf().ID <= r.tombstones[id] {
			delete(r.groups, id)
		}
	case walwriter.RecordBase, walwriter.RecordSyncBase:
		if record.Kind == walwriter.RecordSyncBase && r.groups[id] != nil {
			break
		}
		g, err := r.driver.Groups.DecodeGroup(record)
		if err != nil {
			return fmt.Errorf("base of group %d: %w", id, err)
		}
		r.groups[id] = g
	case walwriter.RecordSyncedOffset:
		// As far as memory allows, the batches stay, because they would replace a damaged segment.
		if g, offset := r.groups[id], body.GetInt(); g != nil && r.recentBytes > r.driver.Limits.WALTargetBytes {
			g.DropSyncedBatches(offset)
		}
	case walwriter.RecordRaft:
		if g := r.groups[id]; g == nil {
			r.groups[id] = nil
		} else if err := g.Replay(body); err != nil {
			return fmt.Errorf("group %d: %w", id, err)
		}
	}
	return body.Err
}

// ReplayWAL restores the replicas of the current incarnation, none of which votes yet. It blocks.
func (d *Driver) ReplayWAL() error {
	r := d.NewReplay()
	directory := d.Directory.GetCurrentDirectory()
	log, err := wal.Open(d.FS, path.Join(directory, datadir.WALDirectoryName), r.ApplyPayload)
	if err != nil {
		return err
	}
	groupIDs := slices.Sorted(maps.Keys(r.groups))
	for _, id := range groupIDs {
		if r.groups[id] == nil {
			_ = log.Close() // nothing was written
			return fmt.Errorf("%w: the WAL has records of group %d but no base", walwriter.ErrUndecodable, id)
		}
	}
	if err := d.Rollback.RestoreState(directory, log.GetLastSequence(), &r.rollback); err != nil {
		_ = log.Close() // nothing was written
		return err
	}
	d.WAL.StartWriter(log, &r.decoder, r.nodePin)
	d.tombstones = r.tombstones
	for _, id := range groupIDs {
		d.Groups.RegisterGroup(r.groups[id])
		r.groups[id].SuspendVoting()
	}
	return nil
}

// TickWAL releases what neither a replica nor the node's own state needs.
func (d *Driver) TickWAL() {
	d.WAL.SampleRates()
	if d.WAL.IsNodeStateDue() {
		d.SaveNodeState()
	}
	d.WAL.ProbeIfIdle(d.Rollback.HasUnsavedPositions())
	oldestPin := d.WAL.GetNodePin()
	if pin := d.Groups.GetOldestIdlePin(); pin.Sequence < oldestPin.Sequence {
		oldestPin = pin
	}
	for _, g := range d.Groups.ListActiveGroups() {
		if g.Pin.Sequence < oldestPin.Sequence {
			oldestPin = g.Pin
		}
	}
	d.WAL.SetRebaseBytes(d.Flusher.GetRebaseBytes())
	d.WAL.UpdateLimits(oldestPin, d.Flusher.GetUnsyncedBytes(), d.Disk.IsFull())
	d.WAL.TickErasure()
	d.Scheduler.SetPressure(iosched.Flush, max(2*d.WAL.GetPressure(), d.Flusher.GetFlushPressure()))
}

// SaveNodeState writes all records that belong to no replica, which releases their earlier copies.
func (d *Driver) SaveNodeState() {
	d.WAL.MoveNodePin()
	d.Rollback.SaveState()
	for _, id := range slices.Sorted(maps.Keys(d.tombstones)) {
		// A replica supersedes a tombstone that only stores a generation, as before version.Cluster4.
		// At that one, a salvage would drop entries without a base.
		if nextID := uint64(d.tombstones[id]) + 1; d.Groups.FindGroup(id) == nil || nextID != raft.GetFirstTerm(raft.GetGeneration(nextID)) {
			d.SaveTombstone(id)
		}
	}
}

func (d *Driver) SaveTombstone(id ids.Group) {
	d.WAL.BeginRecord(walwriter.RecordTombstone, uint64(id)).PutUint(uint64(d.tombstones[id]))
	d.WAL.EndRecord(false)
}
