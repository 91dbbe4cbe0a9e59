package snapshots

import (
	"bytes"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/access"
	"pacelog/internal/node/group"
	"pacelog/internal/node/rpc"
	"pacelog/internal/storage/segment"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

// A leader that has no space to backfill its gap passes a backup the blocks of another member's replica.

const (
	methodReadGapBlocks = "node.read-gap-blocks"
	gapBlocksTimeout    = 5 * time.Second
)

// readGapBlocks asks the live members in turn for the first blocks of offsets.
func (s *Service) readGapBlocks(g *group.Group, offsets segment.Range, done func(*SnapshotBlocks, error)) {
	var request wire.Writer
	request.PutUint(uint64(g.ID))
	request.PutInt(int64(g.GetTerm()))
	request.PutInt(offsets.Start)
	request.PutInt(offsets.End)
	call := &rpc.FailoverCall{
		Lane: transport.Bulk, Method: methodReadGapBlocks, Payload: request.Buffer, Timeout: gapBlocksTimeout,
		HandleFailure: func() { done(nil, newMissingOffsetError(offsets.Start)) },
	}
	call.AcceptReply = func(payload []byte) bool {
		reply := wire.Reader{Buffer: payload}
		cleanPoint, purgePoint := reply.GetInt(), reply.GetInt()
		blocks, err := segment.DecodeBlocks(bytes.Clone(reply.GetBytes()))
		if reply.Err != nil || err != nil || len(blocks) == 0 || g.IsClosed {
			return false
		}
		// The source may have backfilled purged blocks before it learned of the purge.
		done(&SnapshotBlocks{Blocks: blocks, CleanPoint: cleanPoint, PurgePoint: max(purgePoint, g.GetState().PurgePoint)}, nil)
		return true
	}
	call.CallTargets(s.Calls, g.ListLivePeers())
}

// serveGapBlocks replies with nothing if the local replica cannot serve the first offset in the leader's term.
func (s *Service) serveGapBlocks(payload []byte, reply func([]byte)) {
	r := wire.Reader{Buffer: payload}
	id, term, offsets := ids.Group(r.GetUint()), r.GetInt(), segment.Range{Start: r.GetInt(), End: r.GetInt()}
	if r.Err != nil {
		reply(nil)
		return
	}
	s.Access.ConfirmAccess(id, access.Local, term, func(g *group.Group, err error) {
		if err != nil || offsets.Start >= min(offsets.End, g.GetState().NextOffset) {
			reply(nil)
			return
		}
		offsets.End = min(offsets.End, g.GetState().NextOffset)
		s.ReadSnapshotBlocks(id, term, offsets, func(result *SnapshotBlocks, err error) {
			var w wire.Writer
			if err == nil {
				w.PutInt(result.CleanPoint)
				w.PutInt(result.PurgePoint)
				w.PutBytes(segment.AppendEncoded(nil, result.Blocks))
			}
			reply(w.Buffer)
		})
	})
}
