package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/version"
)

func countSettingsOfVersion4[T any](options []option[T]) (count int) {
	for _, o := range options {
		if settingVersions[o.name] == 0 {
			count++
		}
	}
	return count
}

func TestEveryNewSettingHasItsClusterVersion(t *testing.T) {
	const advice = "add the new setting to settingVersions"
	require.Equal(t, 10, countSettingsOfVersion4(clusterOptions), advice)
	require.Equal(t, 41, countSettingsOfVersion4(topicOptions), advice)
}

func TestClusterSettingIsRefusedBeforeItsVersion(t *testing.T) {
	catalog, command := NewCatalog(), &AlterSettings{Set: map[string]string{"latency.target": "1s", "producers.forget": "true"}}
	catalog.ClusterVersion = version.Cluster4
	_, refusal := planAlterSettings(catalog, command)
	require.ErrorContains(t, refusal, "the cluster setting producers.forget needs cluster version 5")
	catalog.ClusterVersion = version.Cluster5
	_, refusal = planAlterSettings(catalog, command)
	require.Nil(t, refusal)
}
