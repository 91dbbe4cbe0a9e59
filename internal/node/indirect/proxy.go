package indirect

import (
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/node/rpc"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

const methodProxyCall = "node.proxy-call"

// The last byte of the reply to methodProxyCall.
const (
	proxyAnswered byte = iota
	proxyUnavailable
	proxyOutcomeUnknown
)

// proxyRequest is a call that a peer makes on this node's behalf, over its own direct link.
type proxyRequest struct {
	target  ids.Node
	lane    transport.Lane
	timeout time.Duration
	method  string
	payload []byte
}

func (t *Router) callThrough(proxy ids.Node, request proxyRequest, done func(rpc.Result)) {
	var w wire.Writer
	w.PutInt(int64(request.target))
	w.PutByte(byte(request.lane))
	w.PutInt(int64(request.timeout))
	w.PutString(request.method)
	w.PutBytes(request.payload)
	t.Calls.StartCall(proxy, request.lane, methodProxyCall, w.Buffer, request.timeout, func(result rpc.Result) {
		switch last := len(result.Payload) - 1; {
		case result.Err != nil:
			done(result)
		case last >= 0 && result.Payload[last] == proxyAnswered:
			done(rpc.Result{Payload: result.Payload[:last]})
		case last >= 0 && result.Payload[last] == proxyUnavailable:
			done(rpc.Result{Err: nodeerr.ErrUnavailable})
		default:
			done(rpc.Result{Err: nodeerr.ErrOutcomeUnknown})
		}
	})
}

// CallWithRouteSearch is CallByAnyRoute, but tries every live peer as a proxy before it reports ErrUnavailable, because
// the periodic probes find a route only some time after a link has broken. method must be idempotent.
func (t *Router) CallWithRouteSearch(
	target ids.Node, lane transport.Lane, method string, payload []byte, timeout time.Duration, done func(rpc.Result),
) {
	t.CallByAnyRoute(target, lane, method, payload, timeout, func(first rpc.Result) {
		proxies := t.listProxies()
		if p := t.Peers.FindPeer(target); first.Err != nodeerr.ErrUnavailable || p == nil || !t.needsRoute(p) || len(proxies) == 0 {
			done(first)
			return
		}
		openCount, isAnswered := len(proxies), false
		for _, proxy := range proxies {
			t.callThrough(proxy, proxyRequest{target, lane, timeout, method, payload}, func(result rpc.Result) {
				switch openCount--; {
				case isAnswered:
				case result.Err == nil:
					isAnswered = true
					done(result)
				case openCount == 0:
					done(first)
				}
			})
		}
	})
}

func (t *Router) serveProxyCall(payload []byte, reply func([]byte)) {
	r := wire.Reader{Buffer: payload}
	request := proxyRequest{
		ids.Node(r.GetInt()), transport.Lane(r.GetByte()), time.Duration(r.GetInt()), r.GetString(), r.GetBytes(),
	}
	if r.Err != nil || request.lane >= transport.LaneCount || request.method == methodProxyCall {
		reply([]byte{proxyUnavailable})
		return
	}
	t.Calls.StartCall(request.target, request.lane, request.method, request.payload, request.timeout,
		func(result rpc.Result) {
			switch result.Err {
			case nil:
				reply(append(slices.Clip(result.Payload), proxyAnswered))
			case nodeerr.ErrUnavailable:
				reply([]byte{proxyUnavailable})
			default:
				reply([]byte{proxyOutcomeUnknown})
			}
		})
}
