package controller

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strings"

	"pacelog/internal/batch"
)

// Names of the topic settings that other settings or packages refer to.
const (
	CleanupPolicySetting         = "cleanup.policy"
	CompactionRetainBytesSetting = "compaction.retain.bytes"
	minInSyncReplicasSetting     = "min.insync.replicas"
)

var topicOptions = []option[TopicConfig]{
	{
		CleanupPolicySetting, TypeList, "delete",
		"delete, compact or compact,delete. A compacted topic keeps only the latest record per key of its older history, and refuses records without a key.",
		parseCleanupPolicy,
	},
	{
		"retention.ms", TypeLong, "604800000",
		"With the delete policy, the age at which records are deleted; -1 means never.",
		func(c *TopicConfig, value string) error {
			return parseInteger(&c.RetentionMillis, value, -1, math.MaxInt64)
		},
	},
	{
		"retention.bytes", TypeLong, "-1",
		"With the delete policy, the size per group above which the oldest records are deleted; -1 means no limit.",
		func(c *TopicConfig, value string) error {
			return parseInteger(&c.RetentionBytes, value, -1, math.MaxInt64)
		},
	},
	{
		CompactionRetainBytesSetting, TypeLong, "2147483648",
		"With the compact policy, the newest uncompressed bytes per group that are kept whole. Setting it on a new topic without a policy implies compact.",
		func(c *TopicConfig, value string) error {
			return parseInteger(&c.CompactionRetainBytes, value, 0, math.MaxInt64)
		},
	},
	{
		"delete.retention.ms", TypeLong, "86400000",
		"With the compact policy, the minimum time for which a tombstone is kept.",
		func(c *TopicConfig, value string) error {
			return parseInteger(&c.DeleteRetentionMillis, value, 0, math.MaxInt64)
		},
	},
	{
		"max.message.bytes", TypeInt, "4194304",
		"The largest record batch, as the producer encoded it.",
		func(c *TopicConfig, value string) error {
			return parseInteger(&c.MaxMessageBytes, value, batch.HeaderBytes, batch.MaxBytes)
		},
	},
	{
		minInSyncReplicasSetting, TypeInt, "1",
		"Accepted up to a majority of the replicas. An append always waits for a majority, whatever the value.",
		func(_ *TopicConfig, value string) error { return parseInteger(new(int), value, 1, maxReplicaCount/2+1) },
	},
	{
		"flush.messages", TypeLong, "1",
		"Any value is met: every append is synced before it is acknowledged.",
		func(_ *TopicConfig, value string) error { return parseInteger(new(int64), value, 1, math.MaxInt64) },
	},
	{
		"flush.ms", TypeLong, "0",
		"Any value is met: every append is synced before it is acknowledged.",
		func(_ *TopicConfig, value string) error { return parseInteger(new(int64), value, 0, math.MaxInt64) },
	},
	newFixedOption("compression.type", TypeString, "producer", "Consumers get batches as the producer compressed them."),
	newFixedOption("message.timestamp.type", TypeString, "CreateTime", "Records keep the producer's timestamps."),
	newFixedOption("unclean.leader.election.enable", TypeBoolean, "false", "A replica that lacks acknowledged records is never elected."),
}

const maxReplicaCount = 5

// newFixedOption defines a Kafka setting of which only one value is implemented.
func newFixedOption(name string, valueType ValueType, onlyValue, doc string) option[TopicConfig] {
	return option[TopicConfig]{name, valueType, onlyValue, "Only " + onlyValue + " is accepted. " + doc, func(_ *TopicConfig, value string) error {
		if value != onlyValue {
			return fmt.Errorf("only %s is supported", onlyValue)
		}
		return nil
	}}
}

func parseCleanupPolicy(config *TopicConfig, value string) error {
	for policy := range strings.SplitSeq(value, ",") {
		switch strings.TrimSpace(policy) {
		case "compact":
			config.Compact = true
		case "delete":
			config.Delete = true
		default:
			return errors.New("expected delete, compact or compact,delete")
		}
	}
	return nil
}

// DescribeConfig returns every topic setting. On a zero Topic it returns the defaults.
func (t *Topic) DescribeConfig() []ConfigValue { return describeOptions(topicOptions, t.Overrides) }

// GetCleanupPolicy returns the effective value of CleanupPolicySetting.
func (t *Topic) GetCleanupPolicy() string {
	switch {
	case t.Config.Compact && t.Config.Delete:
		return "compact,delete"
	case t.Config.Compact:
		return "compact"
	}
	return "delete"
}

var topicNamePattern = regexp.MustCompile(`^[A-Za-z0-9._-]{1,249}$`)

// ValidateTopicName applies Kafka's rule for topic names.
func ValidateTopicName(name string) *Error {
	if !topicNamePattern.MatchString(name) || name == "." || name == ".." {
		return newError(CodeInvalidTopic, `topic name %.260q must be 1 to 249 ASCII letters, digits or any of . _ -, and not "." or ".."`, name)
	}
	return nil
}
