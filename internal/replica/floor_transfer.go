package replica

import (
	"pacelog/internal/raft"
	"pacelog/internal/wire"
)

func (r *Replica) EncodeFloorRequest(w *wire.Writer) { r.consensus.EncodeFloorRequest(w) }

func (r *Replica) ServeFloorRequest(request *wire.Reader) *raft.Message {
	return r.consensus.ServeFloorRequest(request)
}

func (r *Replica) ApplyFloorReply(message *raft.Message) { r.consensus.ApplyFloorReply(message) }
