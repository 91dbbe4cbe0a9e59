package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"time"
)

const undeletedTopic = "undeleted"

// undeleteTopic deletes and undeletes a topic during faults, while its producers keep retrying. It must keep all
// records and producers, and acknowledge no append in between.
func undeleteTopic(c *cluster, deadline time.Time) {
	const groupCount = 4
	c.mustRunCLI(fmt.Sprintf("topic create %s --policy delete --groups %d", undeletedTopic, groupCount))
	w := newWorkload(c, listTopicGroups(undeletedTopic, groupCount, 0))
	defer w.stopReads()
	for _, group := range w.groups {
		name := fmt.Sprint(undeletedTopic, group.Partition)
		w.writers.Go(func() { w.runNamedProducer(name+"-named", group) })
		w.writers.Go(func() { w.runAnonymousProducer(name+"-anonymous", group) })
	}
	for _, n := range c.nodes {
		w.writers.Go(func() { w.runPageReader(n, true) })
	}
	for time.Now().Before(deadline) {
		server, undo := c.failMinority()
		_, deletionErr := c.runCLI("topic delete --force --timeout 5s " + undeletedTopic + server)
		start := c.history.getTime()
		log.Printf("delete: %v", deletionErr)
		sleepRandomly(2 * time.Second)
		undo()
		if rand.N(2) == 0 {
			c.injectFault("power-loss", c.nodes...)()
		}
		server, undo = c.failMinority()
		if end := c.history.getTime(); deletionErr == nil {
			c.history.mutex.Lock()
			isAcknowledged := slices.ContainsFunc(c.history.Appends, func(attempt Append) bool {
				return attempt.Topic == undeletedTopic && attempt.Outcome == outcomeAcknowledged && attempt.Start > start && attempt.End < end
			})
			c.history.mutex.Unlock()
			c.history.addAssertion(promiseDeletion, fmt.Sprintf("an append is acknowledged between %v and %v", start, end), false, isAcknowledged)
		}
		_, err := c.runCLI("topic undelete --timeout 5s " + undeletedTopic + server)
		log.Printf("undelete: %v", err)
		sleepRandomly(2 * time.Second)
		undo()
		c.waitUntilHealthy()
		_, _ = c.runCLI("topic undelete " + undeletedTopic) // Fails if the first attempt has succeeded.
		c.requireAvailable(w.groups, "after its undeletion")
	}
	w.scanReplicas()
}
