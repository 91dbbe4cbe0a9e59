package lab

import (
	"io/fs"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/ids"
	"pacelog/internal/loadgen"
)

const smallScenario = "{nodes: 6, groups: 2, workloads: [{rate: 100}], duration: 1s}"

func TestCommittedScenariosAreValid(t *testing.T) {
	require.NoError(t, filepath.WalkDir("../../bench/scenarios", func(path string, _ fs.DirEntry, err error) error {
		if err == nil && filepath.Ext(path) == ".yaml" {
			_, err = LoadScenario(path, nil)
		}
		return err
	}))
}

func TestOverrides(t *testing.T) {
	scenario, err := parseScenario([]byte(smallScenario), []string{
		"workloads.0.rate=1000", "load_scale=0.5", "payload=random", "profile=slow", "limits.network_rate=80Mbit",
		"topic_config.compaction.retain.bytes=1048576", "experiments.catch_up.disable_pacing=true",
	})
	require.NoError(t, err)
	require.EqualValues(t, 500, scenario.Workloads[0].Rate)
	require.Equal(t, loadgen.Random, scenario.Workloads[0].Payload)
	require.EqualValues(t, 10_000_000, scenario.getLimits().NetworkBytesPerSecond)
	require.Equal(t, 4*time.Millisecond, scenario.getLimits().Delay)
	require.Equal(t, "1048576", scenario.TopicConfig["compaction.retain.bytes"])
	experiments, err := scenario.getExperiments()
	require.NoError(t, err)
	require.True(t, experiments.CatchUp.DisablePacing)
}

func TestMistakesAreNamed(t *testing.T) {
	for override, message := range map[string]string{
		"node=3":                                                  "field node not found",
		"workloads.1.rate=1":                                      `"1" is not an index into a list of 1 items`,
		"experiments.turbo=true":                                  `unknown field "turbo"`,
		"profile=fast":                                            `profile "fast"`,
		"limits.disk_rate=fast":                                   `size "fast"`,
		"steps=[{action: kil}]":                                   `steps.0: action "kil"`,
		"steps=[{action: kill}]":                                  `needs the parameter "target"`,
		"steps=[{action: kill, target: node 7}]":                  "not a number from 1 to 6",
		"steps=[{action: kill, target: previous}]":                "follows no other target",
		"steps=[{action: kill, target: all, rate: 5}]":            `has no parameter "rate"`,
		"steps=[{action: set_rate, rate: 5, workload: x}]":        `workload "x" does not exist`,
		"steps=[{action: repeat, steps: [{action: compact}]}]":    "a step with after or for",
		"steps=[{action: parallel, branches: [[], [{for: 1s}]]}]": "steps.0.branches.1.0",
	} {
		_, err := parseScenario([]byte(smallScenario), []string{override})
		require.ErrorContains(t, err, message, override)
	}
}

func TestTargets(t *testing.T) {
	scenario, err := parseScenario([]byte(smallScenario), nil)
	require.NoError(t, err)
	groups := []api.Group{{Leader: 2, InStep: []ids.Node{2, 4}}, {Leader: 1}}
	for text, expected := range map[string][]int{
		"node 5, 1": {1, 5}, "rack 3": {3, 6}, "leader of 0,1": {1, 2}, "follower of 0": {4},
		"previous": {3}, "others": {1, 2, 4, 5, 6}, "everyone": {0, 1, 2, 4, 5, 6}, "clients": {0},
	} {
		parsed, err := scenario.parseTarget(text)
		require.NoError(t, err)
		machines, err := parsed.resolve(scenario, groups, []int{3})
		require.NoError(t, err)
		require.Equal(t, expected, machines, text)
	}
}

func FuzzParseScenario(f *testing.F) {
	f.Add([]byte(smallScenario), "steps=[{action: repeat, count: 2, steps: [{action: kill, target: rack 1, for: 1s}]}]")
	f.Fuzz(func(t *testing.T, content []byte, override string) {
		if scenario, err := parseScenario(content, []string{override}); err == nil {
			require.NotEmpty(t, scenario.Workloads)
		}
	})
}
