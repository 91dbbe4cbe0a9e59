package node

import (
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/transport"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

const (
	methodProxyCall     = "node.proxy-call"
	methodListLedGroups = "node.list-led-groups"

	indirectProbeInterval = 250 * time.Millisecond
	indirectProbeTimeout  = 2 * time.Second
	// maxIndirectSearchCount bounds the probes per interval of nodes without a route, which are usually down.
	maxIndirectSearchCount = 4
	// minBrokenLinkAge keeps a node that is still connecting from being reported.
	minBrokenLinkAge = 3 * time.Second
)

// The last byte of the reply to methodProxyCall.
const (
	proxyAnswered byte = iota
	proxyUnavailable
	proxyOutcomeUnknown
)

// indirectRoutes finds the nodes that this node cannot reach, but that answer through one of its peers. Clients can
// usually reach such a node too. The routes serve clients only: consensus and the safety checks use direct links.
type indirectRoutes struct {
	routes       map[ids.Node]*indirectRoute // of the nodes without a direct link
	searchCursor int
	published    atomic.Pointer[indirectTopology] // nil without any route
}

type indirectRoute struct {
	proxy       ids.Node // ids.NoNode unless the latest probe was answered
	startTime   time.Duration
	ledGroups   map[ids.Group]GroupView
	isProbing   bool
	searchCount int
}

// indirectTopology is immutable.
type indirectTopology struct {
	proxies map[ids.Node]ids.Node
	views   map[ids.Group]GroupView
}

func (r *indirectRoutes) start(n *Node) {
	r.routes = map[ids.Node]*indirectRoute{}
	n.calls.handlers[methodProxyCall] = n.serveProxyCall
	n.calls.handlers[methodListLedGroups] = n.serveLedGroups
}

func (r *indirectRoutes) tick(n *Node) {
	if !n.isDue(indirectProbeInterval, 0) || n.GetClusterVersion() < version.Cluster3 {
		return
	}
	var proxies, unrouted []ids.Node
	for _, p := range n.peerList {
		if p.link.IsAlive {
			proxies = append(proxies, p.id)
		}
		route, registered := r.routes[p.id], n.catalog.Load().Nodes[p.id]
		switch {
		case p.link.IsAlive || registered == nil || registered.State == controller.NodeDecommissioned:
			if delete(r.routes, p.id); route != nil && route.proxy != ids.NoNode {
				r.publish(n)
			}
		case route == nil:
			r.routes[p.id] = &indirectRoute{proxy: ids.NoNode, searchCount: int(n.config.ID)}
			unrouted = append(unrouted, p.id)
		case route.isProbing:
		case route.proxy == ids.NoNode:
			unrouted = append(unrouted, p.id)
		default:
			r.probe(n, p.id, route.proxy)
		}
	}
	if len(proxies) == 0 {
		return
	}
	for range min(len(unrouted), maxIndirectSearchCount) {
		r.searchCursor++
		target := unrouted[r.searchCursor%len(unrouted)]
		r.routes[target].searchCount++
		r.probe(n, target, proxies[r.routes[target].searchCount%len(proxies)])
	}
}

// probe asks target itself, so a proxy that has not yet noticed its failure cannot make it seem alive.
func (r *indirectRoutes) probe(n *Node, target, proxy ids.Node) {
	route := r.routes[target]
	route.isProbing = true
	request := proxyRequest{target, transport.Control, indirectProbeTimeout, methodListLedGroups, nil}
	n.callThrough(proxy, request, func(result CallResult) {
		route.isProbing = false
		var ledGroups map[ids.Group]GroupView
		if result.Err != nil || json.Unmarshal(result.Payload, &ledGroups) != nil {
			proxy, ledGroups = ids.NoNode, nil
		}
		if route.proxy == ids.NoNode {
			route.startTime = n.now()
		}
		if proxy != route.proxy || !reflect.DeepEqual(ledGroups, route.ledGroups) {
			route.proxy, route.ledGroups = proxy, ledGroups
			r.publish(n)
		}
	})
}

func (r *indirectRoutes) publish(n *Node) {
	next := &indirectTopology{proxies: map[ids.Node]ids.Node{}, views: map[ids.Group]GroupView{}}
	for _, target := range slices.Sorted(maps.Keys(r.routes)) {
		route := r.routes[target]
		if route.proxy != ids.NoNode {
			next.proxies[target] = route.proxy
		}
		for _, id := range slices.Sorted(maps.Keys(route.ledGroups)) {
			if view := route.ledGroups[id]; view.Term > next.views[id].Term {
				next.views[id] = view
			}
		}
	}
	if len(next.proxies) == 0 {
		next = nil
	}
	n.topology.update(func() { r.published.Store(next) })
}

func (r *indirectRoutes) findProxy(target ids.Node) (proxy ids.Node, isFound bool) {
	if published := r.published.Load(); published != nil {
		proxy, isFound = published.proxies[target]
	}
	return proxy, isFound
}

func (r *indirectRoutes) describeBrokenLinks(now time.Duration) []string {
	targets := slices.DeleteFunc(slices.Sorted(maps.Keys(r.routes)), func(id ids.Node) bool {
		return r.routes[id].proxy == ids.NoNode || now-r.routes[id].startTime < minBrokenLinkAge
	})
	if len(targets) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("its peer links to nodes %v are broken; they are running, and other nodes reach them", targets)}
}

func (n *Node) serveLedGroups(_ []byte, reply func([]byte)) {
	views := map[ids.Group]GroupView{}
	for _, g := range n.groupList {
		if view := n.GetGroupView(g.id); view.Leader == n.config.ID {
			views[g.id] = view
		}
	}
	reply(encodeJSON(views))
}

// proxyRequest is a call that a peer makes on this node's behalf, over its own direct link.
type proxyRequest struct {
	target  ids.Node
	lane    transport.Lane
	timeout time.Duration
	method  string
	payload []byte
}

func (n *Node) callThrough(proxy ids.Node, request proxyRequest, done func(CallResult)) {
	var w wire.Writer
	w.PutInt(int64(request.target))
	w.PutByte(byte(request.lane))
	w.PutInt(int64(request.timeout))
	w.PutString(request.method)
	w.PutBytes(request.payload)
	n.call(proxy, request.lane, methodProxyCall, w.Buffer, request.timeout, func(result CallResult) {
		switch last := len(result.Payload) - 1; {
		case result.Err != nil:
			done(result)
		case last >= 0 && result.Payload[last] == proxyAnswered:
			done(CallResult{Payload: result.Payload[:last]})
		case last >= 0 && result.Payload[last] == proxyUnavailable:
			done(CallResult{Err: ErrUnavailable})
		default:
			done(CallResult{Err: ErrOutcomeUnknown})
		}
	})
}

func (n *Node) serveProxyCall(payload []byte, reply func([]byte)) {
	r := wire.Reader{Buffer: payload}
	request := proxyRequest{ids.Node(r.GetInt()), transport.Lane(r.GetByte()), time.Duration(r.GetInt()), r.GetString(), r.GetBytes()}
	if r.Err != nil || request.lane >= transport.LaneCount || request.method == methodProxyCall {
		reply([]byte{proxyUnavailable})
		return
	}
	n.call(request.target, request.lane, request.method, request.payload, request.timeout, func(result CallResult) {
		switch result.Err {
		case nil:
			reply(append(slices.Clip(result.Payload), proxyAnswered))
		case ErrUnavailable:
			reply([]byte{proxyUnavailable})
		default:
			reply([]byte{proxyOutcomeUnknown})
		}
	})
}
