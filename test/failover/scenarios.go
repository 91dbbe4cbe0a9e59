package main

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"pacelog/internal/api"
	"pacelog/internal/retry"
)

// exitTimeout is the promised time from SIGTERM to the exit.
const exitTimeout = 10 * time.Second

// route says which connections pass through HAProxy.
type route string

const (
	direct      route = "direct"
	clientProxy route = "proxy"      // those of clients, with the output of `pacelog cluster proxy-config`
	peerProxy   route = "peer-proxy" // those between nodes
)

// scenario is one row of the table.
type scenario struct {
	event string
	route route
	// isRack selects six nodes with TLS and logins, of which two are affected, instead of one of three nodes.
	isRack bool
	// affectsAllNodes means that no client is unaffected, and that the event takes several windows.
	affectsAllNodes bool
	prepareEvent    func(*cluster, context.Context) error // may be nil
	applyEvent      func(*cluster, context.Context) error
}

func (s scenario) getName() string { return s.event + "." + string(s.route) }

func (s scenario) getNodeCount() int {
	if s.isRack {
		return 2 * rackCount
	}
	return rackCount
}

func listScenarios() (scenarios []scenario) {
	addRoutes := func(s scenario, routes ...route) {
		for _, s.route = range append([]route{direct, clientProxy}, routes...) {
			scenarios = append(scenarios, s)
		}
	}
	addRoutes(scenario{event: "none", applyEvent: func(*cluster, context.Context) error { return nil }})
	addRoutes(scenario{event: "sigterm", applyEvent: (*cluster).terminateAffectedNode}, peerProxy)
	addRoutes(scenario{event: "drain", applyEvent: (*cluster).drainNode})
	addRoutes(scenario{event: "rolling-restart", applyEvent: (*cluster).restartAllNodes, affectsAllNodes: true})
	addRoutes(scenario{event: "sigkill", applyEvent: (*cluster).killNodes}, peerProxy)
	addRoutes(scenario{event: "isolation", applyEvent: (*cluster).isolateNodes})
	addRoutes(scenario{event: "sigstop", applyEvent: (*cluster).pauseNodes})
	addRoutes(scenario{event: "power-loss", applyEvent: (*cluster).cutPower})
	addRoutes(scenario{event: "rack-isolation", applyEvent: (*cluster).isolateNodes, isRack: true})
	addRoutes(scenario{event: "rack-power-loss", applyEvent: (*cluster).cutPower, isRack: true})
	return append(scenarios, scenario{
		event: "reconnect", route: direct, prepareEvent: (*cluster).prepareFleet, applyEvent: (*cluster).reconnectFleet,
	})
}

func (c *cluster) terminateNode(ctx context.Context, host int) error {
	if err := c.nodes[host].SendSignal(syscall.SIGTERM); err != nil {
		return err
	}
	return retryUntilSuccess(ctx, exitTimeout, func() error {
		if c.nodes[host].IsRunning() {
			return fmt.Errorf("node %d still runs %v after SIGTERM", host, exitTimeout)
		}
		return nil
	})
}

func (c *cluster) terminateAffectedNode(ctx context.Context) error {
	return c.terminateNode(ctx, c.affectedHosts[0])
}

func (c *cluster) drainNode(ctx context.Context) error {
	if err := c.retryCLI(ctx, "node", "drain", fmt.Sprint(c.affectedHosts[0])); err != nil {
		return err
	}
	return c.waitForNodes(ctx, c.affectedHosts, func(n api.Node) bool { return n.LeaderCount == 0 })
}

// restartAllNodes omits the minute that `pacelog cluster rolling-restart` leaves between two nodes.
func (c *cluster) restartAllNodes(ctx context.Context) error {
	for _, host := range c.listHosts() {
		nextTime := time.Now().Add(window)
		if err := c.terminateNode(ctx, host); err != nil {
			return err
		}
		if err := errors.Join(c.startNode(host), c.waitUntilReady(ctx)); err != nil {
			return err
		}
		retry.Sleep(ctx, time.Until(nextTime))
	}
	return nil
}

func (c *cluster) signalNodes(signal syscall.Signal) (err error) {
	for _, host := range c.affectedHosts {
		err = errors.Join(err, c.nodes[host].SendSignal(signal))
	}
	return err
}

func (c *cluster) killNodes(context.Context) error { return c.signalNodes(syscall.SIGKILL) }

// pauseNodes leaves the kernel to accept connections and acknowledge packets.
func (c *cluster) pauseNodes(context.Context) error {
	defer c.startSilence()
	return c.signalNodes(syscall.SIGSTOP)
}

// dropPackets drops the packets between the affected hosts and others.
func (c *cluster) dropPackets(others []int) (err error) {
	for _, host := range c.affectedHosts {
		err = errors.Join(err, c.sandbox.SetBlocked(host, others, true))
	}
	for _, host := range others {
		err = errors.Join(err, c.sandbox.SetBlocked(host, c.affectedHosts, true))
	}
	return err
}

// isolateNodes leaves the affected nodes reachable for clients.
func (c *cluster) isolateNodes(context.Context) error {
	defer c.startSilence()
	return c.dropPackets(c.listUnaffectedHosts())
}

func (c *cluster) cutPower(ctx context.Context) error {
	return errors.Join(c.pauseNodes(ctx), c.dropPackets(append(c.listUnaffectedHosts(), 0, c.getProxyHost())))
}
