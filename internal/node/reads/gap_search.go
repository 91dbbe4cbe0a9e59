package reads

import (
	"pacelog/internal/ids"
	"pacelog/internal/node/access"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/node/rpc"
	"pacelog/internal/storage/segment"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

const methodSearchRange = "node.search-range"

// gapSearch is a timestamp search of a leader that has no space to backfill its gap. No replica may be complete, so
// it covers the log in offset order, each range on the first replica that holds the range's start.
type gapSearch struct {
	service   *Service
	group     *group.Group
	lookup    *Lookup
	result    LookupResult
	wait      *diskWait
	remaining segment.Range
}

func (s *Service) startGapSearch(g *group.Group, lookup *Lookup, result LookupResult) {
	search := &gapSearch{
		service: s, group: g, lookup: lookup, result: result,
		remaining: segment.Range{Start: result.Position.LogStart, End: result.Position.LogEnd},
	}
	search.wait = s.startDiskWait(g, lookup.Consistency, search.refuseLookup)
	search.searchNextRange()
}

func (c *gapSearch) refuseLookup() {
	c.result.Err = nodeerr.ErrUnavailable
	c.lookup.Done(c.result)
}

func (c *gapSearch) searchNextRange() {
	if c.wait.refuse == nil {
		return // the wait has expired
	}
	if c.remaining.Start >= c.remaining.End || (c.result.Offset >= 0 && c.lookup.Kind == LookupTimestamp) {
		if isSearchOvertaken(c.group, c.lookup, &c.result) {
			c.result.Offset, c.result.Timestamp = -1, -1
			c.remaining = segment.Range{Start: c.group.GetState().LogStart, End: c.result.Position.LogEnd}
			c.searchNextRange()
			return
		}
		c.wait.finish()
		c.result.OffsetTerm = c.group.GetTermStarts().GetTermAtOffset(c.result.Offset)
		c.lookup.Done(c.result)
		return
	}
	var request wire.Writer
	request.PutUint(uint64(c.group.ID))
	request.PutUint(c.result.Position.Term)
	request.PutInt(c.remaining.Start)
	request.PutInt(c.remaining.End)
	request.PutInt(c.lookup.Timestamp)
	request.PutBool(c.lookup.Kind == LookupMaxTimestamp)
	call := &rpc.FailoverCall{
		Lane: transport.Bulk, Method: methodSearchRange, Payload: request.Buffer, Timeout: gapReadTimeout,
		AcceptReply: c.acceptReply,
		HandleFailure: func() {
			if c.wait.finish() {
				c.refuseLookup()
			}
		},
	}
	call.CallTargets(c.service.Calls, append([]ids.Node{c.service.Config.ID}, c.group.ListLivePeers()...))
}

func (c *gapSearch) acceptReply(payload []byte) bool {
	reply := wire.Reader{Buffer: payload}
	searchedEnd, offset, timestamp := reply.GetInt(), reply.GetInt(), reply.GetInt()
	if reply.Err != nil || searchedEnd <= c.remaining.Start {
		return false
	}
	if offset >= 0 && (c.result.Offset < 0 || timestamp > c.result.Timestamp) {
		c.result.Offset, c.result.Timestamp = offset, timestamp
	}
	c.remaining.Start = searchedEnd
	c.searchNextRange()
	return true
}

// serveRangeSearch replies with nothing if the local replica cannot search the start of the range.
func (s *Service) serveRangeSearch(payload []byte, reply func([]byte)) {
	r := wire.Reader{Buffer: payload}
	lookup := &Lookup{
		Group: ids.Group(r.GetUint()), Term: int64(r.GetUint()), searchRange: &segment.Range{Start: r.GetInt(), End: r.GetInt()},
		Timestamp: r.GetInt(), Kind: LookupTimestamp, Consistency: access.Local,
	}
	if r.GetBool() {
		lookup.Kind = LookupMaxTimestamp
	}
	if r.Err != nil {
		reply(nil)
		return
	}
	lookup.Done = func(result LookupResult) {
		var w wire.Writer
		if result.Err == nil {
			w.PutInt(lookup.searchRange.End)
			w.PutInt(result.Offset)
			w.PutInt(result.Timestamp)
		}
		reply(w.Buffer)
	}
	s.StartLookup(lookup)
}
