package snapshots

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/rpc"
	"pacelog/internal/transport"
)

const (
	methodGetLogStarts = "node.log-starts"
	logStartsTimeout   = 2 * time.Second
)

// RegisterHandlers runs on the loop.
func (s *Service) RegisterHandlers() {
	s.Calls.RegisterHandler(methodGetLogStarts, s.serveLogStarts)
	s.Calls.RegisterHandler(methodReadGapBlocks, s.serveGapBlocks)
}

// GetLogStarts asks the leaders of groups, which must not be empty. The result lacks the groups without an answer.
func (s *Service) GetLogStarts(groups []ids.Group, done func(map[ids.Group]int64)) {
	s.Loop.Post(func() {
		groupsByNode, logStarts := map[ids.Node][]ids.Group{}, map[ids.Group]int64{}
		for _, id := range groups {
			source := s.chooseLogStartSource(id)
			// A call to ids.NoNode fails at once.
			groupsByNode[source] = append(groupsByNode[source], id)
		}
		openCount := len(groupsByNode)
		for _, source := range slices.Sorted(maps.Keys(groupsByNode)) {
			s.Calls.StartCall(source, transport.Control, methodGetLogStarts, rpc.EncodeJSON(groupsByNode[source]), logStartsTimeout,
				func(result rpc.Result) {
					_ = json.Unmarshal(result.Payload, &logStarts) // adds nothing after a failure
					if openCount--; openCount == 0 {
						done(logStarts)
					}
				})
		}
	})
}

// chooseLogStartSource prefers the leader to other running voters.
func (s *Service) chooseLogStartSource(id ids.Group) ids.Node {
	view := s.Routes.GetGroupView(id)
	source := view.Leader
	for _, voter := range view.Voters {
		if source == ids.NoNode && s.Routes.IsNodeAlive(voter) {
			source = voter
		}
	}
	return source
}

func (s *Service) serveLogStarts(payload []byte, reply func([]byte)) {
	var groups []ids.Group
	_ = json.Unmarshal(payload, &groups) // a malformed request gets an empty answer
	logStarts := map[ids.Group]int64{}
	for _, id := range groups {
		if g := s.Groups.FindGroup(id); g != nil {
			logStarts[id] = g.GetState().LogStart
		}
	}
	reply(rpc.EncodeJSON(logStarts))
}
