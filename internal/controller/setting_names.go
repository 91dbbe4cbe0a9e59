package controller

import (
	"maps"
	"slices"
)

// ListSettingNames returns the topic or cluster settings that the command names.
func (c *Command) ListSettingNames() (names []string) {
	switch {
	case c.AlterSettings != nil:
		names = append(slices.Sorted(maps.Keys(c.AlterSettings.Set)), c.AlterSettings.Unset...)
	case c.AlterTopic != nil && c.AlterTopic.ReplaceConfig: // an omitted setting returns to its default
		for _, replaced := range topicOptions {
			names = append(names, replaced.name)
		}
	case c.AlterTopic != nil:
		names = append(slices.Sorted(maps.Keys(c.AlterTopic.SetConfig)), c.AlterTopic.UnsetConfig...)
		for _, change := range c.AlterTopic.ListChanges {
			names = append(names, change.Name)
		}
	}
	return names
}
