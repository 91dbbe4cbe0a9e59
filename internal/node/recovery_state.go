package node

import (
	"encoding/json"
	"fmt"

	"pacelog/internal/ids"
	"pacelog/internal/replica"
	"pacelog/internal/transport"
)

// methodReadState is called only on nodes that report GroupCopies.CanShareState.
const methodReadState = "node.read_state"

// Donor is another copy of a group, from which a recovery takes the producer sequences, retention offsets and
// settings that the recovered replica's WAL has lost.
type Donor struct {
	Node    ids.Node `json:"node"`
	StoreID uint64   `json:"store_id,string"`
}

type stateRead struct {
	Group   ids.Group            `json:"group"`
	StoreID uint64               `json:"store_id,string"`
	Request replica.StateRequest `json:"request"`
}

// fetchSharedStates calls done with states and the answers of donors. It asks none if g has lost no entry.
func (g *group) fetchSharedStates(donors []Donor, states []replica.SharedState, done func([]replica.SharedState, error)) {
	request := g.NewStateRequest()
	if len(donors) == 0 || request == nil {
		done(states, nil)
		return
	}
	donor := donors[0]
	payload := encodeJSON(stateRead{g.id, donor.StoreID, *request})
	g.node.call(donor.Node, transport.Bulk, methodReadState, payload, fillTimeout, func(result CallResult) {
		var state replica.SharedState
		encoded, err := unwrapCopyReply(result)
		if err == nil {
			state, err = g.DecodeSharedState(encoded)
		}
		if err != nil {
			done(nil, fmt.Errorf("copy the producer state from node %d: %w", donor.Node, err))
			return
		}
		g.fetchSharedStates(donors[1:], append(states, state), done)
	})
}

// serveStateRead answers from a current or quarantined replica.
func (n *Node) serveStateRead(payload []byte, reply func([]byte)) {
	var read stateRead
	if err := json.Unmarshal(payload, &read); err != nil {
		reply(wrapCopyReply(nil, err))
		return
	}
	encodeState := func(g *group) []byte {
		if g == nil {
			return wrapCopyReply(nil, newMissingCopyError(read.Group, read.StoreID))
		}
		return wrapCopyReply(g.EncodeSharedState(&read.Request))
	}
	if g := n.groups[read.Group]; g != nil && g.storeID == read.StoreID {
		reply(encodeState(g))
		return
	}
	var answer []byte
	current := n.identity
	n.loop.Go(func() {
		found, err := n.findQuarantined(read.Group, current)
		if g := found[read.StoreID].group; g == nil && err != nil {
			answer = wrapCopyReply(nil, err)
		} else {
			answer = encodeState(g)
		}
	}, func() { reply(answer) })
}
