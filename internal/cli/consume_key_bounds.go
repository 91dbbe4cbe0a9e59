package cli

import (
	"context"
	"net/url"
	"slices"
	"sync"
	"time"

	"pacelog/internal/retry"
)

const (
	keyBoundInterval   = time.Second
	keyBoundGroupCount = 16 // sampled per interval
)

// watchKeyBounds updates keyBounds until ctx ends. A failed sample keeps the older, lower bound.
func (c *filteredConsumer) watchKeyBounds(ctx context.Context) {
	for firstGroup := 0; ; {
		firstGroup = c.sampleKeyBounds(ctx, firstGroup)
		if !retry.Sleep(ctx, keyBoundInterval) {
			return
		}
	}
}

// sampleKeyBounds samples the log ends of up to keyBoundGroupCount groups, and returns the next firstGroup.
func (c *filteredConsumer) sampleKeyBounds(ctx context.Context, firstGroup int) int {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	topic, err := c.server.GetTopicPartitions(ctx, c.topicName, nil)
	if err != nil || firstGroup >= len(topic.Partitions) {
		return 0
	}
	logEnds := make([]int64, min(keyBoundGroupCount, len(topic.Partitions)-firstGroup))
	readCtx, cancelReads := context.WithTimeout(ctx, c.timeout/2) // an unavailable group must not discard the other samples
	defer cancelReads()
	var reads sync.WaitGroup
	for index := range logEnds {
		reads.Go(func() {
			query := url.Values{"offset": {"end"}, "encoding": {"base64"}}
			if page, err := c.server.ReadRecords(readCtx, c.topicName, int32(firstGroup+index), query); err == nil {
				logEnds[index] = page.NextOffset
			}
		})
	}
	reads.Wait()
	// A log end is a bound only if the key does not map to the group after it was read.
	if mapping, err := c.server.GetTopicPartitions(ctx, c.topicName, url.Values{"key": c.filter["key"]}); err == nil {
		for index, logEnd := range logEnds {
			if group := int32(firstGroup + index); logEnd > 0 && !slices.Contains(mapping.KeyPartitions, group) {
				c.keyBounds.Store(group, logEnd)
			}
		}
	}
	return (firstGroup + len(logEnds)) % len(topic.Partitions)
}

// getKeyBound returns an offset below which the group's records were appended before the key mapped to it.
func (c *filteredConsumer) getKeyBound(group int32) int64 {
	value, _ := c.keyBounds.Load(group)
	bound, _ := value.(int64)
	return bound
}
