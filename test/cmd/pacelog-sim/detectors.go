package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
)

// detectorsPath maps the name of each planted bug to what caught it last: a directed test's name, or seedDetector.
// A missing or outdated entry only costs time.
const detectorsPath = "test/cmd/pacelog-sim/detectors.json"

const seedDetector = "seeds"

func readDetectors(path string) (map[string]string, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%w; run the command in the repository root", err)
	}
	detectors := map[string]string{}
	if err := json.Unmarshal(content, &detectors); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return detectors, nil
}

// writeDetectors omits the entries of bugs that are no longer planted.
func writeDetectors(path string, detectors map[string]string) error {
	maps.DeleteFunc(detectors, func(name, _ string) bool {
		return !slices.ContainsFunc(mutations, func(m mutation) bool { return m.name == name })
	})
	encoded, err := json.MarshalIndent(detectors, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(encoded, '\n'), 0o644)
}
