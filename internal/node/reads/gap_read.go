package reads

import (
	"bytes"
	"slices"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/node/access"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/node/rpc"
	"pacelog/internal/raft"
	"pacelog/internal/storage/segment"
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
func (s *Service) RegisterHandlers() { s.Calls.RegisterHandler(methodReadGap, s.serveGapRead) }

// canReadGap reports whether a read of offset goes to another member.
func (s *Service) canReadGap(g *group.Group, offset int64) bool {
	hasOffset := func(gap segment.Range) bool { return gap.Start <= offset && offset < gap.End }
	return g.GetLeaderTerm() != 0 && slices.ContainsFunc(g.GetGaps(), hasOffset) && s.Backfill.IsOutOfSpace(g) && s.Stores.HasOpenStore(g)
}

// readGapChunk asks the live members in turn for the first chunk, and ends the read.
func (c *coldRead) readGapChunk() {
	var sources []ids.Node
	c.group.VisitProgress(func(progress raft.Progress) {
		if progress.IsAlive && progress.Member.Node != c.service.Config.ID {
			sources = append(sources, progress.Member.Node)
		}
	})
	chunkBytes := max(1, min(c.limitBytes, coldChunkBytes))
	var request wire.Writer
	request.PutUint(uint64(c.group.ID))
	request.PutInt(int64(c.group.GetTerm()))
	request.PutInt(c.nextOffset)
	request.PutInt(int64(chunkBytes))
	c.service.coldBytes += chunkBytes
	c.callGapSources(sources, request.Buffer, func(data []byte, nextOffset int64, err error) {
		c.service.releaseColdBytes(chunkBytes)
		c.addChunk(data, nextOffset, err)
		c.finish()
	})
}

func (c *coldRead) callGapSources(sources []ids.Node, request []byte, done func([]byte, int64, error)) {
	if len(sources) == 0 || c.group.IsClosed {
		done(nil, 0, nodeerr.ErrUnavailable)
		return
	}
	c.service.Calls.StartCall(sources[0], transport.Bulk, methodReadGap, request, gapReadTimeout, func(result rpc.Result) {
		reply := wire.Reader{Buffer: result.Payload}
		nextOffset, data := reply.GetInt(), reply.GetBytes()
		if result.Err != nil || reply.Err != nil || nextOffset <= c.nextOffset {
			c.callGapSources(sources[1:], request, done)
			return
		}
		size := 0 // the source may have applied appends beyond the read's position
		for received := range batch.Split(data) {
			if received.GetBaseOffset() >= c.requested.End {
				break
			}
			size += len(received)
		}
		done(bytes.Clone(data[:size]), min(nextOffset, c.requested.End), nil)
	})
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
