package node

import (
	"encoding/json"
	"fmt"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/replica"
)

// effectiveSettings is the newer of the local catalog's settings and those in the group's log. Admission, compaction
// and retention all read it, through group.config: a bound from one source with a decision from the other stops appends.
type effectiveSettings struct {
	deletionSettings
	catalogConfig *controller.TopicConfig // nil while the local catalog does not know the group
	storedVersion replica.Version
}

func (g *group) getStoredSettings() replica.Settings {
	if g.getLeaderTerm() != 0 {
		return g.GetProposedSettings()
	}
	return g.GetState().Settings
}

// selectSettings runs whenever the catalog or the stored settings change.
func (g *group) selectSettings(catalogConfig *controller.TopicConfig) {
	if g.isClosed {
		return
	}
	n, stored := g.node, g.getStoredSettings()
	g.settings, g.config = effectiveSettings{catalogConfig: catalogConfig, storedVersion: stored.Version}, &g.settings.Config
	switch {
	case catalogConfig == nil:
		g.config = nil
		n.newerConfigs.Delete(g.id)
	case n.getCatalogVersion().IsBefore(stored.Version):
		if err := json.Unmarshal([]byte(stored.Data), &g.settings.deletionSettings); err != nil {
			panic(fmt.Sprintf("node: decode the settings %q of group %d: %v", stored.Data, g.id, err))
		}
		n.newerConfigs.Store(g.id, new(g.settings.Config))
	default:
		g.settings.deletionSettings = newDeletionSettings(n.catalog.Load(), catalogConfig)
		n.newerConfigs.Delete(g.id)
	}
}

// refreshSettings follows the settings in the group's log.
func (g *group) refreshSettings() {
	if g.getStoredSettings().Version != g.settings.storedVersion {
		g.selectSettings(g.settings.catalogConfig)
	}
}

// getDeletionSettings requires a catalog that knows the group.
func (g *group) getDeletionSettings() deletionSettings {
	g.selectSettings(g.settings.catalogConfig) // a deletion must not wait for the end of the batch to see a change
	return g.settings.deletionSettings
}

// GetGroupConfig returns the configuration by which a front end validates requests for a group of topic.
func (n *Node) GetGroupConfig(topic *controller.Topic, group ids.Group) *controller.TopicConfig {
	if config, isNewer := n.newerConfigs.Load(group); isNewer {
		return config.(*controller.TopicConfig)
	}
	return &topic.Config
}
