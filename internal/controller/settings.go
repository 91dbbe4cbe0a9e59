package controller

import (
	"errors"
	"fmt"
	"maps"
	"strconv"
	"time"

	"pacelog/internal/batch"
)

// MaintenanceSetting is the name of Settings.Maintenance.
const MaintenanceSetting = "maintenance"

// CreatesTopicsSetting is the name of Settings.CreatesTopics.
const CreatesTopicsSetting = "auto.create.topics.enable"

// RestartOwnerSetting names the lock of a rolling restart.
const RestartOwnerSetting = "rolling.restart.owner"

// LockedMaintenance is the value of MaintenanceSetting during a rolling restart. The owner counts only beside it.
const LockedMaintenance = "true"

// ConsumerSessionTimeoutSetting is the name of Settings.ConsumerSessionTimeoutMillis.
const ConsumerSessionTimeoutSetting = "group.consumer.session.timeout.ms"

const maxRestartOwnerBytes = 200

// AdminCertificateCutoffSetting is the name of Settings.AdminCertificateCutoff.
const AdminCertificateCutoffSetting = "admin.certificates.valid.from"

const (
	producerExpirySetting      = "producer.expiry"
	namedProducerExpirySetting = "named.producer.expiry"
)

var clusterOptions = []option[Settings]{
	{
		"catchup.max.inflight.bytes", TypeLong, "33554432",
		"Cap on the catch-up bytes in flight per node; only a single larger block passes it, alone. The pacer chooses the window below it.",
		func(s *Settings, value string) error {
			return parseInteger(&s.CatchUpMaxInflightBytes, value, MinCatchUpInflightBytes, 1<<30)
		},
	},
	{
		"latency.target", TypeDuration, "50ms",
		"The append p99 that background work must stay under.",
		func(s *Settings, value string) error {
			return parseDuration(&s.LatencyTarget, value, time.Millisecond, false)
		},
	},
	{
		"producers.max.per.group", TypeInt, "100000",
		"Producers that one partition keeps in memory; the rest are on disk. A value above 4,096 acts as 4,096.",
		func(s *Settings, value string) error { return parseInteger(&s.MaxProducersPerGroup, value, 1, 200_000) },
	},
	{
		producerExpirySetting, TypeDuration, "168h",
		"Idle time after which a Kafka producer moves to disk. While its partition's producers take more than 1 GiB, its state is dropped after this time, or after 48h if that is longer.",
		func(s *Settings, value string) error {
			return parseDuration(&s.ProducerExpiry, value, time.Second, false)
		},
	},
	{
		"producers.forget", TypeBoolean, "false",
		"Lets a Kafka producer write although its partition may have dropped its state, so that an old retry is written again. Otherwise it gets a final error.",
		func(s *Settings, value string) error { return parseBoolean(&s.ForgetsProducers, value) },
	},
	{
		namedProducerExpirySetting, TypeDuration, "0",
		"Idle time after which a named HTTP producer is forgotten while its partition's producers take more than 1 GiB, so that its old retries are written again; 0 means never.",
		func(s *Settings, value string) error {
			return parseDuration(&s.NamedProducerExpiry, value, time.Second, true)
		},
	},
	{
		AdminCertificateCutoffSetting, TypeString, "1970-01-01T00:00:00Z",
		"Admin certificates whose validity begins earlier are revoked. 'pacelog cert revoke' sets it.",
		func(s *Settings, value string) (err error) {
			if s.AdminCertificateCutoff, err = time.Parse(time.RFC3339, value); err != nil {
				return errors.New("expected a time such as 2027-01-31T12:00:00Z")
			}
			return nil
		},
	},
	{
		"deleted.topic.retention", TypeDuration, "24h",
		"Time for which a topic that is deleted from now on can be undeleted; 0 removes its records at once.",
		func(s *Settings, value string) error {
			return parseDuration(&s.DeletedTopicRetention, value, time.Second, true)
		},
	},
	{
		"dead.node.timeout", TypeDuration, "2h",
		"Downtime after which a node's replicas are rebuilt on other nodes.",
		func(s *Settings, value string) error {
			return parseDuration(&s.DeadNodeTimeout, value, time.Second, false)
		},
	},
	{
		"moves.max.per.node", TypeInt, "4",
		"Replica moves that one node receives at a time. A replica below 256 MiB counts by its size, as at least 1/32. Their bytes are paced like any catch-up.",
		func(s *Settings, value string) error { return parseInteger(&s.MaxMovesPerNode, value, 1, 256) },
	},
	// This lets programs run that never create their topics, such as the OpenTelemetry Collector. It is off because a
	// typing error then becomes a topic that discards records after 7 days. Turn it on to migrate such programs, and
	// limit it with the create right (journal/kafka-admin.md).
	{
		CreatesTopicsSetting, TypeBoolean, "false",
		"Lets a Kafka client with the create right create a missing topic by using it, with 1 partition and the default settings.",
		func(s *Settings, value string) error { return parseBoolean(&s.CreatesTopics, value) },
	},
	{
		ConsumerSessionTimeoutSetting, TypeInt, "45000",
		"Time without a heartbeat after which a consumer with group.protocol=consumer loses its partitions, from 6000 to 1800000.",
		func(s *Settings, value string) error {
			return parseInteger(&s.ConsumerSessionTimeoutMillis, value, 6000, 1_800_000)
		},
	},
	{
		MaintenanceSetting, TypeBoolean, "false",
		"Suspends replica rebalancing, leader balancing and the replacement of dead nodes.",
		func(s *Settings, value string) error { return parseBoolean(&s.Maintenance, value) },
	},
	{
		RestartOwnerSetting, TypeString, "",
		"Set by 'pacelog cluster rolling-restart', which it keeps from running twice. It cannot be replaced, and ends with maintenance.",
		func(_ *Settings, value string) error {
			if len(value) > maxRestartOwnerBytes {
				return fmt.Errorf("expected at most %d bytes", maxRestartOwnerBytes)
			}
			return nil
		},
	},
}

func parseBoolean(target *bool, value string) (err error) {
	if *target, err = strconv.ParseBool(value); err != nil {
		return errors.New("expected true or false")
	}
	return nil
}

// NewRestartConflict refuses a rolling restart while that of owner is unfinished.
func NewRestartConflict(owner string) *Error {
	return newError(CodeConflict, "the rolling restart %q is unfinished; wait for it, or give --resume or --abort where it was "+
		"started. If its process and state file are gone, run pacelog cluster config --unset %s", owner, MaintenanceSetting)
}

// DescribeSettings returns every cluster setting.
func (c *Catalog) DescribeSettings() []ConfigValue {
	return describeOptions(clusterOptions, c.SettingOverrides)
}

func planAlterSettings(catalog *Catalog, command *AlterSettings) ([]batch.Record, *Error) {
	if err := catalog.checkSettingVersions("cluster", command.Set); err != nil {
		return nil, err
	}
	overrides, settings, err := changeOverrides(clusterOptions, "cluster", catalog.SettingOverrides, command.Set, command.Unset)
	if err != nil {
		return nil, err
	}
	owner, nextOwner := catalog.SettingOverrides[RestartOwnerSetting], command.Set[RestartOwnerSetting]
	isLocked := catalog.SettingOverrides[MaintenanceSetting] == LockedMaintenance
	if isLocked && owner != "" && nextOwner != "" && nextOwner != owner {
		return nil, NewRestartConflict(owner)
	}
	// A leader of release 0.3.0 may have ended maintenance, and left the owner.
	if !settings.Maintenance || !isLocked && nextOwner == "" {
		delete(overrides, RestartOwnerSetting)
	}
	if maps.Equal(overrides, catalog.SettingOverrides) {
		return nil, nil
	}
	return []batch.Record{newRecord(kindSettings, "", encodeJSON(overrides))}, nil
}

// decoySecretKey is stored among the settings because version 0.1.0 keeps an unknown name there, and stops at
// an unknown kind of record. It is not an option, so no command shows or changes it.
const decoySecretKey = "decoy.secret"

// GetDecoySecret returns the key of unknown users' salts, or "". It must not be logged.
func (c *Catalog) GetDecoySecret() string { return c.SettingOverrides[decoySecretKey] }

func planDecoySecret(catalog *Catalog, secret string) []batch.Record {
	if catalog.GetDecoySecret() != "" {
		return nil
	}
	overrides := map[string]string{}
	maps.Copy(overrides, catalog.SettingOverrides)
	overrides[decoySecretKey] = secret
	return []batch.Record{newRecord(kindSettings, "", encodeJSON(overrides))}
}

// MinCatchUpInflightBytes is the lowest value of catchup.max.inflight.bytes.
const MinCatchUpInflightBytes = 256 << 10
