package controller

import (
	"fmt"
	"math"
	"time"

	"pacelog/internal/batch"
)

// TimestampLimit bounds the difference between a record's timestamp and the node's clock.
type TimestampLimit struct {
	IsSet  bool  `json:"is_set"`
	Millis int64 `json:"ms"`
}

// parse lowers the limit to value, so the stricter of two settings applies.
func (l *TimestampLimit) parse(value string) error {
	var millis int64
	err := parseInteger(&millis, value, 0, math.MaxInt64)
	if err == nil && millis < math.MaxInt64 && (!l.IsSet || millis < l.Millis) {
		*l = TimestampLimit{IsSet: true, Millis: millis}
	}
	return err
}

// ApplyTimestampRules marks a valid batch for LogAppendTime, or checks its timestamps against the topic's limits.
// getTime is called only if the topic has such a setting.
func (c *TopicConfig) ApplyTimestampRules(records batch.Batch, getTime func() time.Time) error {
	if c.UsesLogAppendTime {
		records.SetLogAppendTime(getTime().UnixMilli())
		return nil
	}
	if !c.TimestampBefore.IsSet && !c.TimestampAfter.IsSet {
		return nil
	}
	now := getTime().UnixMilli()
	minTimestamp, maxTimestamp := int64(math.MinInt64), int64(math.MaxInt64)
	if c.TimestampBefore.IsSet {
		minTimestamp = now - c.TimestampBefore.Millis
	}
	if c.TimestampAfter.IsSet {
		maxTimestamp = now + min(c.TimestampAfter.Millis, math.MaxInt64-now)
	}
	if err := records.CheckTimestamps(minTimestamp, maxTimestamp); err != nil {
		return fmt.Errorf("%w by the topic's message.timestamp settings", err)
	}
	return nil
}
