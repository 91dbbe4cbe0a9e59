package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	window      = 5 * time.Second
	latencyGoal = 50 * time.Millisecond
	// infiniteWait is the wait of a record that failed or never finished.
	infiniteWait = time.Duration(math.MaxInt64)
)

// storedOffsets maps a value to the ascending offsets at which the log has it.
type storedOffsets map[string][]int64

// clientResult is what one client experienced from the event on.
type clientResult struct {
	Name, Library                       string
	Scope                               scope
	IsProducer, IsDefault, IsIdempotent bool
	// A wait runs from a record's schedule time to its acknowledgement or receipt. P99 is that of the worst window.
	LongestWait, P99 time.Duration
	// LongestWaitStart is relative to the event.
	LongestWaitStart                          time.Duration
	RecordCount, FailedCount, UnfinishedCount int
	// SlowCount counts the waits above latencyGoal.
	SlowCount int
	// WrongCount counts the outcomes whose offset does not hold their value, and the records that a consumer skipped.
	WrongCount int
	// DuplicateCount counts records that a producer stored, or a consumer received, more than once.
	DuplicateCount, ReorderedCount int
}

func readLogs(ctx context.Context, c *cluster, clients []*client) (storedOffsets, error) {
	var topics []string
	for _, listed := range clients {
		if !slices.Contains(topics, listed.topic.name) {
			topics = append(topics, listed.topic.name)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	reader, err := newInformedLibrary(ctx, c).openClient("verifier", kgo.ConsumeTopics(topics...))
	if err != nil {
		return nil, err
	}
	ends, err := kadm.NewClient(reader).ListEndOffsets(ctx, topics...)
	if err := errors.Join(err, ends.Error()); err != nil {
		return nil, fmt.Errorf("list the end offsets: %w", err)
	}
	var remainingCount int64
	ends.Each(func(end kadm.ListedOffset) { remainingCount += end.Offset })
	stored := storedOffsets{}
	for remainingCount > 0 && ctx.Err() == nil {
		reader.PollFetches(ctx).EachRecord(func(r *kgo.Record) {
			if r.Offset < ends[r.Topic][r.Partition].Offset {
				stored[string(r.Value)] = append(stored[string(r.Value)], r.Offset)
				remainingCount--
			}
		})
	}
	return stored, ctx.Err()
}

// evaluateClient ignores outcomes after endTime, which precedes the reading of stored.
func evaluateClient(c *client, stored storedOffsets, eventTime, endTime time.Time) clientResult {
	result := clientResult{
		Name: c.name, Library: c.library, Scope: c.scope,
		IsProducer: c.isProducer(), IsDefault: c.isDefault, IsIdempotent: c.isIdempotent,
	}
	outcomes := slices.DeleteFunc(slices.Clone(c.getOutcomes()), func(o outcome) bool { return o.time.After(endTime) })
	// positions orders a producer's records by their offsets, and a consumer's by their receipts.
	positions := stored
	if !c.isProducer() {
		positions = storedOffsets{}
	}
	for index, o := range outcomes {
		isStored := slices.Contains(stored[o.value], o.offset) || o.offset == unknownOffset && len(stored[o.value]) > 0
		if !isStored && o.offset != failedOffset {
			result.WrongCount++
		}
		if !c.isProducer() {
			positions[o.value] = append(positions[o.value], int64(index))
		}
	}
	result.checkOrder(c.source.getRecords(), positions, stored)
	result.measureWaits(c, eventTime, endTime)
	return result
}

func (r *clientResult) checkOrder(records []record, positions, stored storedOffsets) {
	nextPositions := map[int32]int64{} // of each partition's following record
	for _, sent := range slices.Backward(records) {
		next, hasNext := nextPositions[sent.partition]
		found := positions[sent.value]
		if len(found) == 0 {
			if hasNext && len(stored[sent.value]) > 0 {
				r.WrongCount++
			}
			continue
		}
		r.DuplicateCount += len(found) - 1
		if hasNext && next < found[0] {
			r.ReorderedCount++
		}
		nextPositions[sent.partition] = found[0]
	}
	r.RecordCount = len(records)
}

func (r *clientResult) measureWaits(c *client, eventTime, endTime time.Time) {
	windows := map[time.Duration][]time.Duration{}
	for _, sent := range c.source.getRecords() {
		wait := infiniteWait
		switch o, isFound := c.findOutcome(sent.value); {
		case !isFound || o.time.After(endTime):
			r.UnfinishedCount++
		case o.offset == failedOffset:
			r.FailedCount++
		case o.time.Before(eventTime):
			continue
		default:
			wait = o.time.Sub(sent.scheduleTime)
		}
		start := sent.scheduleTime.Sub(eventTime)
		if wait > latencyGoal {
			r.SlowCount++
		}
		if wait > r.LongestWait {
			r.LongestWait, r.LongestWaitStart = wait, start
		}
		windows[start.Truncate(window)] = append(windows[start.Truncate(window)], wait)
	}
	// The last window is incomplete, so its percentile is ranked as that of the fullest one.
	maxCount := 0
	for _, waits := range windows {
		maxCount = max(maxCount, len(waits))
	}
	for _, waits := range windows {
		slices.Sort(waits)
		r.P99 = max(r.P99, waits[max(0, len(waits)-1-maxCount/100)])
	}
}

// findViolation returns an error if the client saw something that no event excuses.
func (r *clientResult) findViolation(affectsAllNodes bool) error {
	isUnaffected := r.Scope == unaffectedNode && !affectsAllNodes
	switch {
	case r.WrongCount > 0:
		return fmt.Errorf("%s: %d records were lost, skipped or at another offset", r.Name, r.WrongCount)
	case r.ReorderedCount > 0 && (r.IsIdempotent || isUnaffected || !r.IsProducer):
		return fmt.Errorf("%s: %d records were reordered", r.Name, r.ReorderedCount)
	case r.DuplicateCount > 0 && r.IsProducer && (r.IsIdempotent || isUnaffected):
		return fmt.Errorf("%s: %d records were duplicated", r.Name, r.DuplicateCount)
	}
	return nil
}
