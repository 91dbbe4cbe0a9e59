package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"pacelog/internal/api"
	"pacelog/internal/auth"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/retry"
	"pacelog/internal/transport"
)

// leaderRetryDelay spaces the attempts to reach a group's leader during an election.
const leaderRetryDelay = 100 * time.Millisecond

// method is a typed call between nodes. Only methods with small answers may use the control lane.
type method[Request, Response any] struct {
	name    string
	lane    transport.Lane
	timeout time.Duration
}

type callReply[Response any] struct {
	Result *Response  `json:"result,omitempty"`
	Error  *api.Error `json:"error,omitempty"`
}

func encodeReply[Response any](result *Response, err error) []byte {
	reply := callReply[Response]{Result: result}
	if err != nil {
		reply = callReply[Response]{Error: toAPIError(err)}
	}
	encoded, err := json.Marshal(reply)
	if err != nil {
		return encodeReply[Response](nil, err)
	}
	return encoded
}

// register serves the method on its own goroutines.
func (m method[Request, Response]) register(s *Service, serve func(context.Context, Request) (*Response, error)) {
	s.node.HandleCalls(m.name, func(payload []byte, reply func([]byte)) {
		var request Request
		if err := json.Unmarshal(payload, &request); err != nil {
			reply(encodeReply[Response](nil, err))
			return
		}
		select {
		case s.activeCalls <- struct{}{}:
		default:
			reply(encodeReply[Response](nil, newError(api.CodeUnavailable, "already serving %d admin calls", maxActiveCalls)))
			return
		}
		go func() {
			defer func() { <-s.activeCalls }()
			ctx, cancel := context.WithTimeout(context.Background(), m.timeout)
			defer cancel()
			reply(encodeReply(serve(ctx, request)))
		}()
	})
}

func (m method[Request, Response]) call(ctx context.Context, s *Service, target ids.Node, request Request) (*Response, error) {
	if err := auth.GetPermit(ctx).Check(); err != nil {
		return nil, err
	}
	payload, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	result, err := node.Await(ctx, func(done func(node.CallResult)) { s.node.Call(target, m.lane, m.name, payload, m.timeout, done) })
	if err == nil {
		err = result.Err
	}
	if err != nil {
		return nil, newError(toAPIError(err).Code, "node %d did not answer", target)
	}
	var reply callReply[Response]
	if err := json.Unmarshal(result.Payload, &reply); err != nil {
		return nil, fmt.Errorf("decode the answer of node %d to %s: %w", target, m.name, err)
	}
	if reply.Error != nil {
		return nil, fmt.Errorf("node %d: %w", target, reply.Error)
	}
	return reply.Result, nil
}

// callAll calls the live ones of targets in parallel, and returns the answers of those that succeeded.
func (m method[Request, Response]) callAll(ctx context.Context, s *Service, targets []ids.Node, request Request) map[ids.Node]*Response {
	requests := make(map[ids.Node]Request, len(targets))
	for _, target := range targets {
		requests[target] = request
	}
	return m.callEach(ctx, s, requests)
}

// callEach is callAll with a request for each target.
func (m method[Request, Response]) callEach(ctx context.Context, s *Service, requests map[ids.Node]Request) map[ids.Node]*Response {
	responses := map[ids.Node]*Response{}
	var mutex sync.Mutex
	var workers sync.WaitGroup
	for target, request := range requests {
		if !s.node.IsNodeAlive(target) {
			continue
		}
		workers.Go(func() {
			if response, err := m.call(ctx, s, target, request); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				responses[target] = response
			}
		})
	}
	workers.Wait()
	return responses
}

// callLeader calls the group's leader, retrying through an election, and returns the node that answered.
func (m method[Request, Response]) callLeader(ctx context.Context, s *Service, group ids.Group, request Request) (ids.Node, error) {
	leader := ids.NoNode
	isUnavailable := func(err error) bool { return toAPIError(err).Code == api.CodeUnavailable }
	policy := retry.Policy{Interval: leaderRetryDelay, Timeout: leaderTimeout, IsRetriable: isUnavailable}
	err := policy.Run(ctx, func() error {
		if leader = s.node.GetGroupView(group).Leader; leader == ids.NoNode {
			return newError(api.CodeUnavailable, "the group has no leader")
		}
		_, err := m.call(ctx, s, leader, request)
		return err
	})
	return leader, err
}
