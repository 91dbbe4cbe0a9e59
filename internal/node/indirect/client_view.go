package indirect

import (
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/rpc"
	"pacelog/internal/transport"
)

// GetClientGroupView also knows the leaders that answer only through another node.
func (t *Router) GetClientGroupView(group ids.Group) controller.GroupView {
	direct := t.Routes.GetGroupView(group)
	if published := t.published.Load(); published != nil {
		view, isKnown := published.views[group]
		if isKnown && (view.Term > direct.Term || (view.Term == direct.Term && direct.Leader == ids.NoNode)) {
			return view
		}
	}
	return direct
}

// IsNodeReachable reports whether a node answers directly or through another node.
func (t *Router) IsNodeReachable(id ids.Node) bool {
	_, hasProxy := t.findProxy(id)
	return hasProxy || t.Routes.IsNodeAlive(id)
}

// PostCallByAnyRoute goes through another node if target has no direct link.
func (t *Router) PostCallByAnyRoute(
	target ids.Node, lane transport.Lane, method string, payload []byte, timeout time.Duration, done func(rpc.Result),
) {
	t.Loop.Post(func() { t.CallByAnyRoute(target, lane, method, payload, timeout, done) })
}

// CallByAnyRoute is Call on the loop.
func (t *Router) CallByAnyRoute(
	target ids.Node, lane transport.Lane, method string, payload []byte, timeout time.Duration, done func(rpc.Result),
) {
	if proxy, hasProxy := t.findProxy(target); hasProxy && !t.Routes.IsNodeAlive(target) {
		t.callThrough(proxy, proxyRequest{target, lane, timeout, method, payload}, done)
	} else {
		t.Calls.StartCall(target, lane, method, payload, timeout, done)
	}
}
