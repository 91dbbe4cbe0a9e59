package reuse

import (
	"encoding/json"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/rpc"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

const (
	methodEstimateRange = "node.estimate-range"
	methodCompareRange  = "node.compare-range"
	// comparisonTimeout lets a member read one segment at about 0.5 MiB/s.
	comparisonTimeout = 30 * time.Second
	// maxServedCount bounds the comparisons that a node runs for others. Further ones get an empty reply.
	maxServedCount = 2 * maxTaskCount
)

// request names a member's replica, as backfill does: its node may still hold a removed one.
type request struct {
	Group     ids.Group     `json:"group"`
	ReplicaID uint64        `json:"replica_id,string"`
	Offsets   segment.Range `json:"offsets"`
	Summary   *summary      `json:"summary"` // the requester's; only for methodCompareRange
}

// answer describes a prefix of the requested offsets. A member that cannot read their start sends an empty reply.
type answer struct {
	summary
	StoredBytes int64 `json:"stored_bytes"` // with End, the answer to methodEstimateRange
	// Offsets lists the member's records if the summaries differ, unless there are too many.
	Offsets *offsetSet `json:"offsets"`
}

// acceptRequest returns the addressed replica and what it holds of the offsets, or nil.
func (s *Service) acceptRequest(payload []byte, decoded *request) (*group.Group, segment.Estimate) {
	if json.Unmarshal(payload, decoded) != nil {
		return nil, segment.Estimate{}
	}
	replica := s.Backfill.GetReplica(decoded.Group)
	if replica == nil || !replica.CanServeAs(decoded.ReplicaID) {
		return nil, segment.Estimate{}
	}
	g := s.Groups.FindGroup(decoded.Group)
	held := s.Stores.GetStore(g).EstimateRange(decoded.Offsets)
	if held.End < decoded.Offsets.End {
		replica.FlushBatches()
	}
	if held.End == decoded.Offsets.Start {
		return nil, held
	}
	return g, held
}

func (s *Service) serveEstimate(payload []byte, reply func([]byte)) {
	if g, held := s.acceptRequest(payload, &request{}); g != nil {
		reply(rpc.EncodeJSON(answer{summary: summary{End: held.End}, StoredBytes: held.StoredBytes}))
	} else {
		reply(nil)
	}
}

// serveComparison reads one span if the running digests decide, and otherwise all requested records.
func (s *Service) serveComparison(payload []byte, reply func([]byte)) {
	var decoded request
	g, held := s.acceptRequest(payload, &decoded)
	if g == nil || decoded.Summary == nil || s.servedCount >= maxServedCount {
		reply(nil)
		return
	}
	s.servedCount++
	finish := func(result answer, err error) {
		s.servedCount--
		if err != nil {
			reply(nil) // the store reports damage and failed reads
		} else {
			reply(rpc.EncodeJSON(result))
		}
	}
	offsets := segment.Range{Start: decoded.Offsets.Start, End: held.End}
	// A digest covers the records that were appended, so it says nothing once some have been removed.
	hasAllRecords := held.CompactedEnd == offsets.Start
	if !hasAllRecords || decoded.Summary.Digest == segment.UnknownDigest {
		s.compareRecords(g, offsets, decoded.Summary, finish)
		return
	}
	own := summary{End: held.End}
	s.Stores.RunStoreJob(g, iosched.BackfillRead, minJobBytes, func(store *segment.Store) (usage vfs.Usage, err error) {
		own.Digest, usage, err = store.ReadDigest(own.End)
		return usage, err
	}, func(err error) {
		if err != nil || own.matches(decoded.Summary) {
			finish(answer{summary: own}, err)
		} else {
			s.compareRecords(g, offsets, decoded.Summary, finish)
		}
	})
}

func (s *Service) compareRecords(g *group.Group, offsets segment.Range, other *summary, done func(answer, error)) {
	hasher := newRecordHasher(offsets.Start, other.RecordCount)
	s.scanBlocks(g, s.Stores.GetStore(g), offsets, s.Now()+comparisonTimeout, hasher.addBlock, func(err error) {
		result := answer{summary: hasher.getSummary()}
		if !result.matches(other) {
			result.Offsets = hasher.getOffsets()
		}
		done(result, err)
	})
}
