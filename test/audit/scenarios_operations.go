package main

import (
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

func (c *cluster) listLedGroups(n *node) []Group {
	return slices.DeleteFunc(listGroups(), func(group Group) bool { return c.describeGroup(group).Leader != n.id })
}

func (c *cluster) getExitCode(arguments string) int {
	_, err := c.runCLI(arguments)
	if exitError, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		return exitError.ExitCode()
	}
	mustSucceed(err)
	return 0
}

// terminateHealthyNode requires SIGTERM to transfer every leadership, so that no group waits for a timeout.
func terminateHealthyNode(c *cluster) {
	n := c.pickNode()
	groups := c.listLedGroups(n)
	restart := c.injectFault("terminate", n)
	time.Sleep(time.Second)
	for _, group := range groups {
		latest := slices.MaxFunc(c.describeGroup(group).LeaderChanges, func(a, b LeaderChange) int { return int(a.Term - b.Term) })
		c.history.addAssertion(promiseShutdown, "reason for the last leader change of "+group.String(), "shutdown", latest.Reason)
	}
	restart()
	c.waitUntilHealthy()
	sleepRandomly(3 * time.Second)
}

// drainNode patches one node as docs/operations.md describes. Meanwhile its fellow replicas are not safe to stop.
func drainNode(c *cluster) {
	n, follower, _ := c.pickReplicas()
	_, err := c.runCLI("node drain " + n.String())
	c.history.addAssertion(promiseDrain, "drain of node "+n.String(), nil, err)
	c.history.addAssertion(promiseDrain, "groups that the drained node leads", []Group{}, c.listLedGroups(n))
	c.history.addAssertion(promiseDrain, "safe-to-stop of the drained node", 0, c.getExitCode("node safe-to-stop "+n.String()))
	restart := c.injectFault("terminate", n)
	c.history.addAssertion(promiseDrain, "safe-to-stop of a second replica", 2, c.getExitCode("node safe-to-stop "+follower.String()))
	time.Sleep(3 * time.Second)
	restart()
	c.waitUntilHealthy()
	restart = c.injectFault("terminate", follower)
	time.Sleep(2 * time.Second)
	c.history.addAssertion(promiseDrain, "groups that the drained node leads after its restart", []Group{}, c.listLedGroups(n))
	restart()
	injectOverlappingFaults(c)
	c.waitUntilHealthy()
	c.mustRunCLI("node undrain " + n.String())
}

// restartAllNodes runs a rolling restart. Each node must stop once, while it leads nothing and the others are ready.
func restartAllNodes(c *cluster) {
	getRequestPath := func(id string) string { return filepath.Join(c.outputDirectory, "restart-"+id) }
	c.waitUntilHealthy() // The command refuses to start otherwise.
	isFinished := make(chan struct{})
	go func() {
		defer close(isFinished)
		_, err := c.runCLI("cluster rolling-restart --force --step-timeout 2m --state-file "+filepath.Join(c.outputDirectory, "rolling-restart.json"),
			"--exec", "touch "+getRequestPath("$PACELOG_NODE_ID"))
		c.history.addAssertion(promiseDrain, "rolling restart", nil, err)
	}()
	for restartCount := 0; ; {
		select {
		case <-isFinished:
			c.history.addAssertion(promiseDrain, "restarted nodes", len(c.nodes), restartCount)
			return
		case <-time.After(50 * time.Millisecond):
		}
		for _, n := range c.nodes {
			if os.Remove(getRequestPath(n.String())) != nil {
				continue
			}
			c.history.addAssertion(promiseDrain, "groups that the restarting node leads", []Group{}, c.listLedGroups(n))
			for _, other := range c.nodes {
				c.history.addAssertion(promiseDrain, fmt.Sprintf("node %v is ready when node %v restarts", other, n), true, other.isAnswering("/readyz"))
			}
			restart := c.injectFault("terminate", n)
			time.Sleep(3 * time.Second)
			restart()
			restartCount++
		}
	}
}

// decommissionNode removes a live or a dead node during faults of the others, until five nodes remain.
func decommissionNode(c *cluster) {
	nodes := c.shuffleNodes()
	if len(nodes) <= 5 {
		injectOverlappingFaults(c)
		return
	}
	n := nodes[0]
	n.isRetired.Store(true)
	n.mayExit.Store(true)
	if rand.N(2) == 0 {
		log.Printf("kill %v for good", n)
		c.stopNode(n, syscall.SIGKILL)
	}
	command := "node decommission --force " + n.String()
	c.mustRunCLI(command + " --detach")
	for range 2 {
		injectOverlappingFaults(c)
	}
	_, err := c.runCLI(command)
	log.Printf("decommissioned %v: %v", n, err)
	c.history.addAssertion(promiseDecommission, command, nil, err)
	c.stopNode(n, syscall.SIGKILL)
	for _, group := range listGroups() {
		voters := c.describeGroup(group).Voters
		c.history.addAssertion(promiseDecommission, fmt.Sprintf("voters %v of %v are at least 3, without node %v", voters, group, n),
			true, len(voters) >= 3 && !slices.Contains(voters, n.id))
	}
	c.waitUntilRepaired()
}
