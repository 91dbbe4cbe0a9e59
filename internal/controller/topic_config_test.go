package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/version"
)

func TestEvenReplicaCountsAreRoundedUp(t *testing.T) {
	m := newModel(t, 2, 2, 2)
	m.createTopic("events", 1, 2)
	require.Equal(t, 3, m.catalog.Topics["events"].ReplicaCount)
	m.runCommand(Command{AlterTopic: &AlterTopic{Name: "events", ReplicaCount: 4}})
	require.Equal(t, 5, m.catalog.Topics["events"].ReplicaCount)
}

func TestIneffectiveSettingsAreStoredAndMarked(t *testing.T) {
	m := newModel(t, 1)
	m.createTopic("events", 1, 1)
	defaults := m.catalog.Topics["events"].Config
	settings := map[string]string{"segment.bytes": "52428800", "min.cleanable.dirty.ratio": "0.01", "preallocate": "TRUE"}
	m.runCommand(Command{AlterTopic: &AlterTopic{Name: "events", SetConfig: settings}})
	require.Equal(t, defaults, m.catalog.Topics["events"].Config)
	marked := map[string]string{}
	for _, setting := range m.catalog.Topics["events"].DescribeConfig() {
		if setting.IsOverride && setting.HasNoEffect {
			marked[setting.Name] = setting.Value
		}
	}
	require.Equal(t, settings, marked)
}

func TestNewTopicSettingsNeedTheFinalizedUpgrade(t *testing.T) {
	m := newModel(t, 1)
	plan := func(clusterVersion version.Cluster, settings map[string]string) *Error {
		catalog := *m.catalog
		catalog.ClusterVersion = clusterVersion
		_, err := Plan(&catalog, m.getView(), Command{CreateTopic: &CreateTopic{Name: "x", GroupCount: 1, ReplicaCount: 1, Config: settings}})
		return err
	}
	for name, value := range map[string]string{
		"segment.ms": "1", "compression.type": "zstd", "message.timestamp.type": "LogAppendTime",
		"max.message.bytes": "10000000", MaxCompactionLagSetting: "1000",
	} {
		require.Nil(t, plan(version.Cluster3, map[string]string{name: value}), name)
		require.ErrorContains(t, plan(version.Cluster2, map[string]string{name: value}), "finalize-upgrade", name)
	}
	require.Nil(t, plan(version.Cluster2, map[string]string{"compression.type": "producer", "max.message.bytes": "1000"}))
	require.ErrorContains(t, plan(version.Cluster3, map[string]string{MinCompactionLagSetting: "2", MaxCompactionLagSetting: "1"}), "exceeds")
}
