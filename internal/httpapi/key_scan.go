package httpapi

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pacelog/internal/controller"
)

const (
	// maxScanWorkerCount bounds the partitions that one request asks at once.
	maxScanWorkerCount = 16
	// maxListedPartitionCount bounds the partitions in an error message.
	maxListedPartitionCount = 16
)

// scanPartitions looks for a key that no partitioner locates: a producer may choose any partition, as the copy of a grown topic
// does. emptyPartitions have been searched already. Partitions have no order here, so a value is the answer only if no other
// partition has or may have had a record of the key. It leaves c.target at the partition of the result.
func (c *cursor) scanPartitions(ctx context.Context, topic *controller.Topic, key []byte, emptyPartitions []keyCandidate) (latestRecord, *apiError) {
	states, failure := c.findKeyStates(ctx, topic, key, emptyPartitions)
	if failure != nil {
		return latestRecord{}, failure
	}
	for index := range states {
		if !states[index].hasRecord {
			continue
		}
		c.target = partition{topic, index}
		found, failure := c.readLatestRecord(ctx, key)
		if failure != nil {
			return latestRecord{}, failure
		}
		if states[index] = found.keyState; !found.hasRecord || found.isTombstone {
			continue
		}
		var others []int
		for other, state := range states {
			if other != index && (state.hasRecord || state.mayHaveRemoved) && len(others) < maxListedPartitionCount {
				others = append(others, other)
			}
		}
		if len(others) > 0 {
			return latestRecord{}, newError(errAmbiguousKey, "key %s of topic %q has a value in partition %d, which no partitioner of the request selects, and may have its newest record in another, such as %v; give partition (--group)",
				quoteInput(string(key)), topic.Name, index, others)
		}
		return found, nil
	}
	return latestRecord{}, nil
}

// checkUnmappedPartitions refuses newest, which is the key's newest record in the searched partitions, if a producer has put
// one that is not older elsewhere. It moves c.target if it reads a record.
func (c *cursor) checkUnmappedPartitions(ctx context.Context, topic *controller.Topic, key []byte, searched []keyCandidate, newest keyCandidate) *apiError {
	states, failure := c.findKeyStates(ctx, topic, key, searched)
	if failure != nil {
		return failure
	}
	for index, state := range states {
		if !state.hasRecord || slices.ContainsFunc(searched, func(candidate keyCandidate) bool { return candidate.index == index }) {
			continue
		}
		c.target = partition{topic, index}
		if other, failure := c.readLatestRecord(ctx, key); failure != nil {
			return failure
		} else if other.hasRecord && other.timestampMillis >= newest.timestampMillis {
			return newError(errAmbiguousKey, "key %s of topic %q has a record in partition %d, and one that is not older in partition %d, which no partitioner of the request selects; give partition (--group)",
				quoteInput(string(key)), topic.Name, newest.index, index)
		}
	}
	return nil
}

// findKeyStates asks the index of each partition that known lacks, all within c.timeout. It reads no record, so one that
// counts for hasRecord may have been removed.
func (c *cursor) findKeyStates(ctx context.Context, topic *controller.Topic, key []byte, known []keyCandidate) ([]keyState, *apiError) {
	states, deadline := make([]keyState, len(topic.Groups)), time.Now().Add(c.timeout)
	var nextIndex atomic.Int64
	var firstFailure atomic.Pointer[apiError]
	var workers sync.WaitGroup
	for range min(maxScanWorkerCount, len(states)) {
		workers.Go(func() {
			worker := *c
			worker.memory = c.server.newExchange(c.server.config.Memory.Responses, c.memory.owner, nil, c.timeout)
			defer worker.memory.Release()
			for index := int(nextIndex.Add(1) - 1); index < len(states) && firstFailure.Load() == nil; index = int(nextIndex.Add(1) - 1) {
				if knownIndex := slices.IndexFunc(known, func(candidate keyCandidate) bool { return candidate.index == index }); knownIndex >= 0 {
					states[index] = known[knownIndex].keyState
					continue
				}
				worker.target, worker.timeout = partition{topic, index}, time.Until(deadline)
				if worker.timeout <= 0 || ctx.Err() != nil {
					firstFailure.CompareAndSwap(nil, newError(errUnavailable, "the search of all %d partitions of topic %q has reached timeout_ms; retry, or give partition (--group)", len(states), topic.Name))
					return
				}
				response, failure := worker.findKeyOffset(ctx, key, true)
				if failure != nil {
					firstFailure.CompareAndSwap(nil, failure)
					return
				}
				states[index] = getAbsentKeyState(&response)
				states[index].hasRecord = response.offset != noKeyOffset
			}
		})
	}
	workers.Wait()
	return states, firstFailure.Load()
}
