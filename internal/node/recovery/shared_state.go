package recovery

import (
	"cmp"
	"encoding/json"
	"fmt"

	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/producers"
	"pacelog/internal/node/rpc"
	"pacelog/internal/node/stores"
	"pacelog/internal/replica"
	"pacelog/internal/transport"
)

const methodReadState = "node.read_state"

type stateRead struct {
	Group   ids.Group            `json:"group"`
	StoreID uint64               `json:"store_id,string"`
	Request replica.StateRequest `json:"request"`
	// NamedSnapshotEnd is the donor's entry in Request.NamedSnapshotEnds.
	NamedSnapshotEnd int64 `json:"named_snapshot_end,omitempty"`
}

// fetchSharedStates calls done with states and the answers of donors. It asks none if request is nil.
func (s *Service) fetchSharedStates(
	g *group.Group, request *replica.StateRequest, donors []producers.Donor, namedSnapshotEnds map[uint64]int64,
	states []replica.SharedState, done func([]replica.SharedState, error),
) {
	if len(donors) == 0 || request == nil {
		done(states, nil)
		return
	}
	donor := donors[0]
	read := stateRead{g.ID, donor.StoreID, *request, namedSnapshotEnds[donor.StoreID]}
	read.Request.KeptEnd = donor.KeptEnd
	payload := rpc.EncodeJSON(read)
	s.Calls.StartCall(donor.Node, transport.Bulk, methodReadState, payload, fillTimeout, func(result rpc.Result) {
		var state replica.SharedState
		encoded, err := unwrapCopyReply(result)
		if err == nil {
			state, err = g.DecodeSharedState(encoded)
		}
		if err != nil {
			done(nil, fmt.Errorf("copy the producer state from node %d: %w", donor.Node, err))
			return
		}
		s.fetchSharedStates(g, request, donors[1:], namedSnapshotEnds, append(states, state), done)
	})
}

// serveStateRead answers from a current or quarantined replica.
func (s *Service) serveStateRead(payload []byte, reply func([]byte)) {
	var read stateRead
	if err := json.Unmarshal(payload, &read); err != nil {
		reply(wrapCopyReply(nil, err))
		return
	}
	encodeState := func(g *group.Group, namedSnapshot []byte) []byte {
		if g == nil {
			return wrapCopyReply(nil, newMissingCopyError(read.Group, read.StoreID))
		}
		return wrapCopyReply(g.EncodeSharedState(&read.Request, namedSnapshot))
	}
	if g := s.Groups.FindGroup(read.Group); g != nil && g.StoreID == read.StoreID {
		reply(encodeState(g, nil))
		return
	}
	var answer []byte
	current := s.Directory.GetIdentity()
	s.Loop.Go(func() {
		found, err := s.findCopies(read.Group, s.Directory.ListQuarantined, current)
		var namedSnapshot []byte
		source := found[read.StoreID]
		if source.log != nil {
			var snapshotErr error
			namedSnapshot, snapshotErr = stores.ReadNamedSnapshot(s.FS, source.directory)
			err = cmp.Or(snapshotErr, s.ignoreSectorErrors(err, current), checkNamedSnapshot(namedSnapshot, read.NamedSnapshotEnd))
		}
		if err != nil {
			answer = wrapCopyReply(nil, err)
		} else {
			answer = encodeState(finishSalvage(source.log, 0, 0), namedSnapshot)
		}
	}, func() { reply(answer) })
}
