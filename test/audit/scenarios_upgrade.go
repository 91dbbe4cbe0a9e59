package main

import (
	"log"
	"math/rand/v2"
	"syscall"
	"time"
)

// alternateReleases moves the nodes between the previous release and this one, which every fault's restart also does.
// It then finalizes the upgrade during a fault, after which the previous release must refuse a data directory.
func alternateReleases(c *cluster, deadline time.Time) {
	const finalizeCommand = "cluster finalize-upgrade"
	for time.Now().Before(deadline) {
		c.replaceBinaries(c.binary, c.shuffleNodes())
		injectOverlappingFaults(c)
		c.replaceBinaries(c.previousBinary, c.shuffleNodes()[:1])
		_, err := c.runCLI(finalizeCommand)
		log.Printf("finalization with one node on the previous release: %v", err)
		c.history.addAssertion(promiseUpgrade, "finalization is refused while the previous release runs", true, err != nil)
		injectOverlappingFaults(c)
		c.replaceBinaries(c.previousBinary, c.shuffleNodes())
		c.waitUntilRepaired()
	}
	c.replaceBinaries(c.binary, c.shuffleNodes())
	c.waitUntilHealthy()
	restoreNetwork := c.injectFault("slow-network", c.pickNode())
	c.mustRunCLI(finalizeCommand)
	c.injectFault("power-loss", c.nodes...)()
	restoreNetwork()
	injectOverlappingFaults(c)
	c.waitUntilHealthy()

	n := c.pickNode()
	c.stopNode(n, syscall.SIGKILL)
	c.startBinary(n, c.previousBinary, true)
	waitUntil(commandRetryTimeout, func() bool { return n.processID.Load() == 0 })
	c.stopNode(n, syscall.SIGKILL)
	c.history.addAssertion(promiseUpgrade, "exit code of the previous release after finalization", 1, n.exitCode)
	c.startNode(n)
}

func (c *cluster) replaceBinaries(binary string, nodes []*node) {
	for _, n := range nodes {
		signal := []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM}[rand.N(2)]
		log.Printf("node %v is %v, and starts %s", n, signal, binary)
		c.stopNode(n, signal)
		c.startBinary(n, binary, false)
		time.Sleep(time.Second + rand.N(2*time.Second))
	}
}
