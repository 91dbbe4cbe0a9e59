package controller

import (
	"fmt"
	"maps"
	"slices"

	"pacelog/internal/version"
)

// settingVersions has the cluster and topic settings that the release of version.Cluster4 lacks. No catalog may have one
// before its version: after a rollback, the previous release could neither parse it nor restore a backup with it.
var settingVersions = map[string]version.Cluster{
	LeaderRackSetting:             version.Cluster5,
	KeyLookupSetting:              version.Cluster5,
	CreatesTopicsSetting:          version.Cluster5,
	ConsumerSessionTimeoutSetting: version.Cluster5,
	"producers.forget":            version.Cluster5,
	"deleted.topic.retention":     version.Cluster5,
}

// findNewerSetting returns the first of settings that clusterVersion lacks, or "".
func findNewerSetting(settings map[string]string, clusterVersion version.Cluster) string {
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		if settingVersions[name] > clusterVersion {
			return name
		}
	}
	return ""
}

// checkSettingVersions refuses the settings that the catalog's version lacks. kind is "cluster" or "topic".
func (c *Catalog) checkSettingVersions(kind string, set map[string]string) *Error {
	name := findNewerSetting(set, c.ClusterVersion)
	return c.CheckClusterVersion(settingVersions[name], fmt.Sprintf("the %s setting %s", kind, name))
}

// CheckRestorable returns an error if a cluster of clusterVersion would refuse a topic or a setting of the export.
func (e *Export) CheckRestorable(clusterVersion version.Cluster) error {
	checkVersions := func(settings map[string]string) error {
		if name := findNewerSetting(settings, clusterVersion); name != "" {
			return fmt.Errorf("it has cluster version %d, but only a release with version %d can restore its setting %s", clusterVersion, settingVersions[name], name)
		}
		return nil
	}
	if _, _, err := changeOverrides(clusterOptions, "cluster", nil, e.Settings, nil); err != nil {
		return err
	}
	for _, topic := range e.Topics {
		if topic.Name == TransactionsTopic {
			return fmt.Errorf("it has the topic %s, so a release before 0.5.0 has written it, and has left out the newer ACLs and quotas", topic.Name)
		}
		if _, _, err := changeOverrides(topicOptions, "topic", nil, topic.Overrides, nil); err != nil {
			return fmt.Errorf("topic %q: %w", topic.Name, err)
		}
		if err := checkVersions(topic.Overrides); err != nil {
			return err
		}
	}
	return checkVersions(e.Settings)
}
