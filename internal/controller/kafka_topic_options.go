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
// their topics, and copy settings from Kafka and back. The defaults are Kafka's. Those in missingFeatures accept only
// their default.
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

const (
	noTieredStorage       = "there is no tiered storage, so every record stays on the nodes' disks for retention.ms and retention.bytes"
	noReplicationThrottle = "replication has no throttle per topic; the cluster setting catchup.max.inflight.bytes caps catch-up and moves"
)

// missingFeatures has, for each setting whose other values than the default would promise a feature that pacelog
// lacks, the cause of their refusal.
var missingFeatures = map[string]string{
	"remote.storage.enable":                   noTieredStorage,
	"local.retention.bytes":                   noTieredStorage,
	"local.retention.ms":                      noTieredStorage,
	"follower.replication.throttled.replicas": noReplicationThrottle,
	"leader.replication.throttled.replicas":   noReplicationThrottle,
}

func newIneffectiveOption(name string, valueType ValueType, defaultValue string) option[TopicConfig] {
	doc := "Has no effect. It is stored for Kafka's tools."
	if cause, isMissing := missingFeatures[name]; isMissing {
		doc = "Only the default is accepted: " + cause + "."
	}
	return option[TopicConfig]{
		name, valueType, defaultValue, doc,
		func(_ *TopicConfig, value string) error { return checkSyntax(valueType, value) },
	}
}

// checkMissingFeatures refuses a requested setting that asks for a feature in missingFeatures. A value that the topic
// has already stored passes, because Kafka's AlterConfigs repeats every override in order to change one.
func checkMissingFeatures(requested, stored map[string]string) *Error {
	for _, option := range ineffectiveTopicOptions {
		cause, isMissing := missingFeatures[option.name]
		value := option.getValue(requested)
		if isMissing && !strings.EqualFold(value, option.defaultValue) && value != option.getValue(stored) {
			return newError(CodeInvalidConfig, "topic setting %s=%.80q is not supported: %s", option.name, value, cause)
		}
	}
	return nil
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
