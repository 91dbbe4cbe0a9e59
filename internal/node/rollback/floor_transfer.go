package rollback

import (
	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/rpc"
	"pacelog/internal/raft"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

// A replica fetches the holder's log if the holder is isolated, and so cannot deliver it as a leader, or if the replica
// is to lead itself (planned_leader.go).

const (
	methodReadFloorLog    = "node.read-floor-log"
	maxFloorTransferCount = 64
)

// floorTransfers has each replica at most once, in its queue or in a call.
type floorTransfers struct {
	queue     []*group.Group
	callCount int
}

func (d *Detector) fetchHolderLog(g *group.Group) {
	if holder := &getState(g).voteFloor.holder; !holder.isTransferring {
		holder.isTransferring = true
		d.floorTransfers.queue = append(d.floorTransfers.queue, g)
	}
	d.startFloorTransfers()
}

func (d *Detector) startFloorTransfers() {
	for t := &d.floorTransfers; len(t.queue) > 0 && t.callCount < maxFloorTransferCount; {
		g := t.queue[0]
		t.queue[0], t.queue = nil, t.queue[1:]
		holder := &getState(g).voteFloor.holder
		if !d.canExtendLog(g) || !g.HasVoteFloor() || holder.node == d.Config.ID {
			holder.isTransferring = false
			continue
		}
		t.callCount++
		var request wire.Writer
		request.PutUint(uint64(g.ID))
		g.EncodeFloorRequest(&request)
		d.Calls.StartCall(holder.node, transport.Bulk, methodReadFloorLog, request.Buffer, deliveryTimeout, func(result rpc.Result) {
			holder.isTransferring = false
			t.callCount--
			d.applyFloorLog(g, result.Payload)
			d.startFloorTransfers()
		})
	}
}

func (d *Detector) applyFloorLog(g *group.Group, payload []byte) {
	var message raft.Message
	reply := wire.Reader{Buffer: payload}
	if message.Decode(&reply); reply.Err != nil || !d.canExtendLog(g) {
		return
	}
	previousEnd := g.GetLogEnd()
	g.ApplyFloorReply(&message)
	g.MarkDirty()
	if g.GetLogEnd() != previousEnd {
		d.advancePlannedLeader(g)
	}
}

func (d *Detector) canExtendLog(g *group.Group) bool {
	return !g.IsClosed && d.IsVerified(g) && d.WAL.CanSaveEntries()
}

func (d *Detector) serveFloorLog(payload []byte, reply func([]byte)) {
	var w wire.Writer
	request := wire.Reader{Buffer: payload}
	if g := d.Groups.FindGroup(ids.Group(request.GetUint())); g != nil && !d.IsDiverged(g) {
		if message := g.ServeFloorRequest(&request); message != nil {
			message.Encode(&w)
		}
	}
	reply(w.Buffer)
}
