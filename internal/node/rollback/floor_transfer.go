package rollback

import (
	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/rpc"
	"pacelog/internal/raft"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

// An isolated holder cannot deliver its log as a leader, so the replica that it blocks fetches that log.
const (
	methodReadFloorLog    = "node.read-floor-log"
	maxFloorTransferCount = 8
)

func (d *Detector) fetchHolderLog(g *group.Group) {
	holder := &getState(g).voteFloor.holder
	if holder.isTransferring || d.floorTransferCount >= maxFloorTransferCount || !d.canExtendLog(g) {
		return
	}
	holder.isTransferring = true
	d.floorTransferCount++
	var request wire.Writer
	request.PutUint(uint64(g.ID))
	g.EncodeFloorRequest(&request)
	d.Calls.StartCall(holder.node, transport.Bulk, methodReadFloorLog, request.Buffer, deliveryTimeout, func(result rpc.Result) {
		holder.isTransferring = false
		d.floorTransferCount--
		var message raft.Message
		reply := wire.Reader{Buffer: result.Payload}
		if message.Decode(&reply); reply.Err == nil && d.canExtendLog(g) {
			g.ApplyFloorReply(&message)
			g.MarkDirty()
		}
	})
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
