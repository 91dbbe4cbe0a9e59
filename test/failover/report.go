package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// report holds the runs of each scenario, in the order of listScenarios.
type report [][]trialResult

// printReport prints Markdown tables of the results in directory, and returns the errors of their trials.
func printReport(w io.Writer, directory string) error {
	paths, err := filepath.Glob(filepath.Join(directory, "*", resultFileName))
	if err != nil || len(paths) == 0 {
		return errors.Join(err, fmt.Errorf("%s holds no results", directory))
	}
	runs := map[string][]trialResult{}
	var trialErrs []error
	for _, path := range paths {
		var result trialResult
		content, err := os.ReadFile(path)
		if err := errors.Join(err, json.Unmarshal(content, &result)); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		if result.Error != "" {
			trialErrs = append(trialErrs, fmt.Errorf("%s: %s", path, result.Error))
		}
		if len(result.Clients) > 0 {
			runs[result.Scenario] = append(runs[result.Scenario], result)
		}
	}
	var r report
	for _, s := range listScenarios() {
		if results := runs[s.getName()]; len(results) > 0 {
			r = append(r, results)
		}
	}
	for _, s := range []scope{allNodes, affectedNode, unaffectedNode} {
		fmt.Fprintf(w, "\nDefault clients with leaders on: %s. Longest wait in ms, best to worst run (worst p99 of a 5 s window)\n\n", s)
		r.printClientTable(w, func(c clientResult) bool { return c.IsDefault && c.Scope == s }, formatWaits)
	}
	fmt.Fprint(w, "\nRecords of all clients, including producers with the opposite idempotence setting\n\n")
	r.printClientTable(w, func(clientResult) bool { return true }, formatCounts)
	fmt.Fprint(w, "\nThe peak load, by run\n\n")
	r.printPeakLoad(w)
	r.printFleets(w)
	return errors.Join(trialErrs...)
}

func printRow(w io.Writer, cells ...string) { fmt.Fprintf(w, "| %s |\n", strings.Join(cells, " | ")) }

func printHeader(w io.Writer, cells ...string) {
	printRow(w, cells...)
	fmt.Fprintln(w, strings.Repeat("|---", len(cells))+"|")
}

// printClientTable passes formatCell the selected clients of each run.
func (r report) printClientTable(w io.Writer, isSelected func(clientResult) bool, formatCell func([][]clientResult) string) {
	header := []string{"Scenario"}
	for _, l := range libraries {
		header = append(header, l.name+" producer", l.name+" consumer")
	}
	printHeader(w, header...)
	for _, runs := range r {
		row := []string{runs[0].Scenario}
		for _, l := range libraries {
			for _, isProducer := range []bool{true, false} {
				var selected [][]clientResult
				for _, run := range runs {
					selected = append(selected, slices.DeleteFunc(slices.Clone(run.Clients), func(c clientResult) bool {
						return c.Library != l.name || c.IsProducer != isProducer || !isSelected(c)
					}))
				}
				row = append(row, formatCell(selected))
			}
		}
		printRow(w, row...)
	}
}

func formatWait(wait time.Duration) string {
	if wait == infiniteWait {
		return "∞"
	}
	return fmt.Sprint(wait.Round(time.Millisecond).Milliseconds())
}

func formatWaits(runs [][]clientResult) string {
	longestWaits := make([]time.Duration, len(runs))
	var p99 time.Duration
	for index, clients := range runs {
		for _, c := range clients {
			longestWaits[index], p99 = max(longestWaits[index], c.LongestWait), max(p99, c.P99)
		}
	}
	bounds := slices.Compact([]string{formatWait(slices.Min(longestWaits)), formatWait(slices.Max(longestWaits))})
	return fmt.Sprintf("%s (%s)", strings.Join(bounds, "–"), formatWait(p99))
}

func formatCounts(runs [][]clientResult) string {
	labels := [...]string{"checked", "failed", "unfinished", "duplicated", "reordered", "wrong"}
	var totals [len(labels)]int
	for _, c := range slices.Concat(runs...) {
		for index, count := range [...]int{c.RecordCount, c.FailedCount, c.UnfinishedCount, c.DuplicateCount, c.ReorderedCount, c.WrongCount} {
			totals[index] += count
		}
	}
	var parts []string
	for index, total := range totals {
		if total > 0 {
			parts = append(parts, fmt.Sprintf("%d %s", total, labels[index]))
		}
	}
	return strings.Join(parts, ", ")
}

func (r report) printPeakLoad(w io.Writer) {
	printHeader(w, "Scenario", "Acknowledged", "p50 ms", "Worst p99 ms", "Maximum ms", "HAProxy CPU s")
	for _, run := range slices.Concat(r...) {
		if load := run.PeakLoad; load.Verification != nil && len(load.Series) > 0 {
			total := load.Series[0].GetTotal()
			fmt.Fprintf(w, "| %s | %d | %.2f | %.1f | %.0f | %.1f |\n", run.Scenario, load.Verification.AcknowledgedCount,
				total.GetQuantile(0.5), load.Series[0].GetWorstP99(), total.GetQuantile(1), run.ProxyCPUSeconds)
		}
	}
}

func (r report) printFleets(w io.Writer) {
	for _, run := range slices.Concat(r...) {
		if fleet := run.Fleet; fleet != nil {
			seconds := fleet.Duration.Seconds()
			fmt.Fprintf(w, "\n%s: %d clients in %.2f s, with %.0f%% of the node's link\n", run.Scenario, fleetClientCount,
				seconds, 100*float64(fleet.ReceivedBytes)/seconds/linkBytesPerSecond)
		}
	}
}
