package node

import (
	"slices"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/wire"
)

const (
	maxBootCount    = 128
	maxRetiredCount = 16
	// witnessTimeout is how long reachable peers have to contradict a starting node, beyond the majority
	// that must confirm it.
	witnessTimeout = 300 * time.Millisecond
)

// boot is one start of a node's process on this incarnation. It ends where the next one starts.
type boot struct {
	number        uint64
	id            uint64
	startSequence uint64 // of its first WAL write
	time          int64  // Unix seconds
}

func encodeBoots(w *wire.Writer, boots []boot) {
	w.PutCount(len(boots))
	for _, b := range boots {
		w.PutUint(b.number)
		w.PutUint(b.id)
		w.PutUint(b.startSequence)
		w.PutInt(b.time)
	}
}

func decodeBoots(r *wire.Reader) []boot {
	var boots []boot
	for count := r.GetCount(); count > 0 && r.Err == nil; count-- {
		boots = append(boots, boot{r.GetUint(), r.GetUint(), r.GetUint(), r.GetInt()})
	}
	if len(boots) == 0 {
		r.Fail()
	}
	return boots
}

func (n *Node) getBoot() boot { return n.boots[len(n.boots)-1] }

func (n *Node) addBoot() {
	current := boot{number: 1, id: n.random.Uint64() | 1, startSequence: n.wal.openSequence, time: n.loop.GetWallTime().Unix()}
	if len(n.boots) > 0 {
		current.number = n.getBoot().number + 1
	}
	n.boots = append(n.boots[max(0, len(n.boots)+1-maxBootCount):], current)
}

// witness is the furthest that this node has seen a peer's disk get. It is durable, so that a disk which
// comes back without writes that it confirmed is noticed.
type witness struct {
	address     string
	incarnation ids.Incarnation
	bootNumber  uint64
	bootID      uint64
	sequence    uint64 // the peer's WAL was durable through here
	retired     []ids.Incarnation
}

// contradicts reports whether a disk with this incarnation and boot history has lost witnessed writes.
func (w *witness) contradicts(incarnation ids.Incarnation, boots []boot) bool {
	if incarnation != w.incarnation {
		return slices.Contains(w.retired, incarnation)
	}
	i := slices.IndexFunc(boots, func(b boot) bool { return b.number == w.bootNumber })
	if i < 0 {
		return w.bootNumber > boots[0].number // otherwise the history no longer reaches back that far
	}
	return boots[i].id != w.bootID || i+1 < len(boots) && w.sequence >= boots[i+1].startSequence
}

func (w *witness) advance(incarnation ids.Incarnation, current boot) {
	if w.incarnation != 0 && w.incarnation != incarnation {
		w.retired = append(w.retired[max(0, len(w.retired)+1-maxRetiredCount):], w.incarnation)
	}
	if w.bootID != current.id {
		w.incarnation, w.bootNumber, w.bootID, w.sequence = incarnation, current.number, current.id, current.startSequence
	}
}

func (w *witness) encode(writer *wire.Writer) {
	writer.PutString(w.address)
	writer.PutUint(uint64(w.incarnation))
	writer.PutUint(w.bootNumber)
	writer.PutUint(w.bootID)
	writer.PutUint(w.sequence)
	writer.PutCount(len(w.retired))
	for _, incarnation := range w.retired {
		writer.PutUint(uint64(incarnation))
	}
}

func decodeWitness(r *wire.Reader) witness {
	w := witness{address: r.GetString(), incarnation: ids.Incarnation(r.GetUint()), bootNumber: r.GetUint(), bootID: r.GetUint(), sequence: r.GetUint()}
	for count := r.GetCount(); count > 0; count-- {
		w.retired = append(w.retired, ids.Incarnation(r.GetUint()))
	}
	return w
}

func newPlacedMembership(placement *controller.Group) *raft.Membership {
	membership := &raft.Membership{}
	for _, id := range placement.Voters {
		membership.Members = append(membership.Members, raft.Member{Node: id, IsVoter: true})
	}
	return membership
}

// isConfirmedBy reports whether a majority of membership, counting this node, has found no contradiction
// in this boot. Until then a replica neither votes nor answers.
func (n *Node) isConfirmedBy(membership *raft.Membership) bool {
	if n.getBoot().number == 1 {
		return true // nothing came before that could be lost
	}
	if n.networkStartTime == 0 || len(n.peerList) > 0 && n.now()-n.networkStartTime < witnessTimeout {
		return false
	}
	return membership.HasQuorum(func(member raft.Member) bool {
		return member.Node == n.config.ID || n.getPeer(member.Node).hasConfirmedUs
	})
}
