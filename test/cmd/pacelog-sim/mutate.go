package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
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
	seedCount    uint64
	workerCount  int
	shouldUpdate bool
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
	command.Flags().BoolVar(&options.shouldUpdate, "update", false, "record in "+detectorsPath+" what caught each bug, to be tried first next time")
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

// mutationRunner finds what catches each planted bug.
type mutationRunner struct {
	options   mutateOptions
	directory string
	// unmodifiedTests is the binary of the directed tests without a planted bug.
	unmodifiedTests string
	// seedMutex admits one search of seeds at a time, because each uses all workers.
	seedMutex sync.Mutex
}

// runMutations tests several mutants at once, and prints what caught each.
func runMutations(output io.Writer, selected []mutation, options mutateOptions) error {
	detectors, err := readDetectors(detectorsPath)
	if err != nil {
		return err
	}
	r := &mutationRunner{options: options}
	if r.directory, err = os.MkdirTemp("", "pacelog-mutate"); err != nil {
		return err
	}
	defer os.RemoveAll(r.directory)
	if r.unmodifiedTests, err = (mutation{}).buildTests(r.directory); err != nil {
		return err
	}
	// The searches of seeds take longest, so they start first.
	selected = slices.Clone(selected)
	slices.SortStableFunc(selected, func(a, b mutation) int { return getStartRank(detectors[a.name]) - getStartRank(detectors[b.name]) })
	previousDetectors := maps.Clone(detectors)
	fmt.Fprintln(output, "| Planted bug | Caught by |\n|---|---|")
	var errs []error
	var mutex sync.Mutex
	var workers errgroup.Group
	workers.SetLimit(options.workerCount)
	for _, m := range selected {
		workers.Go(func() error {
			detector, description, err := r.findDetector(m, previousDetectors[m.name])
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				errs = append(errs, fmt.Errorf("mutation %s: %w", m.name, err))
			} else {
				detectors[m.name] = detector
				fmt.Fprintf(output, "| %s | %s |\n", m.name, description)
			}
			return nil
		})
	}
	_ = workers.Wait() // the errors are in errs
	if options.shouldUpdate {
		errs = append(errs, writeDetectors(detectorsPath, detectors))
	}
	return errors.Join(errs...)
}

func getStartRank(detector string) int {
	if detector == seedDetector || detector == "" {
		return 0
	}
	return 1
}

// findDetector returns the name of a directed test that catches m, or seedDetector. It starts with previousDetector, which
// changes only the order of the search.
func (r *mutationRunner) findDetector(m mutation, previousDetector string) (detector, description string, err error) {
	searches := []func(mutation, string) (string, string, error){r.findFailingTest, r.findFailingSeed}
	if previousDetector == seedDetector {
		slices.Reverse(searches)
	}
	for _, search := range searches {
		if detector, description, err = search(m, previousDetector); detector != "" || err != nil {
			return detector, description, err
		}
	}
	return "", "", fmt.Errorf("no directed test and none of %d seeds catches it", r.options.seedCount)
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

func (m mutation) buildTests(parentDirectory string) (binary string, err error) {
	return m.buildMutant(parentDirectory, "./test/sim", "test", "-c", "-vet=off")
}

// findFailingTest returns a directed test that fails with m and passes without it, or "".
func (r *mutationRunner) findFailingTest(m mutation, previousDetector string) (test, description string, err error) {
	binary, err := m.buildTests(r.directory)
	if err != nil {
		return "", "", err
	}
	defer os.Remove(binary)
	if strings.HasPrefix(previousDetector, "Test") {
		test, err = runUntilFailure(binary, "^"+previousDetector+"$")
	}
	if test == "" && err == nil {
		test, err = runUntilFailure(binary, "")
	}
	if test == "" {
		return "", "", err
	}
	if failedTest, err := runUntilFailure(r.unmodifiedTests, "^"+test+"$"); err != nil || failedTest != "" {
		return "", "", cmp.Or(err, fmt.Errorf("%s fails without a planted bug", test))
	}
	return test, test, nil
}

// runUntilFailure runs the directed tests that match pattern, and returns the first that fails, or "". It kills the
// process at that point, because -test.failfast does not stop parallel tests.
func runUntilFailure(binary, pattern string) (test string, err error) {
	// TestMapOrderReachesNoRun reads the source without the overlay.
	command := exec.Command(binary, "-test.run="+pattern, "-test.skip=^(TestSeeds|TestMapOrderReachesNoRun)$",
		"-test.parallel=4", "-test.timeout=30m")
	pipe, err := command.StdoutPipe()
	if err != nil {
		return "", err
	}
	command.Stderr = command.Stdout
	if err := command.Start(); err != nil {
		return "", err
	}
	var output strings.Builder
	for reader := bufio.NewReader(pipe); err == nil; {
		var line string
		line, err = reader.ReadString('\n')
		output.WriteString(line)
		if match := failedTestPattern.FindStringSubmatch(line); match != nil {
			_ = command.Process.Kill() // it may have exited
			_ = command.Wait()         // reports the signal or the failure
			return match[1], nil
		}
	}
	if err := command.Wait(); err != nil {
		return "", fmt.Errorf("%s: %w\n%s", binary, err, &output)
	}
	return "", nil
}

// findFailingSeed returns seedDetector if a seed fails with m and passes in this unmodified program, and otherwise "".
func (r *mutationRunner) findFailingSeed(m mutation, _ string) (detector, description string, err error) {
	binary, err := m.buildMutant(r.directory, "./test/cmd/pacelog-sim", "build")
	if err != nil {
		return "", "", err
	}
	defer os.Remove(binary)
	for firstSeed := uint64(1); firstSeed <= r.options.seedCount; {
		r.seedMutex.Lock()
		matches, err := findMatches(failedSeedPattern, binary, "run", "--max-failures=1", fmt.Sprint("--first=", firstSeed),
			fmt.Sprint("--count=", r.options.seedCount-firstSeed+1), fmt.Sprint("--workers=", r.options.workerCount))
		r.seedMutex.Unlock()
		if len(matches) == 0 {
			return "", "", err
		}
		for _, match := range matches {
			seed, err := strconv.ParseUint(match[1], 10, 64)
			if err != nil {
				return "", "", err
			}
			if sim.RunTwice(seed).Violation == nil {
				return seedDetector, fmt.Sprintf("seed %d: %s", seed, match[2]), nil
			}
			firstSeed = max(firstSeed, seed+1)
		}
	}
	return "", "", nil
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
