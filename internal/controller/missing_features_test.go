package controller

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
)

var tieredSettings = map[string]string{"remote.storage.enable": "true", "local.retention.ms": "86400000"}

func TestSettingOfAMissingFeatureIsRefused(t *testing.T) {
	t.Parallel()
	m := newModel(t, 1)
	m.createTopic("events", 1, 1)
	for _, test := range []struct{ name, value, expectedCause string }{
		{"remote.storage.enable", "true", "no tiered storage"},
		{"remote.storage.enable", "TRUE", "no tiered storage"},
		{"local.retention.ms", "86400000", "no tiered storage"},
		{"local.retention.bytes", "1000000", "no tiered storage"},
		{"leader.replication.throttled.replicas", "*", "no throttle"},
		{"follower.replication.throttled.replicas", "0:1", "no throttle"},
	} {
		settings := map[string]string{test.name: test.value}
		for _, command := range []Command{
			{CreateTopic: &CreateTopic{Name: "new", GroupCount: 1, ReplicaCount: 1, Config: settings}},
			{AlterTopic: &AlterTopic{Name: "events", SetConfig: settings}},
			{AlterTopic: &AlterTopic{Name: "events", SetConfig: settings, ReplaceConfig: true}},
		} {
			_, err := Plan(m.catalog, m.getView(), command)
			require.NotNil(t, err, test.name)
			require.Equal(t, CodeInvalidConfig, err.Code)
			require.ErrorContains(t, err, test.name)
			require.ErrorContains(t, err, test.expectedCause)
		}
	}
	changes := []ListChange{{Name: "leader.replication.throttled.replicas", Items: "0:1"}}
	_, err := Plan(m.catalog, m.getView(), Command{AlterTopic: &AlterTopic{Name: "events", ListChanges: changes}})
	require.NotNil(t, err)
	require.ErrorContains(t, err, "no throttle")
}

func TestDefaultOfEverySettingIsAccepted(t *testing.T) {
	t.Parallel()
	defaults := map[string]string{}
	for _, setting := range new(Topic).DescribeConfig() {
		defaults[setting.Name] = setting.Default
	}
	m := newModel(t, 1)
	m.runCommand(Command{CreateTopic: &CreateTopic{Name: "events", GroupCount: 1, ReplicaCount: 1, Config: defaults}})
	require.Equal(t, defaults, m.catalog.Topics["events"].Overrides)
}

func TestTopicThatStoresAMissingFeatureIsRestoredAndAltered(t *testing.T) {
	t.Parallel()
	source := newModel(t, 1)
	source.createTopic("events", 1, 1)
	saved := *source.catalog.Topics["events"]
	saved.Overrides = tieredSettings
	begin := BeginRestore{Topics: []Topic{saved}, NextGroup: source.catalog.NextGroup}

	m := newModel(t, 1)
	requested := begin
	requested.SetConfig = tieredSettings
	_, err := Plan(m.catalog, m.getView(), Command{Restore: &RestoreStep{BackupID: "backup", Begin: &requested}})
	require.NotNil(t, err)
	require.ErrorContains(t, err, "no tiered storage")
	m.runCommand(Command{Restore: &RestoreStep{BackupID: "backup", Begin: &begin}})
	m.runCommand(Command{Restore: &RestoreStep{BackupID: "backup", Finish: &FinishRestore{}}})
	require.Subset(t, m.catalog.Topics["events"].Overrides, tieredSettings)

	m.runCommand(Command{AlterTopic: &AlterTopic{Name: "events", SetConfig: map[string]string{"retention.ms": "-1"}}})
	replacement := maps.Clone(tieredSettings)
	replacement["retention.bytes"] = "1000"
	m.runCommand(Command{AlterTopic: &AlterTopic{Name: "events", SetConfig: replacement, ReplaceConfig: true}})
	require.Equal(t, replacement, m.catalog.Topics["events"].Overrides)

	_, err = Plan(m.catalog, m.getView(), Command{AlterTopic: &AlterTopic{Name: "events", SetConfig: map[string]string{"local.retention.ms": "1"}}})
	require.NotNil(t, err)
	require.ErrorContains(t, err, "no tiered storage")
	m.runCommand(Command{AlterTopic: &AlterTopic{Name: "events", UnsetConfig: []string{"remote.storage.enable", "local.retention.ms"}}})
	require.Equal(t, map[string]string{"retention.bytes": "1000"}, m.catalog.Topics["events"].Overrides)
}
