package reads

import (
	"bytes"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/node/access"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/node/rpc"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

// A leader that has no space to backfill its gap serves it from another member's replica, and stores nothing.
// The request names the leader's term, so a replica from before a recovery, with other records, refuses it.

const (
	methodReadGap  = "node.read-gap"
	gapReadTimeout = 5 * time.Second
)

// RegisterHandlers runs on the loop.
func (s *Service) RegisterHandlers() {
	s.Calls.RegisterHandler(methodReadGap, s.serveGapRead)
	s.Calls.RegisterHandler(methodSearchRange, s.serveRangeSearch)
}

func (s *Service) leadsWithGapOnFullDisk(g *group.Group) bool {
	return g.GetLeaderTerm() != 0 && len(g.GetGaps()) > 0 && s.Backfill.IsOutOfSpace(g) && s.Stores.HasOpenStore(g)
}

// getStoredEnd returns how far the store of g serves a read from offset. passesGaps is as in Request.
func getStoredEnd(g *group.Group, offset int64, passesGaps bool) int64 {
	if passesGaps {
		return g.GetWrittenEnd(offset)
	}
	return g.GetStoredEnd(offset)
}

// canReadGap reports whether offset lies in a gap that other members serve, or in compacted content before such a gap.
func (s *Service) canReadGap(g *group.Group, offset int64) bool {
	return s.leadsWithGapOnFullDisk(g) && offset < g.GetGaps()[len(g.GetGaps())-1].End &&
		g.GetStoredEnd(offset) <= offset && !s.isInMemory(g, offset)
}

// readGapChunk asks the live members in turn for the first chunk, and ends the read.
func (c *coldRead) readGapChunk() {
	chunkBytes := max(1, min(c.limitBytes, coldChunkBytes))
	var request wire.Writer
	request.PutUint(uint64(c.group.ID))
	request.PutInt(int64(c.group.GetTerm()))
	request.PutInt(c.nextOffset)
	request.PutInt(int64(chunkBytes))
	c.service.coldBytes += chunkBytes
	c.callGapSources(request.Buffer, func(data []byte, nextOffset int64, err error) {
		c.service.releaseColdBytes(chunkBytes)
		c.addChunk([][]byte{data}, nextOffset, err)
		c.finish()
	})
}

func (c *coldRead) callGapSources(request []byte, done func([]byte, int64, error)) {
	call := &rpc.FailoverCall{
		Lane: transport.Bulk, Method: methodReadGap, Payload: request, Timeout: gapReadTimeout,
		HandleFailure: func() { done(nil, 0, nodeerr.ErrUnavailable) },
	}
	call.AcceptReply = func(payload []byte) bool {
		reply := wire.Reader{Buffer: payload}
		nextOffset, data := reply.GetInt(), reply.GetBytes()
		if reply.Err != nil || nextOffset <= c.nextOffset {
			return false
		}
		size := 0 // the source may have applied appends beyond the read's position
		for received := range batch.Split(data) {
			if received.GetBaseOffset() >= c.requested.End {
				break
			}
			size += len(received)
		}
		done(bytes.Clone(data[:size]), min(nextOffset, c.requested.End), nil)
		return true
	}
	if c.group.IsClosed {
		call.HandleFailure()
		return
	}
	call.CallTargets(c.service.Calls, c.group.ListLivePeers())
}

// serveGapRead replies with nothing if the local replica cannot serve the offset.
func (s *Service) serveGapRead(payload []byte, reply func([]byte)) {
	r := wire.Reader{Buffer: payload}
	part := GroupRead{Group: ids.Group(r.GetUint()), Term: r.GetInt(), Offset: r.GetInt(), MaxBytes: int(min(r.GetInt(), coldChunkBytes))}
	if r.Err != nil {
		reply(nil)
		return
	}
	request := &Request{Groups: []GroupRead{part}, Consistency: access.Local, MaxBytes: part.MaxBytes, passesGaps: true}
	request.Done = func() {
		var w wire.Writer
		if served := &request.Groups[0]; served.Err == nil {
			w.PutInt(served.NextOffset)
			w.PutBytes(bytes.Join(served.Chunks, nil))
		}
		reply(w.Buffer)
	}
	s.StartRead(request, false)
}
