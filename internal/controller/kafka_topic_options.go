package controller

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
)

// maxValueBytes bounds a value that is stored without being interpreted.
const maxValueBytes = 16 << 10

// ineffectiveTopicOptions tune Kafka's files, replication and tiered storage. They are stored so that tools can create
// their topics, and copy settings from Kafka and back. The defaults are Kafka's.
var ineffectiveTopicOptions = []option[TopicConfig]{
	newIneffectiveOption("compression.gzip.level", TypeInt, "-1"),
	newIneffectiveOption("compression.lz4.level", TypeInt, "9"),
	newIneffectiveOption("compression.zstd.level", TypeInt, "3"),
	newIneffectiveOption("errors.deadletterqueue.group.enable", TypeBoolean, "false"),
	newIneffectiveOption("file.delete.delay.ms", TypeLong, "60000"),
	newIneffectiveOption("follower.replication.throttled.replicas", TypeList, ""),
	newIneffectiveOption("index.interval.bytes", TypeInt, "4096"),
	newIneffectiveOption("leader.replication.throttled.replicas", TypeList, ""),
	newIneffectiveOption("local.retention.bytes", TypeLong, "-2"),
	newIneffectiveOption("local.retention.ms", TypeLong, "-2"),
	newIneffectiveOption("message.downconversion.enable", TypeBoolean, "true"),
	newIneffectiveOption("message.format.version", TypeString, "3.0-IV1"),
	newIneffectiveOption("min.cleanable.dirty.ratio", TypeDouble, "0.5"),
	newIneffectiveOption("preallocate", TypeBoolean, "false"),
	newIneffectiveOption("remote.copy.lag.bytes", TypeLong, "-1"),
	newIneffectiveOption("remote.copy.lag.ms", TypeLong, "0"),
	newIneffectiveOption("remote.log.copy.disable", TypeBoolean, "false"),
	newIneffectiveOption("remote.log.delete.on.disable", TypeBoolean, "false"),
	newIneffectiveOption("remote.storage.enable", TypeBoolean, "false"),
	newIneffectiveOption("segment.bytes", TypeInt, "1073741824"),
	newIneffectiveOption("segment.index.bytes", TypeInt, "10485760"),
	newIneffectiveOption("segment.jitter.ms", TypeLong, "0"),
	newIneffectiveOption("segment.ms", TypeLong, "604800000"),
}

func newIneffectiveOption(name string, valueType ValueType, defaultValue string) option[TopicConfig] {
	return option[TopicConfig]{
		name, valueType, defaultValue, "Has no effect. It is stored for Kafka's tools.",
		func(_ *TopicConfig, value string) error { return checkSyntax(valueType, value) },
	}
}

func checkSyntax(valueType ValueType, value string) error {
	switch {
	case len(value) > maxValueBytes:
		return fmt.Errorf("expected at most %d bytes", maxValueBytes)
	case valueType == TypeInt:
		return parseInteger(new(int64), value, math.MinInt32, math.MaxInt32)
	case valueType == TypeLong:
		return parseInteger(new(int64), value, math.MinInt64, math.MaxInt64)
	case valueType == TypeBoolean && !strings.EqualFold(value, "true") && !strings.EqualFold(value, "false"):
		return errors.New("expected true or false")
	case valueType == TypeDouble:
		if ratio, err := strconv.ParseFloat(value, 64); err != nil || math.IsNaN(ratio) || ratio < 0 || ratio > 1 {
			return errors.New("expected a number from 0 to 1")
		}
	}
	return nil
}
