package group

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/replica"
)

// A recovery of the metadata group can discard a change that a group has stored. The group then deletes only what both
// that change and the catalog permit, until a command names the setting again.

// StoredSettings is the content of replica.Settings.
type StoredSettings struct {
	DeletionSettings
	Lost            *lostSettings   `json:"lost,omitempty"`
	CompactionLimit compactionLimit `json:"compaction_limit,omitzero"`
	CompactionEnd   compactionEnd   `json:"compaction_end,omitzero"`
}

// lostSettings holds discarded values, of which those of Names still apply.
type lostSettings struct {
	Values DeletionSettings `json:"values"`
	Names  []string         `json:"names"`
}

// deletionRules take, for each setting, the value that deletes less.
var deletionRules = []struct {
	name  string
	merge func(s, lost *DeletionSettings)
}{
	{controller.CleanupPolicySetting, func(s, lost *DeletionSettings) {
		s.Config.Compact, s.Config.Delete = s.Config.Compact && lost.Config.Compact, s.Config.Delete && lost.Config.Delete
	}},
	{"retention.ms", func(s, lost *DeletionSettings) {
		raiseLimit(&s.Config.RetentionMillis, lost.Config.RetentionMillis, -1)
	}},
	{"retention.bytes", func(s, lost *DeletionSettings) { raiseLimit(&s.Config.RetentionBytes, lost.Config.RetentionBytes, -1) }},
	{controller.CompactionRetainBytesSetting, func(s, lost *DeletionSettings) {
		s.Config.CompactionRetainBytes = max(s.Config.CompactionRetainBytes, lost.Config.CompactionRetainBytes)
	}},
	{"delete.retention.ms", func(s, lost *DeletionSettings) {
		s.Config.DeleteRetentionMillis = max(s.Config.DeleteRetentionMillis, lost.Config.DeleteRetentionMillis)
	}},
	{controller.MinCompactionLagSetting, func(s, lost *DeletionSettings) {
		s.Config.MinCompactionLagMillis = max(s.Config.MinCompactionLagMillis, lost.Config.MinCompactionLagMillis)
	}},
	{controller.MaxCompactionLagSetting, func(s, lost *DeletionSettings) {
		raiseLimit(&s.Config.MaxCompactionLagMillis, lost.Config.MaxCompactionLagMillis, 0)
	}},
	{"producer.expiry", func(s, lost *DeletionSettings) { s.ProducerExpiry = max(s.ProducerExpiry, lost.ProducerExpiry) }},
	{"named.producer.expiry", func(s, lost *DeletionSettings) { raiseLimit(&s.NamedProducerExpiry, lost.NamedProducerExpiry, 0) }},
}

func raiseLimit[T ~int64](limit *T, other, unlimited T) {
	if other == unlimited || *limit != unlimited && other > *limit {
		*limit = other
	}
}

// mergeInto returns the names whose values it has changed in settings. l may be nil.
func (l *lostSettings) mergeInto(settings *DeletionSettings) (changedNames []string) {
	if l == nil {
		return nil
	}
	for _, rule := range deletionRules {
		if previous := *settings; slices.Contains(l.Names, rule.name) {
			if rule.merge(settings, &l.Values); *settings != previous {
				changedNames = append(changedNames, rule.name)
			}
		}
	}
	return changedNames
}

// ExportLostSettings returns the values in effect that the catalog lacks, or nil.
func (g *Group) ExportLostSettings() *ExportedSettings {
	if g.selectSettings(g.settings.catalogConfig); g.Config == nil || len(g.settings.lostNames) == 0 {
		return nil
	}
	return &ExportedSettings{g.settings.DeletionSettings, slices.Clone(g.settings.lostNames)}
}

// ExportedSettings are the lost settings of a group in a backup's snapshot. A restored group stores none.
type ExportedSettings lostSettings

// ApplyToTopic makes each lost topic setting an override of topic, unless its own value deletes less. e may be nil.
func (e *ExportedSettings) ApplyToTopic(topic *controller.Topic) {
	settings := DeletionSettings{Config: topic.Config}
	if len((*lostSettings)(e).mergeInto(&settings)) == 0 {
		return
	}
	previous, config := formatDeletionConfig(topic), &settings.Config
	if !config.Compact && !config.Delete { // no policy has this meaning
		config.Delete, config.RetentionMillis, config.RetentionBytes = true, -1, -1
	}
	if config.MaxCompactionLagMillis != 0 {
		config.MaxCompactionLagMillis = max(config.MaxCompactionLagMillis, config.MinCompactionLagMillis)
	}
	overrides := map[string]string{}
	maps.Copy(overrides, topic.Overrides)
	topic.Config, topic.Overrides = *config, overrides
	current := formatDeletionConfig(topic)
	for _, rule := range deletionRules {
		if current[rule.name] != previous[rule.name] {
			overrides[rule.name] = current[rule.name]
		}
	}
}

func formatDeletionConfig(topic *controller.Topic) map[string]string {
	config := &topic.Config
	formatInteger := func(value int64) string { return strconv.FormatInt(value, 10) }
	return map[string]string{
		controller.CleanupPolicySetting:         topic.GetCleanupPolicy(),
		"retention.ms":                          formatInteger(config.RetentionMillis),
		"retention.bytes":                       formatInteger(config.RetentionBytes),
		"delete.retention.ms":                   formatInteger(config.DeleteRetentionMillis),
		controller.CompactionRetainBytesSetting: formatInteger(config.CompactionRetainBytes),
		controller.MinCompactionLagSetting:      formatInteger(config.MinCompactionLagMillis),
		controller.MaxCompactionLagSetting:      formatInteger(cmp.Or(config.MaxCompactionLagMillis, math.MaxInt64)),
	}
}

func (g *Group) decodeSettings(stored replica.Settings) (decoded StoredSettings) {
	if stored.Data == "" {
		return decoded
	}
	if err := json.Unmarshal([]byte(stored.Data), &decoded); err != nil {
		panic(fmt.Sprintf("node: decode the settings %q of group %d: %v", stored.Data, g.ID, err))
	}
	return decoded
}

// findLostSettings returns the stored values that a catalog of generation may lack, or nil. An adopted group takes the
// settings that the operator gave with the adoption, instead of those from the generation that created it.
func (g *Group) findLostSettings(stored *StoredSettings, storedVersion replica.Version, generation uint64) *lostSettings {
	if storedVersion.Number == 0 || generation <= storedVersion.Generation {
		return stored.Lost
	}
	hasNoIncarnation := func(voter controller.InitialVoter) bool { return voter.Incarnation == 0 }
	if g.Placement != nil && slices.ContainsFunc(g.Placement.InitialVoters, hasNoIncarnation) &&
		!g.table.Metadata.GetCatalog().IsCreatedBefore(g.ID, storedVersion.Generation) {
		return nil
	}
	if metadata := g.table.FindGroup(ids.MetadataGroup); metadata != nil && !metadata.MayHaveDiscarded(storedVersion) {
		return stored.Lost
	}
	return buildLostSettings(stored)
}

// buildLostSettings treats every value of stored as lost.
func buildLostSettings(stored *StoredSettings) *lostSettings {
	lost := &lostSettings{Values: stored.DeletionSettings}
	stored.Lost.mergeInto(&lost.Values)
	for _, rule := range deletionRules {
		lost.Names = append(lost.Names, rule.name)
	}
	return lost
}

// BuildStoredSettings returns what a leader stores for a command that names setNames, and whose catalog has settings
// and generation.
func (g *Group) BuildStoredSettings(settings DeletionSettings, generation uint64, setNames []string) StoredSettings {
	next, previous := StoredSettings{DeletionSettings: settings}, g.addRestoredLimit(g.getStoredSettings())
	decoded := g.decodeSettings(previous)
	lost := g.findLostSettings(&decoded, previous.Version, generation)
	names := slices.DeleteFunc(lost.mergeInto(&settings), func(name string) bool { return slices.Contains(setNames, name) })
	if len(names) > 0 {
		next.Lost = &lostSettings{lost.Values, names}
	}
	next.CompactionLimit = decoded.getCompactionLimit(g.GetState().CompactionPoint)
	next.CompactionEnd.Point = next.CompactionLimit.getAllowedPoint(g.GetState())
	return next
}
