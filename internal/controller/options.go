package controller

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
)

// ValueType is the syntax of a setting's value.
type ValueType string

// The value types. All but TypeDuration are Kafka's.
const (
	TypeBoolean  ValueType = "boolean"
	TypeString   ValueType = "string"
	TypeInt      ValueType = "int"
	TypeLong     ValueType = "long"
	TypeDouble   ValueType = "double"
	TypeList     ValueType = "list"
	TypeDuration ValueType = "duration" // as in "50ms" or "2h"
)

// ConfigValue describes a topic or cluster setting and its effective value.
type ConfigValue struct {
	Name       string    `json:"name"`
	Value      string    `json:"value"`
	Default    string    `json:"default"`
	IsOverride bool      `json:"is_override"`
	Type       ValueType `json:"type"`
	Doc        string    `json:"doc"`
	// HasNoEffect marks a Kafka setting that is only stored.
	HasNoEffect bool `json:"has_no_effect,omitempty"`
}

// option defines one setting of a T.
type option[T any] struct {
	name         string
	valueType    ValueType
	defaultValue string
	doc          string
	parse        func(target *T, value string) error
}

// parseOptions parses the overrides, and the defaults of the other options, into target.
func parseOptions[T any](options []option[T], kind string, overrides map[string]string, target *T) *Error {
	for _, option := range options {
		value := option.getValue(overrides)
		if err := option.parse(target, value); err != nil {
			return newError(CodeInvalidConfig, "%s setting %s=%.80q: %v", kind, option.name, value, err)
		}
	}
	return nil
}

// changeOverrides returns overrides with set and unset applied, and the T that they describe.
func changeOverrides[T any](options []option[T], kind string, overrides, set map[string]string, unset []string) (map[string]string, T, *Error) {
	var parsed T
	if err := checkOptionNames(options, kind, append(slices.Sorted(maps.Keys(set)), unset...)); err != nil {
		return nil, parsed, err
	}
	changed := map[string]string{}
	maps.Copy(changed, overrides)
	maps.Copy(changed, set)
	for _, name := range unset {
		if _, isSet := set[name]; isSet {
			return nil, parsed, newError(CodeInvalidConfig, "%s setting %s is both set and unset", kind, name)
		}
		delete(changed, name)
	}
	err := parseOptions(options, kind, changed, &parsed)
	return changed, parsed, err
}

func checkOptionNames[T any](options []option[T], kind string, names []string) *Error {
	supported := make([]string, len(options))
	for i, option := range options {
		supported[i] = option.name
	}
	for _, name := range names {
		if !slices.Contains(supported, name) {
			return newError(CodeInvalidConfig, "%s setting %.80q is not supported; the supported settings are %s", kind, name, strings.Join(supported, ", "))
		}
	}
	return nil
}

func (o *option[T]) getValue(overrides map[string]string) string {
	if value, ok := overrides[o.name]; ok {
		return value
	}
	return o.defaultValue
}

func describeOptions[T any](options []option[T], overrides map[string]string) []ConfigValue {
	values := make([]ConfigValue, len(options))
	for i, option := range options {
		_, isOverride := overrides[option.name]
		values[i] = ConfigValue{
			Name: option.name, Value: option.getValue(overrides), Default: option.defaultValue,
			IsOverride: isOverride, Type: option.valueType, Doc: option.doc,
		}
	}
	return values
}

func parseInteger[N int | int64](target *N, value string, minimum, maximum N) error {
	number, err := strconv.ParseInt(value, 10, 64)
	if err != nil || number < int64(minimum) || number > int64(maximum) {
		return fmt.Errorf("expected an integer from %d to %d", minimum, maximum)
	}
	*target = N(number)
	return nil
}

// parseDuration accepts a duration of at least minimum, and 0 if allowZero is set.
func parseDuration(target *time.Duration, value string, minimum time.Duration, allowZero bool) error {
	duration, err := time.ParseDuration(value)
	if err != nil || duration < minimum && (duration != 0 || !allowZero) {
		return fmt.Errorf("expected a duration with a unit (ms, s, m or h) of at least %v", minimum)
	}
	*target = duration
	return nil
}
