package node

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"

	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/wal"
	"pacelog/internal/wire"
)

// errUndecodableWAL is a failure to replay records whose checksums are correct. That is a software error, which
// other nodes are likely to have too, so it must not quarantine the data as vfs.ErrDamaged does.
var errUndecodableWAL = errors.New("this build cannot replay an intact WAL; keep the data directory for a corrected build")

// replay rebuilds what a WAL holds. It touches no state of the node, so it also reads quarantined data.
type replay struct {
	node          *Node
	salvagedGroup ids.Group // the one group to read from a WAL that may be damaged, or 0
	position      int64
	nodePin       walPin
	boots         []boot
	witnesses     map[ids.Node]witness
	tombstones    map[ids.Group]raft.ReplicaID
	// groups holds nil for a replica whose base has not been seen: its records precede its next base.
	groups map[ids.Group]*group
}

func (n *Node) newReplay(salvagedGroup ids.Group) *replay {
	return &replay{
		node: n, salvagedGroup: salvagedGroup, witnesses: map[ids.Node]witness{},
		tombstones: map[ids.Group]raft.ReplicaID{}, groups: map[ids.Group]*group{},
	}
}

func (r *replay) applyPayload(sequence uint64, stored []byte) error {
	payload, err := expandWALPayload(stored)
	if err != nil {
		return fmt.Errorf("%w: compressed WAL payload %d: %w", errUndecodableWAL, sequence, err)
	}
	pin := walPin{sequence, r.position}
	r.position += vfs.AlignUp(int64(len(payload)) + 1)
	for len(payload) > 0 {
		if len(payload) < 4 || uint64(binary.LittleEndian.Uint32(payload)) > uint64(len(payload)-4) {
			return fmt.Errorf("%w: WAL payload %d ends inside a record", errUndecodableWAL, sequence)
		}
		end := 4 + int(binary.LittleEndian.Uint32(payload))
		if err := r.applyRecord(pin, &wire.Reader{Buffer: payload[4:end]}); err != nil {
			return fmt.Errorf("%w: WAL payload %d: %w", errUndecodableWAL, sequence, err)
		}
		payload = payload[end:]
	}
	return nil
}

func (r *replay) applyRecord(pin walPin, record *wire.Reader) error {
	kind, id := record.GetByte(), record.GetUint()
	groupID := ids.Group(id)
	if r.salvagedGroup != 0 && (kind < recordTombstone || kind == recordPositions || groupID != r.salvagedGroup) {
		return nil
	}
	if r.salvagedGroup != 0 && (kind == recordBase || kind == recordSyncBase || kind == recordRaft) {
		return r.salvageRecord(kind, record)
	}
	switch kind {
	case recordNodeState:
		r.boots, r.nodePin = decodeBoots(record), pin
	case recordWitness:
		r.witnesses[ids.Node(id)] = decodeWitness(record)
	case recordPositions:
		for len(record.Buffer) > 0 && record.Err == nil {
			peer, sequence := ids.Node(record.GetUint()), record.GetUint()
			if known, isKnown := r.witnesses[peer]; isKnown { // otherwise a later node state has it
				known.sequence = sequence
				r.witnesses[peer] = known
			}
		}
	case recordTombstone:
		r.tombstones[groupID] = raft.ReplicaID(record.GetUint())
		if g := r.groups[groupID]; g == nil || g.GetSelf().ID <= r.tombstones[groupID] {
			delete(r.groups, groupID)
		}
	case recordBase, recordSyncBase:
		if kind == recordSyncBase && r.groups[groupID] != nil {
			break
		}
		g := &group{node: r.node, id: groupID, storeID: record.GetUint(), pin: pin, rebaseShare: 1}
		r.groups[groupID] = nil
		var err error
		if g.Replica, err = replica.DecodeBase(g, record); err != nil {
			return fmt.Errorf("base of group %d: %w", id, err)
		}
		r.groups[groupID] = g
	case recordRaft:
		if g := r.groups[groupID]; g == nil {
			r.groups[groupID] = nil
		} else if err := g.Replay(record); err != nil {
			return fmt.Errorf("group %d: %w", id, err)
		}
	default:
		return fmt.Errorf("unknown record kind %d", kind)
	}
	return record.Err
}

func (n *Node) replayWAL() error {
	r := n.newReplay(0)
	directory := n.getIncarnationDirectory(n.identity.Incarnation)
	log, err := wal.Open(n.fs, path.Join(directory, walDirectoryName), r.applyPayload)
	if err != nil {
		return err
	}
	for _, id := range slices.Sorted(maps.Keys(r.groups)) {
		if r.groups[id] == nil {
			_ = log.Close() // nothing was written
			return fmt.Errorf("%w: the WAL has records of group %d but no base", errUndecodableWAL, id)
		}
	}
	if err := n.openMarker(directory, log.GetLastSequence(), r.boots); err != nil {
		_ = log.Close() // nothing was written
		return err
	}
	n.wal = walWriter{
		log: log, syncedSequence: log.GetLastSequence(), openSequence: log.GetLastSequence() + 1,
		position: r.position, nodePin: r.nodePin, freeBytes: log.GetFreeBytes(),
	}
	n.boots, n.tombstones = r.boots, r.tombstones
	n.groups, n.peers = map[ids.Group]*group{}, map[ids.Node]*peer{}
	n.addBoot()
	for _, id := range slices.Sorted(maps.Keys(r.witnesses)) {
		p := n.getPeer(id)
		p.witness, p.savedSequence = r.witnesses[id], r.witnesses[id].sequence
	}
	for _, id := range slices.Sorted(maps.Keys(r.groups)) {
		n.registerGroup(r.groups[id])
		r.groups[id].SuspendVoting()
	}
	return nil
}
