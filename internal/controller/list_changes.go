package controller

import (
	"maps"
	"slices"
	"strings"
)

// ListChange appends items to the present value of a topic setting, or subtracts them.
type ListChange struct {
	Name          string `json:"name"`
	Items         string `json:"items"` // separated by commas
	IsSubtraction bool   `json:"is_subtraction,omitempty"`
}

// resolveListChanges returns SetConfig with the results of ListChanges on topic.
func (a *AlterTopic) resolveListChanges(topic *Topic) (map[string]string, *Error) {
	config, settings := map[string]string{}, topic.DescribeConfig()
	maps.Copy(config, a.SetConfig)
	splitList := func(value string) []string { return strings.Fields(strings.ReplaceAll(value, ",", " ")) }
	for _, change := range a.ListChanges {
		index := slices.IndexFunc(settings, func(present ConfigValue) bool { return present.Name == change.Name })
		if index < 0 || settings[index].Type != TypeList {
			return nil, newError(CodeInvalidConfig, "setting %.80q is not a list", change.Name)
		}
		if _, isRepeated := config[change.Name]; isRepeated {
			return nil, newError(CodeInvalid, "setting %q is given twice", change.Name)
		}
		operands := splitList(change.Items)
		items := slices.DeleteFunc(splitList(settings[index].Value), func(item string) bool { return slices.Contains(operands, item) })
		if !change.IsSubtraction {
			items = append(items, operands...)
		}
		config[change.Name] = strings.Join(items, ",")
	}
	return config, nil
}
