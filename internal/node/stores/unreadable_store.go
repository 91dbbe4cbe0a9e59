package stores

import (
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/rpc"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

// An error that hits every node should leave one replica with all of its
// files. A store without a readable page therefore skips them only if a peer has just confirmed a complete store.

const (
	// MinStoreErrorDuration is how long an error of a whole store counts as passing.
	MinStoreErrorDuration = 2 * time.Minute
	methodCheckStore      = "node.check-store"
	checkStoreTimeout     = time.Second
)

// RegisterHandlers runs on the loop.
func (s *Manager) RegisterHandlers() { s.Calls.RegisterHandler(methodCheckStore, s.serveStoreCheck) }

// retryOpen follows a failed open.
func (s *Manager) retryOpen(g *group.Group) {
	state := getState(g)
	if g.IsClosed || s.Now()-state.firstMediaErrorTime < MinStoreErrorDuration || state.firstMediaErrorTime == 0 {
		s.OpenStore(g)
		return
	}
	var request wire.Writer
	request.PutUint(uint64(g.ID))
	request.PutUint(g.GetTerm())
	call := &rpc.FailoverCall{
		Lane: transport.Control, Method: methodCheckStore, Payload: request.Buffer, Timeout: checkStoreTimeout,
		AcceptReply: func(payload []byte) bool {
			reply := wire.Reader{Buffer: payload}
			isComplete := reply.GetBool()
			if isComplete {
				s.openStore(g, true)
			}
			return isComplete
		},
		HandleFailure: func() { s.OpenStore(g) },
	}
	inStep := slices.Clone(s.Routes.GetGroupView(g.ID).InStep)
	call.CallTargets(s.Calls, slices.DeleteFunc(inStep, func(id ids.Node) bool { return id == s.Config.ID }))
}

func (s *Manager) serveStoreCheck(payload []byte, reply func([]byte)) {
	r := wire.Reader{Buffer: payload}
	g, term := s.Groups.FindGroup(ids.Group(r.GetUint())), r.GetUint()
	var w wire.Writer
	w.PutBool(r.Err == nil && g != nil && g.GetTerm() == term && s.HasOpenStore(g) && g.IsInStep() && len(g.GetGaps()) == 0 &&
		s.GetStore(g).GetReadError() == nil)
	reply(w.Buffer)
}
