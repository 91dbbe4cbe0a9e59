package main

import (
	"math/rand/v2"
	"time"
)

// isolateLeader separates a node until others lead its groups and have acknowledged appends, and then lets it answer.
// Sometimes another node restarts meanwhile, and so forgets all that it has not stored.
func isolateLeader(c *cluster) {
	nodes := c.shuffleNodes()
	undo := c.injectFault([]string{"pause", "partition", "cut-inbound", "cut-outbound"}[rand.N(4)], nodes[0])
	time.Sleep(time.Second + rand.N(2*time.Second))
	if rand.N(2) == 0 {
		c.injectFault(pickCrashName(), nodes[1])()
	}
	time.Sleep(time.Second + rand.N(2*time.Second))
	undo()
	time.Sleep(2*time.Second + rand.N(3*time.Second))
}

// cutPowerDuringAgedSyncs waits for the syncs of quiet replicas, which start 30 s after their first unsynced batch.
func cutPowerDuringAgedSyncs(c *cluster) {
	time.Sleep(30*time.Second + rand.N(6*time.Second))
	c.injectFault("power-loss", c.shuffleNodes()[rand.N(2):]...)()
}
