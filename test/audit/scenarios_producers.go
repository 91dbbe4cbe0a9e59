package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// probeTopic takes appends that are not part of the history, because some of them are rightly written twice.
const probeTopic = "probes"

const producerStoreBytesMetric = "pacelog_group_producer_store_max_bytes"

// A probe repeats one producer's append of sequence until the response is final, and returns its offset or refusal.
type probe func(sequence int32) (offset int64, refusal string)

func (w *workload) newNamedProbe(name string) probe {
	return func(sequence int32) (int64, string) {
		response := w.postUntilFinal(probeTopic, []Record{{ID: name, Key: name}}, fmt.Sprintf("&partition=0&producer=%s&sequence=%d", name, sequence))
		return response.Offset, response.Code
	}
}

func (w *workload) newKafkaProbe(name string) probe {
	p := w.newBatchProducer(Group{Topic: probeTopic})
	w.readers.Go(func() { <-w.readContext.Done(); p.client.Close() })
	p.requestProducerID()
	return func(sequence int32) (int64, string) {
		offset, err := p.repeatUntilFinal(func() (int64, error) { return p.sendBatch(sequence, []Record{{ID: name, Key: name}}) })
		if err != nil {
			return offset, err.Error()
		}
		return offset, ""
	}
}

// injectFaultsDuring runs task while one node after another fails for a few seconds, or all lose power.
func (c *cluster) injectFaultsDuring(task func()) {
	isFinished := make(chan struct{})
	go func() { defer close(isFinished); task() }()
	for {
		select {
		case <-isFinished:
			return
		case <-time.After(2 * time.Second):
		}
		if rand.N(5) == 0 {
			c.injectFault("power-loss", c.shuffleNodes()...)()
			continue
		}
		undo := c.injectFault(pickFaultName(), c.pickNode())
		sleepRandomly(4 * time.Second)
		undo()
	}
}

// expireProducers shortens one expiry after the other. A retry stays a duplicate after the expiry, also once retention
// has deleted the record, and the producer continues.
func expireProducers(c *cluster) {
	const expiry = 30 * time.Second // Longer than any pause of the workload's producers in injectFaultsDuring.
	c.mustRunCLI("topic create " + probeTopic + " --policy delete --set retention.ms=3000")
	defer c.mustRunCLI("topic delete --force " + probeTopic)
	w := newWorkload(c, nil)
	defer w.stopReads()
	probeFactories := map[string]func(string) probe{"producer.expiry": w.newKafkaProbe, "named.producer.expiry": w.newNamedProbe}
	for shortened := range probeFactories {
		c.mustRunCLI(fmt.Sprintf("cluster config %s=%v", shortened, expiry))
		var expiring, permanent sync.WaitGroup
		for i := range 12 {
			name := fmt.Sprint(shortened, i)
			expiring.Go(func() { c.checkExpiry(name, probeFactories[shortened](name), expiry) })
		}
		for setting, newProbe := range probeFactories {
			if setting != shortened {
				permanent.Go(func() {
					send := newProbe("permanent")
					offset, _ := send(0)
					expiring.Wait()
					c.requireDuplicate(promiseExpiry, "retry with the default "+setting, send, 0, offset)
				})
			}
		}
		c.injectFaultsDuring(permanent.Wait)
		c.waitUntilHealthy()
		c.mustRunCLI("cluster config --unset " + shortened)
	}
	isEmpty := waitUntil(recoveryTimeout, func() bool { labels := c.readLabels(probeTopic); return labels.LogStart == labels.LogEnd })
	c.history.addAssertion(promiseRetentionAge, "an idle topic loses all its old records", true, isEmpty)
}

func (c *cluster) requireDuplicate(promise, subject string, send probe, sequence int32, expectedOffset int64) {
	offset, refusal := send(sequence)
	c.history.addAssertion(promise, subject, []any{expectedOffset, ""}, []any{offset, refusal})
}

// checkExpiry repeats a producer's second append until long after its expiry.
func (c *cluster) checkExpiry(name string, send probe, expiry time.Duration) {
	send(0)
	sleepRandomly(expiry / 2)
	original, _ := send(1)
	for start := time.Now(); time.Since(start) < 2*expiry; time.Sleep(time.Second) {
		c.requireDuplicate(promiseExpiry, "retry of "+name, send, 1, original)
	}
	next, refusal := send(2)
	c.history.addAssertion(promiseExpiry, name+" continues", []any{"", true}, []any{refusal, next > original})
}

// limitProducers starts more producers than a group keeps in memory.
func limitProducers(c *cluster) {
	const limit = 30
	c.mustRunCLI(fmt.Sprintf("cluster config producers.max.per.group=%d", limit))
	c.mustRunCLI("topic create " + probeTopic + " --policy delete")
	defer c.mustRunCLI("topic delete --force " + probeTopic)
	w := newWorkload(c, nil)
	defer w.stopReads()
	for i := range 2 * limit {
		newProbe := w.newNamedProbe
		if i%2 == 0 {
			newProbe = w.newKafkaProbe
		}
		w.writers.Go(func() {
			name := fmt.Sprint("limited", i)
			sleepRandomly(15 * time.Second)
			send := newProbe(name)
			offset, refusal := send(0)
			sleepRandomly(15 * time.Second)
			c.history.addAssertion(promiseProducerLimit, "refusal of "+name, "", refusal)
			c.requireDuplicate(promiseProducerLimit, "retry of "+name, send, 0, offset)
		})
	}
	c.injectFaultsDuring(w.writers.Wait)
	c.waitUntilHealthy()
	c.history.addAssertion(promiseProducerLimit, "stored records", 2*limit, c.readLabels(probeTopic).LogEnd)
}

// evictProducers keeps most producers on disk, and replaces one disk after another. Every node then has their state
// only from its peers, and each producer must still be recognized and continue.
func evictProducers(c *cluster) {
	const producerCount = 300
	c.mustRunCLI("cluster config producers.max.per.group=30")
	c.mustRunCLI("topic create " + probeTopic + " --policy delete --set retention.ms=3000")
	defer c.mustRunCLI("topic delete --force " + probeTopic)
	w := newWorkload(c, nil)
	defer w.stopReads()
	var probes [producerCount]probe
	var offsets [producerCount]int64
	for index := range probes {
		newProbe := w.newNamedProbe
		if index%8 == 0 {
			newProbe = w.newKafkaProbe
		}
		probes[index] = newProbe(fmt.Sprint("evicted", index))
	}
	for sequence := range int32(len(c.nodes) + 1) {
		if sequence > 0 {
			n := c.nodes[sequence-1]
			isEvicted := waitUntil(recoveryTimeout, func() bool { return slices.Min(c.readMetrics(producerStoreBytesMetric)) > 0 })
			c.history.addAssertion(promiseProducerLimit, "every node has producers on disk", true, isEvicted)
			restart := c.injectFault("kill", n)
			wipeData(n)
			restart()
		}
		for index, send := range probes {
			w.writers.Go(func() {
				sleepRandomly(10 * time.Second)
				subject := fmt.Sprintf("sequence %d of producer %d", sequence, index)
				if sequence > 0 {
					c.requireDuplicate(promiseProducerLimit, "retry before "+subject, send, sequence-1, offsets[index])
				}
				var refusal string
				offsets[index], refusal = send(sequence)
				c.history.addAssertion(promiseProducerLimit, "refusal of "+subject, "", refusal)
			})
		}
		c.injectFaultsDuring(w.writers.Wait)
		c.waitUntilHealthy()
	}
	c.history.addAssertion(promiseProducerLimit, "stored records", producerCount*(len(c.nodes)+1), c.readLabels(probeTopic).LogEnd)
}
