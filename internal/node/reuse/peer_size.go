package reuse

import (
	"encoding/json"

	"pacelog/internal/catchup"
	"pacelog/internal/node/group"
	"pacelog/internal/node/rpc"
	"pacelog/internal/storage/segment"
	"pacelog/internal/transport"
)

// FindPeerSize calls done with the stored size of offsets on the first source of g that holds them in fewer than maxBytes.
func (s *Service) FindPeerSize(g *group.Group, offsets segment.Range, maxBytes int64, done func(storedBytes int64, isFound bool)) {
	var sources []catchup.Source
	if replica := s.Backfill.GetReplica(g.ID); replica != nil {
		sources = replica.GetSources()
	}
	var askSource func(index int)
	askSource = func(index int) {
		if index == len(sources) || g.IsClosed {
			done(0, false)
			return
		}
		payload := rpc.EncodeJSON(request{Group: g.ID, ReplicaID: sources[index].ReplicaID, Offsets: offsets})
		s.Calls.StartCall(sources[index].Node, transport.Bulk, methodEstimateRange, payload, comparisonTimeout, func(result rpc.Result) {
			var estimate answer
			if json.Unmarshal(result.Payload, &estimate) == nil && estimate.End == offsets.End && estimate.StoredBytes < maxBytes {
				done(estimate.StoredBytes, true)
			} else {
				askSource(index + 1)
			}
		})
	}
	askSource(0)
}
