package node

import (
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/transport"
)

// ClientView is the node as its front ends use it. Its topology includes the nodes behind indirectRoutes, so that
// one broken peer link does not hide a working leader from clients.
type ClientView struct{ *Node }

// GetGroupView also knows the leaders that answer only through another node.
func (v ClientView) GetGroupView(group ids.Group) GroupView {
	direct := v.Node.GetGroupView(group)
	if published := v.indirect.published.Load(); published != nil {
		view, isKnown := published.views[group]
		if isKnown && (view.Term > direct.Term || view.Term == direct.Term && direct.Leader == ids.NoNode) {
			return view
		}
	}
	return direct
}

// IsNodeAlive reports whether a node answers directly or through another node.
func (v ClientView) IsNodeAlive(id ids.Node) bool {
	_, hasProxy := v.indirect.findProxy(id)
	return hasProxy || v.Node.IsNodeAlive(id)
}

// Call goes through another node if target has no direct link.
func (v ClientView) Call(target ids.Node, lane transport.Lane, method string, payload []byte, timeout time.Duration, done func(CallResult)) {
	v.loop.Post(func() { v.call(target, lane, method, payload, timeout, done) })
}

func (v ClientView) call(target ids.Node, lane transport.Lane, method string, payload []byte, timeout time.Duration, done func(CallResult)) {
	if proxy, hasProxy := v.indirect.findProxy(target); hasProxy && !v.Node.IsNodeAlive(target) {
		v.callThrough(proxy, proxyRequest{target, lane, timeout, method, payload}, done)
	} else {
		v.Node.call(target, lane, method, payload, timeout, done)
	}
}
