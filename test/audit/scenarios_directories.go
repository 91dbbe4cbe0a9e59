package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"regexp"
	"syscall"
)

var abandonedIDPattern = regexp.MustCompile(`abandon-data-dir[= ]([0-9a-fA-F-]+)`)

// loseOneDirectory empties or rolls back one data directory of the only follower that has acknowledged, or first
// exchanges it with another node's. It needs -disks 2 or more.
func loseOneDirectory(c *cluster) {
	loseAcknowledgingReplica(c, func(n *node) (destroy func()) {
		index := rand.N(c.diskCount)
		if rand.N(2) == 0 {
			return n.listDisks()[index].takeSnapshot()
		}
		return func() {
			for _, other := range c.nodes {
				if other != n && other.processID.Load() == 0 {
					n.extraDisks, other.extraDisks = other.extraDisks, n.extraDisks
					c.requireRefusedStart(n)
					n.extraDisks, other.extraDisks = other.extraDisks, n.extraDisks
					break
				}
			}
			log.Printf("empty directory %d of node %v", index, n)
			emptyDirectory(n.listDataDirectories()[index])
			match := abandonedIDPattern.FindStringSubmatch(c.requireRefusedStart(n))
			c.history.addAssertion(promiseDirectories, "the refusal names the ID", true, match != nil)
			if match != nil {
				n.abandonedID = match[1]
			}
		}
	})
	injectOverlappingFaults(c)
	c.waitUntilRepaired()
}

func (c *cluster) requireRefusedStart(n *node) (message string) {
	c.startBinary(n, c.binary, true)
	waitUntil(commandRetryTimeout, func() bool { return n.processID.Load() == 0 })
	c.stopNode(n, syscall.SIGKILL)
	message = c.readLastLogLine(n)
	log.Print(message)
	c.history.addAssertion(promiseDirectories, fmt.Sprintf("exit code of node %v", n), 1, n.exitCode)
	return message
}
