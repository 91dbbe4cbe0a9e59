package main

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"
)

// runLookups asks random nodes for the latest records of frequent keys, and of keys that a producer writes once or deletes.
func (w *workload) runLookups() {
	for sleepUnlessDone(w.writeContext, 50*time.Millisecond) {
		index := rand.N(len(w.groups))
		group, key := w.groups[index], fmt.Sprintf("hot-%d", rand.N(40))
		if getTopic(group.Topic).isTruncated {
			continue
		}
		if rand.N(2) == 0 {
			key = fmt.Sprintf("kafka%d/%d", index, 10*rand.N(1+w.getAcknowledgedEnd(group)/40)+rand.N[int64](2))
		}
		w.writers.Go(func() {
			if lookup, isAnswered := w.lookUpKey(w.pickServer(), group, key); isAnswered {
				addEvent(w.history, &w.history.Lookups, lookup)
			}
		})
	}
}

func (c *cluster) lookUpKey(n *node, group Group, key string) (lookup Lookup, isAnswered bool) {
	start := c.history.getTime()
	response := sendRequest(n, fmt.Sprintf("/v1/topics/%s/latest?timeout_ms=1000&partition=%d&key=%s", group.Topic, group.Partition, key), nil, requestTimeout)
	lookup = Lookup{Group: group, Interval: c.history.endInterval(start), Key: key}
	if response.status == http.StatusOK {
		lookup.Record = new(response.Record.toRecord())
	}
	return lookup, response.status == http.StatusOK || response.Code == "unknown_key"
}

// checkLookups requires a record that no append had replaced, as far as it was acknowledged before the lookup.
// unknown_key needs a key without such a record, or with a tombstone from that record on.
func (c *groupChecker) checkLookups(lookups []Lookup) {
	var recordsByKey map[string][]Record
	for _, lookup := range lookups {
		if lookup.Group != c.group {
			continue
		}
		if recordsByKey == nil {
			recordsByKey = map[string][]Record{}
			for _, record := range c.records {
				recordsByKey[record.Key] = append(recordsByKey[record.Key], record)
			}
		}
		end, latestOffset, tombstoneOffset := c.acknowledged.getMaxBefore(lookup.Start), int64(-1), int64(-1)
		for _, record := range recordsByKey[lookup.Key] {
			if record.Offset < end {
				latestOffset = max(latestOffset, record.Offset)
			}
			if record.IsTombstone {
				tombstoneOffset = max(tombstoneOffset, record.Offset)
			}
		}
		isCorrect := tombstoneOffset >= latestOffset
		if record := lookup.Record; record != nil {
			known, isKnown := c.records[record.Offset] // Compaction may remove a record that only this lookup has seen.
			isCorrect = record.Key == lookup.Key && !record.IsTombstone && !record.IsCorrupt && record.Offset >= latestOffset &&
				(known == *record || !isKnown && c.topic.isCompacted)
		}
		c.require(promiseLookup, isCorrect, "%v: the lookup %v of %s returned %+v, with the key's offset %d acknowledged",
			c.group, lookup.Interval, lookup.Key, lookup.Record, latestOffset)
	}
}
