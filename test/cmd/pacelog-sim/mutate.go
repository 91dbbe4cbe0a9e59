package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
)

var (
	failedSeedPattern = regexp.MustCompile(`(?m)^FAIL seed (\d+): (.+?) at `)
	failedTestPattern = regexp.MustCompile(`(?m)^--- FAIL: (\w+)`)
)

func newMutateCommand() *cobra.Command {
	var seedCount uint64
	command := &cobra.Command{
		Use:   "mutate [NAME...]",
		Short: "Plant bugs one at a time, and require that a seed or a directed test catches each; run it in the repository root",
		RunE: func(command *cobra.Command, names []string) error {
			selected, err := selectMutations(names)
			if err != nil {
				return err
			}
			return runMutations(command.OutOrStdout(), selected, seedCount)
		},
	}
	command.Flags().Uint64Var(&seedCount, "count", 1000, "most seeds to run per bug")
	return command
}

func selectMutations(names []string) ([]mutation, error) {
	if len(names) == 0 {
		return mutations, nil
	}
	var selected []mutation
	for _, name := range names {
		index := slices.IndexFunc(mutations, func(m mutation) bool { return m.name == name })
		if index < 0 {
			return nil, fmt.Errorf("test/cmd/pacelog-sim/mutations.go has no mutation %q", name)
		}
		selected = append(selected, mutations[index])
	}
	return selected, nil
}

func runMutations(output io.Writer, selected []mutation, seedCount uint64) error {
	directory, err := os.MkdirTemp("", "pacelog-mutate")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	seed, check, tests, err := mutation{}.findFailures(directory, seedCount)
	if err != nil {
		return err
	}
	if check != "" || len(tests) > 0 {
		return fmt.Errorf("the source fails without a planted bug: seed %s, tests %v", seed, tests)
	}
	var missed []string
	fmt.Fprintln(output, "| Planted bug | First failing seed | Check | Failing directed tests |\n|---|---|---|---|")
	for _, m := range selected {
		seed, check, tests, err := m.findFailures(directory, seedCount)
		if err != nil {
			return fmt.Errorf("mutation %s: %w", m.name, err)
		}
		fmt.Fprintf(output, "| %s | %s | %s | %s |\n", m.name, seed, check, strings.Join(tests, ", "))
		if check == "" && len(tests) == 0 {
			missed = append(missed, m.name)
		}
	}
	if len(missed) > 0 {
		return fmt.Errorf("nothing caught %s", strings.Join(missed, ", "))
	}
	return nil
}

// findFailures builds the mutant in directory, and returns its lowest failing seed and its failing tests.
func (m mutation) findFailures(directory string, seedCount uint64) (seed, check string, tests []string, err error) {
	overlay, err := m.writeOverlay(".", directory)
	if err != nil {
		return "", "", nil, err
	}
	binary := filepath.Join(directory, "pacelog-sim")
	if output, err := exec.Command("go", "build", "-overlay", overlay, "-o", binary, "./test/cmd/pacelog-sim").CombinedOutput(); err != nil {
		return "", "", nil, fmt.Errorf("build: %w\n%s", err, output)
	}
	failedSeeds, err := findMatches(failedSeedPattern, binary, "run", "--count", strconv.FormatUint(seedCount, 10), "--max-failures", "1")
	if err != nil {
		return "", "", nil, err
	}
	seed = fmt.Sprintf("none of %d", seedCount)
	for index, match := range failedSeeds {
		if index == 0 || len(match[1]) < len(seed) || len(match[1]) == len(seed) && match[1] < seed {
			seed, check = match[1], match[2]
		}
	}
	failedTests, err := findMatches(failedTestPattern, "go", "test", "-overlay", overlay, "-vet", "off", "./test/sim", "-seeds", "0")
	for _, match := range failedTests {
		tests = append(tests, match[1])
	}
	return seed, check, tests, err
}

// findMatches runs a command. Its failure is an error only if its output does not match pattern.
func findMatches(pattern *regexp.Regexp, name string, arguments ...string) ([][]string, error) {
	output, err := exec.Command(name, arguments...).CombinedOutput()
	matches := pattern.FindAllStringSubmatch(string(output), -1)
	if err != nil && len(matches) == 0 {
		return nil, fmt.Errorf("%s: %w\n%s", name, err, output)
	}
	return matches, nil
}

// writeOverlay writes the edited files of the repository at root to directory, and returns the path for -overlay.
func (m mutation) writeOverlay(root, directory string) (string, error) {
	replacements := map[string]string{}
	for index, e := range m.edits {
		path, source, err := e.findSource(root)
		if err != nil {
			return "", err
		}
		replacements[path] = filepath.Join(directory, fmt.Sprintf("%d.go", index))
		if err := os.WriteFile(replacements[path], []byte(strings.Replace(source, e.original, e.replacement, 1)), 0o600); err != nil {
			return "", err
		}
	}
	overlay := filepath.Join(directory, "overlay.json")
	encoded, err := json.Marshal(map[string]any{"Replace": replacements})
	return overlay, errors.Join(err, os.WriteFile(overlay, encoded, 0o600))
}

// findSource returns the file that e changes, and its content.
func (e edit) findSource(root string) (foundPath, foundSource string, err error) {
	paths, err := filepath.Glob(filepath.Join(root, "internal", e.packagePath, "*.go"))
	if err != nil {
		return "", "", err
	}
	matchCount := 0
	for _, path := range paths {
		source, err := os.ReadFile(path)
		if err != nil {
			return "", "", err
		}
		if count := strings.Count(string(source), e.original); count > 0 && !strings.HasSuffix(path, "_test.go") {
			foundPath, foundSource, matchCount = path, string(source), matchCount+count
		}
	}
	if matchCount != 1 {
		err = fmt.Errorf("internal/%s has %d occurrences of %q, expected 1; update test/cmd/pacelog-sim/mutations.go", e.packagePath, matchCount, e.original)
	}
	return foundPath, foundSource, err
}
