package rpc

import (
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/transport"
)

// Caller is implemented by Endpoint.
type Caller interface {
	StartCall(target ids.Node, lane transport.Lane, method string, payload []byte, timeout time.Duration, done func(Result))
}

// FailoverCall is a call without effects that any of several nodes may answer.
type FailoverCall struct {
	Lane    transport.Lane
	Method  string
	Payload []byte
	Timeout time.Duration // for each target
	// AcceptReply reports whether the reply ends the call.
	AcceptReply func(payload []byte) bool
	// HandleFailure runs if no reply was accepted.
	HandleFailure func()
}

// CallTargets calls targets one at a time, on the loop.
func (c *FailoverCall) CallTargets(caller Caller, targets []ids.Node) {
	if len(targets) == 0 {
		c.HandleFailure()
		return
	}
	caller.StartCall(targets[0], c.Lane, c.Method, c.Payload, c.Timeout, func(result Result) {
		if result.Err != nil || !c.AcceptReply(result.Payload) {
			c.CallTargets(caller, targets[1:])
		}
	})
}
