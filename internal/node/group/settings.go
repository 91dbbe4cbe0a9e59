package group

import (
	"slices"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/replica"
)

// DeletionSettings decides what a group's leader deletes. A command that changes it succeeds only once each
// affected group has committed a copy. Leaders use the newer of that copy and their own catalog, so they
// need no metadata group to delete.
type DeletionSettings struct {
	Config              controller.TopicConfig `json:"config"`
	ProducerExpiry      time.Duration          `json:"producer_expiry"`
	NamedProducerExpiry time.Duration          `json:"named_producer_expiry"`
}

// NewDeletionSettings combines a topic's config with the cluster's settings.
func NewDeletionSettings(catalog *controller.Catalog, config *controller.TopicConfig) DeletionSettings {
	return DeletionSettings{*config, catalog.Settings.ProducerExpiry, catalog.Settings.NamedProducerExpiry}
}

// metadataConfig compacts the catalog's log, so that a node loads it in bounded time.
var metadataConfig = controller.TopicConfig{
	Compact: true, RetentionBytes: -1, RetentionMillis: -1, CompactionRetainBytes: 4 << 20,
	DeleteRetentionMillis: (24 * time.Hour).Milliseconds(),
}

// effectiveSettings is the newer of the local catalog's settings and those in the group's log. Admission, compaction
// and retention all read it, through Group.Config: a bound from one source with a decision from the other stops
// appends.
type effectiveSettings struct {
	DeletionSettings
	catalogConfig *controller.TopicConfig // nil while the local catalog does not know the group
	encoded       replica.Settings        // the source of stored
	stored        StoredSettings
	committed     committedSettings
	lostNames     []string
	hasWarned     bool // of lost settings
	// followsEveryCatalog means that a catalog can affect the replica without a record for its group.
	followsEveryCatalog bool
}

func (g *Group) getStoredSettings() replica.Settings {
	if g.GetLeaderTerm() != 0 {
		return g.GetProposedSettings()
	}
	return g.GetState().Settings
}

// selectSettings runs whenever the catalog or the stored settings change.
func (g *Group) selectSettings(catalogConfig *controller.TopicConfig) {
	if g.IsClosed {
		return
	}
	stored, effective := g.getStoredSettings(), &g.settings
	if stored != effective.encoded {
		effective.stored, effective.encoded = g.decodeSettings(stored), stored
	}
	effective.catalogConfig, effective.DeletionSettings, g.Config = catalogConfig, DeletionSettings{}, nil
	if effective.followsEveryCatalog = catalogConfig == nil || g.GetTerm() == 0 || g.PrecedesRecovery(); catalogConfig == nil {
		g.table.newerConfigs.Delete(g.ID)
		return
	}
	catalogVersion := g.table.Metadata.GetCatalogVersion()
	effective.DeletionSettings, g.Config = NewDeletionSettings(g.table.Metadata.GetCatalog(), catalogConfig), &effective.Config
	if catalogVersion.IsBefore(stored.Version) {
		effective.DeletionSettings, effective.followsEveryCatalog = effective.stored.DeletionSettings, true
	}
	requiresKeys := effective.Config.Compact
	lostNames := g.findLostSettings(&effective.stored, stored.Version, catalogVersion.Generation).mergeInto(&effective.DeletionSettings)
	effective.lostNames = lostNames
	if len(lostNames) > 0 && !effective.hasWarned && g.GetLeaderTerm() != 0 {
		effective.hasWarned = true
		g.table.Logger.Warn("a recovery of the metadata group has lost settings; the group keeps more records than the catalog requires until they are set again",
			"group", g.ID, "settings", lostNames)
	}
	// Compaction resumes once the policy is set again, and would then meet the keyless records.
	requestConfig := effective.Config
	requestConfig.Compact = requiresKeys
	if requestConfig == *catalogConfig {
		g.table.newerConfigs.Delete(g.ID)
	} else {
		g.table.newerConfigs.Store(g.ID, new(requestConfig))
	}
}

// HasNewSettings reports whether RefreshSettings has something to do.
func (g *Group) HasNewSettings() bool { return g.getStoredSettings() != g.settings.encoded }

// RefreshSettings follows the settings in the group's log.
func (g *Group) RefreshSettings() {
	if g.HasNewSettings() {
		g.selectSettings(g.settings.catalogConfig)
	}
}

// ReloadDeletionSettings requires a catalog that knows the group.
func (g *Group) ReloadDeletionSettings() DeletionSettings {
	g.selectSettings(g.settings.catalogConfig) // a deletion must not wait for the end of the batch to see a change
	return g.settings.DeletionSettings
}

// IsSealed reports whether the group's topic is hidden, by the newer of the catalog and the log. It then serves no client.
func (g *Group) IsSealed() bool {
	if g.RefreshSettings(); g.Config == nil {
		return g.settings.stored.Config.IsSealed
	}
	return g.Config.IsSealed
}

// HasLostSetting reports whether a value that a recovery of the metadata group has discarded overrides the setting.
func (g *Group) HasLostSetting(name string) bool { return slices.Contains(g.settings.lostNames, name) }

// GetGroupConfig returns the configuration by which a front end validates requests for a group of topic.
func (t *Table) GetGroupConfig(topic *controller.Topic, group ids.Group) *controller.TopicConfig {
	if config, isNewer := t.newerConfigs.Load(group); isNewer {
		return config.(*controller.TopicConfig)
	}
	return &topic.Config
}

func (g *Group) ApplyCatalog(catalog *controller.Catalog) {
	var config *controller.TopicConfig
	previousPlacement, previousConfig := g.Placement, g.settings.catalogConfig
	g.Placement = catalog.Groups[g.ID]
	if g.ID == ids.MetadataGroup {
		config = &metadataConfig
	} else if g.Placement != nil && catalog.Topics[g.Placement.Topic] != nil {
		config = &catalog.Topics[g.Placement.Topic].Config
		g.SetOutdatedTerm(catalog.Topics[g.Placement.Topic].PreviousTerm)
		if g.GetTerm() == 0 {
			g.SetPreviousTerm(catalog.GetReleasedTerm(g.Placement.Topic))
		}
	}
	g.selectSettings(config)
	if g.isRegistered && (g.Placement != previousPlacement || config != previousConfig) {
		g.table.QueueActivation(g)
	}
}

// PrecedesRecovery reports whether the catalog has a recovery of the group that replaces this replica.
func (g *Group) PrecedesRecovery() bool {
	return g.Placement != nil && uint64(g.GetSelf().ID) < g.Placement.Recovery.FirstTerm
}

// SelectAffected returns those of groups on which ApplyCatalog can have an effect after change. findGroup searches groups.
func SelectAffected(groups []*Group, findGroup func(ids.Group) *Group, change controller.Change) (affected []*Group) {
	if change.AffectsAllGroups {
		return groups
	}
	for _, g := range groups {
		if g.settings.followsEveryCatalog {
			affected = append(affected, g)
		}
	}
	for _, id := range change.Groups {
		if g := findGroup(id); g != nil && !g.settings.followsEveryCatalog {
			affected = append(affected, g)
		}
	}
	return affected
}
