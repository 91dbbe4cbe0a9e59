package controller

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"pacelog/internal/batch"
)

// Names of the topic settings that other settings or packages refer to.
const (
	CleanupPolicySetting         = "cleanup.policy"
	CompactionRetainBytesSetting = "compaction.retain.bytes"
	MinCompactionLagSetting      = "min.compaction.lag.ms"
	MaxCompactionLagSetting      = "max.compaction.lag.ms"
	KeyLookupSetting             = "key.lookup.enable"
	minInSyncReplicasSetting     = "min.insync.replicas"
	maxMessageBytesSetting       = "max.message.bytes"
)

// The values by which Kafka's settings say that there is no limit.
const (
	noLimit       = "9223372036854775807"
	noRecordLimit = "2147483639"
)

var effectiveTopicOptions = []option[TopicConfig]{
	{
		CleanupPolicySetting, TypeList, "delete",
		"delete, compact or compact,delete. A compacted topic keeps only the latest record per key of its older history, and refuses records without a key. The default applies to Kafka's requests; 'topic create' and the admin API require a choice.",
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
		"With the delete policy, the size per partition above which the oldest records are deleted; -1 means no limit.",
		func(c *TopicConfig, value string) error {
			return parseInteger(&c.RetentionBytes, value, -1, math.MaxInt64)
		},
	},
	{
		CompactionRetainBytesSetting, TypeLong, "2147483648",
		"With the compact policy, the newest uncompressed bytes per partition that are kept whole. Setting it on a new topic without a policy implies compact.",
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
		maxMessageBytesSetting, TypeInt, "4194304",
		"The largest record batch, as the producer encoded it. A value above the default acts, and is shown, as the default.",
		func(c *TopicConfig, value string) error {
			err := parseInteger(&c.MaxMessageBytes, value, 0, math.MaxInt32)
			c.MaxMessageBytes = min(c.MaxMessageBytes, batch.MaxBytes)
			return err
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
	{
		"compression.type", TypeString, "producer",
		"producer stores batches as they were sent. With uncompressed, gzip, snappy, lz4 or zstd, the node decompresses them and compresses whole blocks, which stores small batches in far less space; consumers get them uncompressed.",
		func(c *TopicConfig, value string) error {
			c.DecompressesBatches = value != "producer"
			return checkChoice(value, "producer", "uncompressed", "gzip", "snappy", "lz4", "zstd")
		},
	},
	{
		"message.timestamp.type", TypeString, "CreateTime",
		"CreateTime keeps the producer's timestamps. LogAppendTime replaces them with the leader's time of the append.",
		func(c *TopicConfig, value string) error {
			c.UsesLogAppendTime = value == "LogAppendTime"
			return checkChoice(value, "CreateTime", "LogAppendTime")
		},
	},
	{
		LeaderRackSetting, TypeString, "",
		"The rack that should lead the topic's partitions, such as the site of its producers. A partition moves to its replica there whenever that is fit to lead; one without such a replica is balanced as usual.",
		func(_ *TopicConfig, value string) error { return CheckRackName(value) },
	},
	{
		KeyLookupSetting, TypeBoolean, "true",
		"Allows the lookup of a key's latest value. A partition's leader keeps an index for an hour after each lookup, at about 1 µs of CPU per appended record.",
		func(c *TopicConfig, value string) error {
			var isEnabled bool
			err := parseBoolean(&isEnabled, value)
			c.RefusesKeyLookups = !isEnabled
			return err
		},
	},
	{
		"unclean.leader.election.enable", TypeBoolean, "false",
		"Only false is accepted. A replica whose log ends before an acknowledged record is never elected. A leader may still be backfilling earlier ones.",
		func(_ *TopicConfig, value string) error {
			if value != "false" {
				return errors.New("only false is supported, because an unclean election loses acknowledged records")
			}
			return nil
		},
	},
	{
		MinCompactionLagSetting, TypeLong, "0",
		"With the compact policy, the time after its append for which a record is not compacted, even beyond compaction.retain.bytes.",
		func(c *TopicConfig, value string) error {
			return parseInteger(&c.MinCompactionLagMillis, value, 0, math.MaxInt64)
		},
	},
	{
		MaxCompactionLagSetting, TypeLong, noLimit,
		"With the compact policy, the time after its append by which a record erases the older values of its key, even within compaction.retain.bytes.",
		func(c *TopicConfig, value string) error {
			if value == noLimit {
				return nil
			}
			return parseInteger(&c.MaxCompactionLagMillis, value, 1, math.MaxInt64)
		},
	},
	{
		"max.decompressed.message.bytes", TypeInt, noRecordLimit,
		"The largest record of a compressed batch, once decompressed. All records of a batch have at most 32 MiB.",
		func(c *TopicConfig, value string) error {
			if value == noRecordLimit {
				return nil
			}
			return parseInteger(&c.MaxDecompressedRecordBytes, value, 1, math.MaxInt32)
		},
	},
	{
		"message.timestamp.before.max.ms", TypeLong, noLimit,
		"With CreateTime, a batch is refused if a timestamp is further than this before the node's clock.",
		func(c *TopicConfig, value string) error { return c.TimestampBefore.parse(value) },
	},
	{
		"message.timestamp.after.max.ms", TypeLong, noLimit,
		"With CreateTime, a batch is refused if a timestamp is further than this after the node's clock.",
		func(c *TopicConfig, value string) error { return c.TimestampAfter.parse(value) },
	},
	{
		"message.timestamp.difference.max.ms", TypeLong, noLimit,
		"Both of the previous limits, as in Kafka 3. The stricter value applies.",
		func(c *TopicConfig, value string) error {
			return cmp.Or(c.TimestampBefore.parse(value), c.TimestampAfter.parse(value))
		},
	},
}

var topicOptions = slices.Concat(effectiveTopicOptions, ineffectiveTopicOptions)

const maxReplicaCount = 5

// IsOwnTopicSetting reports whether Apache Kafka lacks the setting.
func IsOwnTopicSetting(name string) bool {
	return name == CompactionRetainBytesSetting || name == LeaderRackSetting || name == KeyLookupSetting
}

func hasOption(options []option[TopicConfig], name string) bool {
	return slices.ContainsFunc(options, func(o option[TopicConfig]) bool { return o.name == name })
}

// checkTopicSettingVersions refuses settings that an older metadata leader could not parse again.
func (c *Catalog) checkTopicSettingVersions(set map[string]string) *Error {
	return c.checkSettingVersions("topic", set)
}

func checkChoice(value string, choices ...string) error {
	if !slices.Contains(choices, value) {
		return fmt.Errorf("expected one of %s", strings.Join(choices, ", "))
	}
	return nil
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
func (t *Topic) DescribeConfig() []ConfigValue {
	values := describeOptions(topicOptions, t.Overrides)
	for index := range values {
		values[index].HasNoEffect = hasOption(ineffectiveTopicOptions, values[index].Name)
		if values[index].Name == maxMessageBytesSetting && values[index].IsOverride { // clients size their batches by it
			values[index].Value = strconv.Itoa(t.Config.MaxMessageBytes)
		}
	}
	return values
}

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
