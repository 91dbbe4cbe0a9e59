package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"pacelog/test/sim"
)

var (
	failedSeedPattern = regexp.MustCompile(`(?m)^FAIL seed (\d+): (.+?) at `)
	failedTestPattern = regexp.MustCompile(`(?m)^--- FAIL: (\w+)`)
)

type mutateOptions struct {
	seedCount   uint64
	workerCount int
}

func newMutateCommand() *cobra.Command {
	var options mutateOptions
	command := &cobra.Command{
		Use:   "mutate [NAME...]",
		Short: "Plant bugs one at a time, and require that a seed or a directed test catches each; run it in the repository root",
		RunE: func(command *cobra.Command, names []string) error {
			selected, err := selectMutations(names)
			if err != nil {
				return err
			}
			if options.seedCount < 1 || options.workerCount < 1 {
				return errors.New("--count and --workers must be at least 1")
			}
			return runMutations(command.OutOrStdout(), selected, options)
		},
	}
	command.Flags().Uint64Var(&options.seedCount, "count", 5000, "most seeds to run for a bug that no directed test catches")
	command.Flags().IntVar(&options.workerCount, "workers", runtime.GOMAXPROCS(0), "bugs, and then seeds, that run at once")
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

// runMutations runs the directed tests of several mutants at once, and then the seeds of each survivor.
func runMutations(output io.Writer, selected []mutation, options mutateOptions) error {
	directory, err := os.MkdirTemp("", "pacelog-mutate")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	if test, err := (mutation{}).findFailingTest(directory); err != nil {
		return err
	} else if test != "" {
		return fmt.Errorf("%s fails without a planted bug", test)
	}
	fmt.Fprintln(output, "| Planted bug | Caught by |\n|---|---|")
	survivors, err := runDirectedTests(output, directory, selected, options.workerCount)
	errs := []error{err}
	for _, m := range survivors {
		seed, check, err := m.findFailingSeed(directory, options)
		if err != nil {
			errs = append(errs, fmt.Errorf("mutation %s: %w", m.name, err))
			continue
		}
		fmt.Fprintf(output, "| %s | seed %d: %s |\n", m.name, seed, check)
	}
	return errors.Join(errs...)
}

// runDirectedTests prints the mutations that a directed test catches, and returns the others.
func runDirectedTests(output io.Writer, directory string, selected []mutation, workerCount int) ([]mutation, error) {
	var survivors []mutation
	var mutex sync.Mutex
	var workers errgroup.Group
	workers.SetLimit(workerCount)
	for _, m := range selected {
		workers.Go(func() error {
			test, err := m.findFailingTest(directory)
			if err != nil {
				return fmt.Errorf("mutation %s: %w", m.name, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			if test == "" {
				survivors = append(survivors, m)
			} else {
				fmt.Fprintf(output, "| %s | %s |\n", m.name, test)
			}
			return nil
		})
	}
	err := workers.Wait()
	return survivors, err
}

// buildMutant compiles packagePath with goCommand, in a new subdirectory of parentDirectory.
func (m mutation) buildMutant(parentDirectory, packagePath string, goCommand ...string) (binary string, err error) {
	directory, err := os.MkdirTemp(parentDirectory, m.name)
	if err != nil {
		return "", err
	}
	overlay, err := m.writeOverlay(".", directory)
	if err != nil {
		return "", err
	}
	binary = filepath.Join(directory, "mutant")
	arguments := append(goCommand, "-overlay", overlay, "-ldflags=-s", "-o", binary, packagePath)
	if output, err := exec.Command("go", arguments...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build: %w\n%s", err, output)
	}
	return binary, nil
}

// findFailingTest returns the first directed test that fails with the mutation, or "".
func (m mutation) findFailingTest(directory string) (string, error) {
	binary, err := m.buildMutant(directory, "./test/sim", "test", "-c", "-vet=off")
	if err != nil {
		return "", err
	}
	defer os.Remove(binary)
	// TestMapOrderReachesNoRun reads the source without the overlay.
	matches, err := findMatches(failedTestPattern, binary, "-test.failfast", "-test.timeout=10m",
		"-test.skip=^(TestSeeds|TestMapOrderReachesNoRun)$")
	if len(matches) == 0 {
		return "", err
	}
	return matches[0][1], nil
}

// findFailingSeed returns a seed that fails with the mutation and passes in this unmodified program.
func (m mutation) findFailingSeed(directory string, options mutateOptions) (seed uint64, check string, err error) {
	binary, err := m.buildMutant(directory, "./test/cmd/pacelog-sim", "build")
	if err != nil {
		return 0, "", err
	}
	defer os.Remove(binary)
	for firstSeed := uint64(1); firstSeed <= options.seedCount; {
		matches, err := findMatches(failedSeedPattern, binary, "run", "--max-failures=1", fmt.Sprint("--first=", firstSeed),
			fmt.Sprint("--count=", options.seedCount-firstSeed+1), fmt.Sprint("--workers=", options.workerCount))
		if err != nil {
			return 0, "", err
		}
		if len(matches) == 0 {
			break
		}
		for _, match := range matches {
			if seed, err = strconv.ParseUint(match[1], 10, 64); err != nil {
				return 0, "", err
			}
			if sim.RunTwice(seed).Violation == nil {
				return seed, match[2], nil
			}
			firstSeed = max(firstSeed, seed+1)
		}
	}
	return 0, "", fmt.Errorf("no directed test and none of %d seeds catches it", options.seedCount)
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
	replacements, editedSources := map[string]string{}, map[string]string{}
	for index, e := range m.edits {
		path, source, err := e.findSource(root)
		if err != nil {
			return "", err
		}
		replacements[path] = filepath.Join(directory, fmt.Sprintf("%d.go", index))
		editedSources[path] = strings.Replace(cmp.Or(editedSources[path], source), e.original, e.replacement, 1)
		if err := os.WriteFile(replacements[path], []byte(editedSources[path]), 0o600); err != nil {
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
