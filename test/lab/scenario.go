// Package lab runs a scenario on a cluster of node processes with limited disks and links, under verified
// load and a schedule of faults, and reports what it measured.
package lab

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"pacelog/internal/loadgen"
	"pacelog/internal/node"
	"pacelog/test/lab/sandbox"
	"pacelog/test/lab/stockclient"
	"pacelog/test/lab/throttle"
)

// Scenario is the content of a scenario file. README.md describes each key.
type Scenario struct {
	Name        string `yaml:"-"`
	Description string `yaml:"description"`

	NodeCount    int               `yaml:"nodes"`
	SpareCount   int               `yaml:"spare_nodes"`
	RackCount    int               `yaml:"racks"`
	Profile      string            `yaml:"profile"`
	Limits       LimitOverrides    `yaml:"limits"`
	NodeFlags    []string          `yaml:"node_flags"`
	Experiments  map[string]any    `yaml:"experiments"`
	Settings     map[string]string `yaml:"settings"`
	GroupCount   int               `yaml:"groups"`
	ReplicaCount int               `yaml:"replicas"`
	TopicConfig  map[string]string `yaml:"topic_config"`

	Workloads      []loadgen.Workload  `yaml:"workloads"`
	Payload        loadgen.Payload     `yaml:"payload"`
	RepeatFile     bool                `yaml:"repeat_file"`
	LoadScale      float64             `yaml:"load_scale"`
	Selections     []loadgen.Selection `yaml:"selections"`
	TailCount      int                 `yaml:"tail_consumers"`
	Window         time.Duration       `yaml:"window"`
	AppendTimeout  time.Duration       `yaml:"append_timeout"`
	RequestTimeout time.Duration       `yaml:"request_timeout"`
	MaxMergeCount  int                 `yaml:"max_merge"`

	Duration time.Duration `yaml:"duration"`
	Steps    []*Step       `yaml:"steps"`
}

// LoadScenario reads a file and applies overrides of the form path=value, such as workloads.0.rate=1000.
func LoadScenario(path string, overrides []string) (*Scenario, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	scenario, err := parseScenario(content, overrides)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	scenario.Name = strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
	return scenario, nil
}

func parseScenario(content []byte, overrides []string) (*Scenario, error) {
	// The file is decoded alone first, so that an error has its line number.
	scenario, err := decodeScenario(content)
	if err != nil {
		return nil, err
	}
	var tree any
	if err := yaml.Unmarshal(content, &tree); err != nil {
		return nil, err
	}
	for _, override := range overrides {
		path, text, hasValue := strings.Cut(override, "=")
		var value any
		if !hasValue || yaml.Unmarshal([]byte(text), &value) != nil {
			return nil, fmt.Errorf("override %q does not have the form PATH=VALUE", override)
		}
		if tree, err = setPath(tree, strings.Split(path, "."), value); err == nil {
			content, err = yaml.Marshal(tree)
		}
		if err == nil {
			scenario, err = decodeScenario(content)
		}
		if err != nil {
			return nil, fmt.Errorf("override %q: %w", override, err)
		}
	}
	return scenario, scenario.complete()
}

func decodeScenario(content []byte) (*Scenario, error) {
	scenario := &Scenario{RackCount: 3, ReplicaCount: 3, Profile: "lab", LoadScale: 1, TailCount: 1, Window: 5 * time.Second}
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	return scenario, decoder.Decode(scenario)
}

// setPath returns tree with value at path. The keys of topic_config and settings contain dots themselves.
func setPath(tree any, path []string, value any) (any, error) {
	if len(path) == 0 {
		return value, nil
	}
	var err error
	if list, isList := tree.([]any); isList {
		index, parseErr := strconv.Atoi(path[0])
		if parseErr != nil || index < 0 || index >= len(list) {
			return nil, fmt.Errorf("%q is not an index into a list of %d items", path[0], len(list))
		}
		list[index], err = setPath(list[index], path[1:], value)
		return list, err
	}
	mapping, isMapping := tree.(map[string]any)
	if !isMapping {
		mapping = map[string]any{}
	}
	key, rest := path[0], path[1:]
	if (key == "topic_config" || key == "settings") && len(rest) > 0 {
		rest = []string{strings.Join(rest, ".")}
	}
	mapping[key], err = setPath(mapping[key], rest, value)
	return mapping, err
}

// complete validates the scenario and fills in what follows from it.
func (s *Scenario) complete() error {
	_, hasProfile := profiles[s.Profile]
	switch {
	case s.NodeCount < 1 || s.NodeCount > sandbox.MaxHostCount:
		return fmt.Errorf("nodes %d is outside 1 to %d", s.NodeCount, sandbox.MaxHostCount)
	case s.SpareCount < 0 || s.SpareCount > 0 && s.NodeCount-s.SpareCount < max(s.ReplicaCount, 3):
		return fmt.Errorf("spare_nodes %d must leave at least 3 of the %d nodes, and one per replica", s.SpareCount, s.NodeCount)
	case s.RackCount < 1 || s.ReplicaCount < 1 || s.ReplicaCount > s.NodeCount:
		return fmt.Errorf("racks %d and replicas %d must be positive, and replicas at most nodes %d", s.RackCount, s.ReplicaCount, s.NodeCount)
	case s.GroupCount < 1 || s.GroupCount > 1<<20 || len(s.Workloads) == 0:
		return fmt.Errorf("groups %d must be from 1 to %d, and workloads must not be empty", s.GroupCount, 1<<20)
	case !hasProfile:
		return fmt.Errorf("profile %q is not one of %v", s.Profile, slices.Sorted(maps.Keys(profiles)))
	case !(s.LoadScale > 0) || s.Window <= 0:
		return fmt.Errorf("load_scale %v and window %v must be positive", s.LoadScale, s.Window)
	case s.Duration <= 0 && len(s.Steps) == 0:
		return errors.New("a scenario needs a duration or steps")
	}
	if s.TopicConfig == nil {
		s.TopicConfig = map[string]string{}
	}
	s.TopicConfig["cleanup.policy"] = cmp.Or(s.TopicConfig["cleanup.policy"], "compact")
	for index := range s.Workloads {
		workload := &s.Workloads[index]
		if workload.RateChanges != nil {
			return fmt.Errorf("workload %q: use set_rate steps instead of rate_changes", workload.Name)
		}
		workload.Payload = cmp.Or(s.Payload, workload.Payload)
		workload.Rate *= s.LoadScale
		workload.RepeatFile = workload.RepeatFile || s.RepeatFile
		workload.SetDefaults(s.GroupCount)
		if err := workload.LoadPayload(); err != nil {
			return err
		}
		if err := cmp.Or(workload.Validate(s.GroupCount), stockclient.ValidateWorkload(workload)); err != nil {
			return err
		}
	}
	_, err := s.getExperiments()
	return cmp.Or(err, s.Limits.validate(), s.completeSteps(s.Steps, "steps", new(target)))
}

func (s *Scenario) getLimits() throttle.Limits { return s.Limits.apply(profiles[s.Profile]) }

// getRetentionBytes returns 0 if the topic has no such limit.
func (s *Scenario) getRetentionBytes() int64 {
	retentionBytes, _ := strconv.ParseInt(s.TopicConfig["retention.bytes"], 10, 64)
	return retentionBytes
}

// needsLinks reports whether the network is ever limited or cut.
func (s *Scenario) needsLinks() bool {
	limits := s.getLimits()
	return limits.NetworkBytesPerSecond > 0 || limits.Delay > 0 || limits.Jitter > 0 || slices.ContainsFunc(flattenSteps(s.Steps), func(step *Step) bool {
		return step.Action == "partition" || step.NetworkRate != nil || step.Delay != nil || step.Jitter != nil
	})
}

// getExperiments refuses a name that node.Experiments lacks.
func (s *Scenario) getExperiments() (experiments node.Experiments, err error) {
	encoded, err := json.Marshal(s.Experiments)
	if err == nil {
		decoder := json.NewDecoder(bytes.NewReader(encoded))
		decoder.DisallowUnknownFields()
		err = decoder.Decode(&experiments)
	}
	if err != nil {
		return experiments, fmt.Errorf("experiments: %w", err)
	}
	return experiments, nil
}
