package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"pacelog/internal/loadgen"
)

func newReportCommand() *cobra.Command {
	return &cobra.Command{
		Use: "report DIRECTORY...", Args: cobra.MinimumNArgs(1),
		Short: "Print every window of a run, from the output directories of its machines",
		RunE: func(command *cobra.Command, directories []string) error {
			return writeReport(command.OutOrStdout(), directories)
		},
	}
}

// window is what all probes measured in one window.
type window struct {
	clientEchoes, peerEchoes []int64 // microseconds
	// totals has the sum over the servers of each gauge, and of each counter's increase.
	totals metricValues
	usage  usageSample
}

type windowsByEndTime map[int64]*window

func (all windowsByEndTime) ensureWindow(endTime int64) *window {
	if all[endTime] == nil {
		all[endTime] = &window{totals: metricValues{}}
	}
	return all[endTime]
}

// addSamples takes the output of one machine's probe.
func (all windowsByEndTime) addSamples(samples []sample) {
	var previous metricValues
	for _, current := range samples {
		w := all.ensureWindow(current.EndTime)
		if current.IsServer {
			w.peerEchoes = append(w.peerEchoes, current.EchoMicroseconds...)
		} else {
			w.clientEchoes = append(w.clientEchoes, current.EchoMicroseconds...)
		}
		for name, value := range current.Metrics.subtractCounters(previous) {
			w.totals[name] += value
		}
		if current.Metrics != nil {
			previous = current.Metrics
		}
		w.usage.addServer(current.Usage)
	}
}

func parseLines[T any](content []byte) (values []T, err error) {
	for line := range bytes.Lines(content) {
		var value T
		if err := json.Unmarshal(line, &value); err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	return values, nil
}

func getQuantile(microseconds []int64, fraction float64) loadgen.Millis {
	if len(microseconds) == 0 {
		return 0
	}
	slices.Sort(microseconds)
	return loadgen.Millis(microseconds[int(fraction*float64(len(microseconds)))]) / 1000
}

// attributeLatency names a cause outside pacelog only if the window would meet the target without that cause's tail.
// An append takes one round trip of each kind, but rarely meets both tails, so only the larger one is subtracted.
func (w *window) attributeLatency(p99, generatorLag loadgen.Millis) string {
	getTail := func(echoes []int64) loadgen.Millis { return getQuantile(echoes, 0.99) - getQuantile(echoes, 0.5) }
	echoTail := max(getTail(w.clientEchoes), getTail(w.peerEchoes))
	switch excess := p99 - loadgen.ToMillis(loadgen.LatencyTarget); {
	case excess <= 0:
		return "met"
	case excess > max(generatorLag, echoTail):
		return "missed: server"
	case generatorLag > echoTail:
		return "missed: generator"
	default:
		return "missed: network"
	}
}

// run is what the machines of one run have recorded.
type run struct {
	result   *loadgen.Result
	windows  windowsByEndTime
	catchUps catchUps
	machines []machineRecord
}

func readRun(directories []string) (*run, error) {
	var results []*loadgen.Result
	r := &run{windows: windowsByEndTime{}}
	addResult := func(content []byte) error {
		result, err := loadgen.ParseResult(content)
		results = append(results, result)
		return err
	}
	for _, directory := range directories {
		var samples []sample
		var events []catchUp
		var transfers []transfer
		parsers := map[string]func([]byte) error{
			"t3.json": addResult, "t5.json": addResult,
			"probe.jsonl":    func(content []byte) (err error) { samples, err = parseLines[sample](content); return err },
			"catch-up.jsonl": func(content []byte) (err error) { events, err = parseLines[catchUp](content); return err },
			"transfer.jsonl": func(content []byte) (err error) { transfers, err = parseLines[transfer](content); return err },
		}
		for name, parse := range parsers {
			path := filepath.Join(directory, name)
			content, err := os.ReadFile(path)
			if err == nil {
				err = parse(content)
			}
			if err != nil && !errors.Is(err, os.ErrNotExist) {
				return nil, fmt.Errorf("%s: %w", path, err)
			}
		}
		r.windows.addSamples(samples)
		r.catchUps.addEvents(events)
		lastStart := slices.IndexFunc(events, func(event catchUp) bool { return event.StartTime == events[len(events)-1].StartTime })
		r.machines = append(r.machines, machineRecord{getMachineName(directory), samples, events[max(lastStart, 0):], transfers})
	}
	if len(results) == 0 {
		return nil, fmt.Errorf("no t3.json or t5.json in %q", directories)
	}
	result, err := loadgen.Merge(results)
	if err == nil && result.Window != windowLength {
		err = fmt.Errorf("the load has windows of %v, and the probes of %v", result.Window, windowLength)
	}
	r.result = result
	return r, err
}

func writeReport(output io.Writer, directories []string) error {
	r, err := readRun(directories)
	if err != nil {
		return err
	}
	result := r.result
	table := tabwriter.NewWriter(output, 0, 0, 1, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "second\tacked/s\tp50\tp99\tcommit\tlag\tclient_echo\tpeer_echo\tcpu_us\tdisk_B\tpeer_B\tpackets\tmax_MiB\tin_step\t")
	seconds := int64(windowLength.Seconds())
	for index, latency := range result.Series[0].Windows {
		w := r.windows.ensureWindow(result.StartTime.Unix() + int64(index+1)*seconds)
		p99, lag := latency.GetQuantile(0.99), result.GeneratorLag.GetWindows(index, index+1).GetWorstP99()
		appendCount := float64(latency.AcknowledgedCount)
		fmt.Fprintf(table, "%d\t%d\t%v\t%v\t%v\t%v\t%v\t%v\t%.0f\t%.0f\t%.0f\t%.2f\t%.0f\t%.0f\t %s\n",
			int64(index)*seconds, latency.AcknowledgedCount/seconds, latency.GetQuantile(0.5), p99, w.totals.formatCommitQuantile(0.99), lag,
			getQuantile(w.clientEchoes, 0.99), getQuantile(w.peerEchoes, 0.99),
			w.usage.CPUSeconds*1e6/appendCount, w.usage.DiskBytes/appendCount, w.usage.PeerBytes/appendCount,
			w.usage.PeerPackets/appendCount, w.usage.ResidentBytes/(1<<20),
			w.totals.sumMetric("pacelog_replicas_in_step"), w.attributeLatency(p99, lag))
	}
	fmt.Fprint(table, "\n", r.catchUps.formatLines(result.StartTime), formatTransfers(r.machines, result.StartTime), result.FormatSummary())
	return errors.Join(table.Flush(), result.Err())
}
