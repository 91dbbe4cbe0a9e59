package indirect

import (
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/peers"
	"pacelog/internal/node/rpc"
	"pacelog/internal/transport"
)

const (
	methodListLedGroups = "node.list-led-groups"

	indirectProbeInterval = 250 * time.Millisecond
	indirectProbeTimeout  = 2 * time.Second
	// maxIndirectSearchCount bounds the probes per interval of nodes without a route, which are usually down.
	maxIndirectSearchCount = 4
	// minBrokenLinkAge keeps a node that is still connecting from being reported.
	minBrokenLinkAge = 3 * time.Second
)

type indirectRoute struct {
	proxy       ids.Node // ids.NoNode unless the latest probe was answered
	startTime   time.Duration
	ledGroups   map[ids.Group]controller.GroupView
	isProbing   bool
	searchCount int
}

// indirectTopology is immutable.
type indirectTopology struct {
	proxies map[ids.Node]ids.Node
	views   map[ids.Group]controller.GroupView
}

func (t *Router) StartIndirect() {
	t.routes = map[ids.Node]*indirectRoute{}
	t.Calls.RegisterHandler(methodProxyCall, t.serveProxyCall)
	t.Calls.RegisterHandler(methodListLedGroups, t.serveLedGroups)
}

func (t *Router) TickIndirect() {
	if !t.IsDue(indirectProbeInterval, 0) {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(t.routes)) {
		if route := t.routes[id]; !t.needsRoute(t.Peers.FindPeer(id)) {
			delete(t.routes, id)
			if route.proxy != ids.NoNode {
				t.publishRoutes()
			}
		}
	}
	var unrouted []ids.Node
	for _, p := range t.Peers.ListActivePeers() {
		switch route := t.routes[p.ID]; {
		case !t.needsRoute(p):
		case route == nil:
			t.routes[p.ID] = &indirectRoute{proxy: ids.NoNode, searchCount: int(t.Config.ID)}
			unrouted = append(unrouted, p.ID)
		case route.isProbing:
		case route.proxy == ids.NoNode:
			unrouted = append(unrouted, p.ID)
		default:
			t.probeTarget(p.ID, route.proxy)
		}
	}
	if len(unrouted) > 0 {
		t.searchRoutes(unrouted)
	}
}

func (t *Router) needsRoute(p *peers.Peer) bool {
	if p.Link.IsAlive {
		return false
	}
	registered := t.Metadata.GetCatalog().Nodes[p.ID]
	return registered != nil && registered.State != controller.NodeDecommissioned
}

func (t *Router) listProxies() (proxies []ids.Node) {
	for _, p := range t.Peers.ListPeers() {
		if p.Link.IsAlive {
			proxies = append(proxies, p.ID)
		}
	}
	return proxies
}

func (t *Router) searchRoutes(unrouted []ids.Node) {
	proxies := t.listProxies()
	if len(proxies) == 0 {
		return
	}
	for range min(len(unrouted), maxIndirectSearchCount) {
		t.searchCursor++
		target := unrouted[t.searchCursor%len(unrouted)]
		t.routes[target].searchCount++
		t.probeTarget(target, proxies[t.routes[target].searchCount%len(proxies)])
	}
}

// probeTarget asks target itself, so a proxy that has not yet noticed its failure cannot make it seem alive.
func (t *Router) probeTarget(target, proxy ids.Node) {
	route := t.routes[target]
	route.isProbing = true
	request := proxyRequest{target, transport.Control, indirectProbeTimeout, methodListLedGroups, nil}
	t.callThrough(proxy, request, func(result rpc.Result) {
		route.isProbing = false
		var ledGroups map[ids.Group]controller.GroupView
		if result.Err != nil || json.Unmarshal(result.Payload, &ledGroups) != nil {
			proxy, ledGroups = ids.NoNode, nil
		}
		if route.proxy == ids.NoNode {
			route.startTime = t.Now()
		}
		if proxy != route.proxy || !reflect.DeepEqual(ledGroups, route.ledGroups) {
			route.proxy, route.ledGroups = proxy, ledGroups
			t.publishRoutes()
		}
	})
}

func (t *Router) publishRoutes() {
	next := &indirectTopology{proxies: map[ids.Node]ids.Node{}, views: map[ids.Group]controller.GroupView{}}
	for _, target := range slices.Sorted(maps.Keys(t.routes)) {
		route := t.routes[target]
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
	t.published.Store(next)
	t.Routes.InvalidateViews()
}

func (t *Router) findProxy(target ids.Node) (proxy ids.Node, isFound bool) {
	if published := t.published.Load(); published != nil {
		proxy, isFound = published.proxies[target]
	}
	return proxy, isFound
}

func (t *Router) DescribeBrokenLinks(now time.Duration) []string {
	targets := slices.DeleteFunc(slices.Sorted(maps.Keys(t.routes)), func(id ids.Node) bool {
		return t.routes[id].proxy == ids.NoNode || now-t.routes[id].startTime < minBrokenLinkAge
	})
	if len(targets) == 0 {
		return nil
	}
	return []string{
		fmt.Sprintf("its peer links to nodes %v are broken; they are running, and other nodes reach them", targets),
	}
}

func (t *Router) serveLedGroups(_ []byte, reply func([]byte)) {
	views := map[ids.Group]controller.GroupView{}
	for _, g := range t.Groups.ListGroups() {
		if view := t.Routes.GetGroupView(g.ID); view.Leader == t.Config.ID {
			views[g.ID] = view
		}
	}
	reply(rpc.EncodeJSON(views))
}
