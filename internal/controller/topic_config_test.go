package controller

import (
	"testing"

	"github.com/stretchr/testify/require"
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

func TestMinimumCompactionLagAboveTheMaximumIsRefused(t *testing.T) {
	m := newModel(t, 1)
	settings := map[string]string{MinCompactionLagSetting: "2", MaxCompactionLagSetting: "1"}
	_, err := Plan(m.catalog, m.getView(), Command{CreateTopic: &CreateTopic{Name: "x", GroupCount: 1, ReplicaCount: 1, Config: settings}})
	require.ErrorContains(t, err, "exceeds")
}
