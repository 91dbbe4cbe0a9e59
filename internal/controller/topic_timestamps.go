package controller

import (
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

// GetRecordRules returns what the topic requires of each record. getTime is called only if it limits timestamps.
func (c *TopicConfig) GetRecordRules(getTime func() time.Time) batch.Rules {
	rules := batch.Rules{RequiresKeys: c.Compact}
	if c.UsesLogAppendTime || !c.TimestampBefore.IsSet && !c.TimestampAfter.IsSet {
		return rules
	}
	now := getTime().UnixMilli()
	rules.LimitsTimestamps, rules.MinTimestamp, rules.MaxTimestamp = true, math.MinInt64, math.MaxInt64
	if c.TimestampBefore.IsSet {
		rules.MinTimestamp = now - c.TimestampBefore.Millis
	}
	if c.TimestampAfter.IsSet {
		rules.MaxTimestamp = now + min(c.TimestampAfter.Millis, math.MaxInt64-now)
	}
	return rules
}
