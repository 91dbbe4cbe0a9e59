package node

import (
	"bytes"
	"path"

	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
	"pacelog/internal/storage/wal"
	"pacelog/internal/wire"
)

// salvageReplica returns what the WAL files of an incarnation's directory still hold of a group, or nil. Its
// store ID is 0 if they hold no base. After an I/O error it returns what preceded the error. It blocks.
func (n *Node) salvageReplica(directory string, id ids.Group) (*group, error) {
	r := n.newReplay(id)
	var lastSequence uint64
	err := wal.SalvagePayloads(n.fs, path.Join(directory, walDirectoryName), func(sequence uint64, payload []byte) error {
		if g := r.groups[id]; g != nil && sequence != lastSequence+1 {
			g.NoteLostWrite()
		}
		lastSequence = sequence
		return r.applyPayload(sequence, payload)
	})
	g := r.groups[id]
	if g != nil {
		g.FinishSalvage()
	}
	if err == nil || isMissingOrDamaged(err) {
		return g, nil
	}
	n.logger.Error("could not read a WAL to its end", "directory", directory, "group", id, "error", err)
	return g, err
}

// newGroupWithoutBase returns an empty replica that stands for one whose base the WAL has lost.
func (n *Node) newGroupWithoutBase(id ids.Group) *group {
	g := &group{node: n, id: id}
	g.Replica, _ = replica.New(g, raft.Member{}, replica.NewFirstCheckpoint(&raft.Membership{})) // always well formed
	return g
}

// salvageRecord applies a base or a consensus record of the salvaged group.
func (r *replay) salvageRecord(kind byte, record *wire.Reader) (err error) {
	id, earlier := r.salvagedGroup, r.groups[r.salvagedGroup]
	if earlier == nil {
		earlier = r.node.newGroupWithoutBase(id)
	}
	record.Buffer = bytes.Clone(record.Buffer) // its batches must not keep the other groups' records in memory
	if kind == recordRaft {
		r.groups[id] = earlier
		return earlier.SalvageRecord(record, id != ids.MetadataGroup) // a catalog with a gap cannot be recovered
	}
	g := &group{node: r.node, id: id, storeID: record.GetUint()}
	if g.Replica, err = replica.DecodeBase(g, record); err == nil {
		g.InheritBatches(earlier.Replica, 2*int(r.node.limits.walLimitBytes)) // compressed files can hold far more
		r.groups[id] = g
	}
	return err
}
