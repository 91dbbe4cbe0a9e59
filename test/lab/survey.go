package lab

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"pacelog/internal/loadgen"
)

const (
	maxRooflineRatio = 1.5
	deliveryTarget   = 250 * time.Millisecond
)

// verdict is the outcome of a generated scenario. README.md defines each.
type verdict string

const (
	metVerdict      verdict = "met"
	missedVerdict   verdict = "missed"
	excludedVerdict verdict = "excluded"
	failedVerdict   verdict = "failed"
)

// surveyResult holds the figures that decide a verdict. Latencies are the p99 of the worst window.
type surveyResult struct {
	failures                       []string
	inStepSeconds, rooflineSeconds float64
	controlP99, p99, deliveryP99   loadgen.Millis
	hasStarvedReplay               bool
}

// getSurveyResult adds up the time of the recoveries, because an interrupted one leaves its backlog to the next.
func getSurveyResult(report *Report) surveyResult {
	result := surveyResult{failures: report.Failures}
	if len(result.failures) > 0 {
		return result
	}
	last, load := report.Recoveries[len(report.Recoveries)-1], report.Load
	if last.Total.InStepSeconds == nil {
		return surveyResult{failures: []string{"the returning nodes were never in step"}}
	}
	for _, recovery := range report.Recoveries {
		result.inStepSeconds += recovery.Total.endTime.Seconds() - recovery.StartSeconds
	}
	if last.Roofline != nil {
		result.rooflineSeconds = last.Roofline.Seconds
	}
	getWindowIndex := func(seconds float64) int { return int(seconds / load.Window.Seconds()) }
	controlEnd := getWindowIndex(generatedControlTime.Seconds())
	first, end := getWindowIndex(report.Recoveries[0].StartSeconds), getWindowIndex(last.Total.endTime.Seconds())+1
	for _, series := range load.Series {
		result.controlP99 = max(result.controlP99, series.GetWindows(controlEnd-1, controlEnd).GetWorstP99())
		result.p99 = max(result.p99, series.GetWindows(first, end).GetWorstP99())
	}
	result.deliveryP99 = load.Delivery.GetWindows(first, end).GetWorstP99()
	result.hasStarvedReplay = load.ReplayedBytes == 0 && slices.ContainsFunc(report.Events, func(event Event) bool { return event.Action == "replay" })
	return result
}

func (r surveyResult) getVerdict() verdict {
	latencyTarget := loadgen.ToMillis(loadgen.LatencyTarget)
	switch {
	case len(r.failures) > 0:
		return failedVerdict
	case r.controlP99 > latencyTarget || r.rooflineSeconds == 0:
		return excludedVerdict
	case r.inStepSeconds > maxRooflineRatio*r.rooflineSeconds || r.p99 > latencyTarget ||
		r.deliveryP99 > loadgen.ToMillis(deliveryTarget) || r.hasStarvedReplay:
		return missedVerdict
	}
	return metVerdict
}

func (r surveyResult) format() string {
	if len(r.failures) > 0 {
		return fmt.Sprintf("%s: %s", r.getVerdict(), r.failures[0])
	}
	text := fmt.Sprintf("%s: %.1f s / roofline %.1f = %.2f, p99 %v (control %v), delivery %v",
		r.getVerdict(), r.inStepSeconds, r.rooflineSeconds, r.inStepSeconds/r.rooflineSeconds, r.p99, r.controlP99, r.deliveryP99)
	if r.hasStarvedReplay {
		text += ", nothing replayed"
	}
	return text
}

// surveySeed saves the scenario of a seed beside its reports, and runs it.
func surveySeed(ctx context.Context, seed uint64, options Options) (surveyResult, error) {
	content, err := GenerateScenario(seed)
	if err != nil {
		return surveyResult{}, err
	}
	name := fmt.Sprintf("seed-%d", seed)
	options.OutputDirectory = filepath.Join(options.OutputDirectory, name)
	path := filepath.Join(options.OutputDirectory, name+".yaml")
	if err := errors.Join(os.MkdirAll(options.OutputDirectory, 0o755), os.WriteFile(path, content, 0o600)); err != nil {
		return surveyResult{}, err
	}
	scenario, err := LoadScenario(path, nil)
	if err != nil {
		return surveyResult{}, err
	}
	report, err := Run(ctx, scenario, options)
	if err != nil {
		return surveyResult{failures: []string{err.Error()}}, context.Cause(ctx)
	}
	return getSurveyResult(report), context.Cause(ctx)
}

func newSurveyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "survey",
		Short: "Run generated catch-up scenarios, and compare each with its roofline",
		Args:  cobra.NoArgs,
	}
	options, flags := Options{Progress: io.Discard}, command.Flags()
	firstSeed := flags.Uint64("first-seed", 1, "seed of the first scenario")
	count := flags.Uint64("count", 40, "number of scenarios")
	flags.StringVar(&options.OutputDirectory, "output", "lab-results", "`directory` that gets one directory of reports and logs per seed")
	flags.StringVar(&options.DataDirectory, "data-dir", os.TempDir(), "`directory` under which the nodes store their data")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if options.Executable, err = os.Executable(); err != nil {
			return err
		}
		counts := map[verdict]int64{}
		for index := range *count {
			result, err := surveySeed(command.Context(), *firstSeed+index, options)
			if err != nil {
				return err
			}
			counts[result.getVerdict()]++
			fmt.Fprintln(command.OutOrStdout(), "seed", *firstSeed+index, result.format())
		}
		if *count > 1 {
			fmt.Fprintln(command.OutOrStdout(), loadgen.FormatCounts(counts))
		}
		if counts[failedVerdict] > 0 {
			return fmt.Errorf("%d of %d scenarios failed; see %s", counts[failedVerdict], *count, options.OutputDirectory)
		}
		return nil
	}
	return command
}

func newGenerateCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "generate SEED",
		Short: "Print the catch-up scenario of a seed",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			seed, err := strconv.ParseUint(arguments[0], 10, 64)
			if err != nil {
				return fmt.Errorf("seed %q is not a non-negative integer", arguments[0])
			}
			content, err := GenerateScenario(seed)
			if err == nil {
				_, err = command.OutOrStdout().Write(content)
			}
			return err
		},
	}
}
