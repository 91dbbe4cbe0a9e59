// Command pacelog-limits takes each limit of the manual to a tenth of its value, to the value and past it, on three
// real nodes. Each step restarts a node under load, and prints one row of a Markdown table.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
)

type options struct {
	binary, directory                          string
	limitNames, percentages, memoryLimits      string
	buildTimeout, holdDuration, healthyTimeout time.Duration
	keepsFiles                                 bool
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runBenchmark(ctx, os.Args[1:], os.Stdout)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "pacelog-limits:", err)
		os.Exit(1)
	}
}

func parseOptions(arguments []string) (*options, error) {
	var names []string
	for _, l := range limits {
		names = append(names, l.name)
	}
	o := &options{}
	flags := flag.NewFlagSet("pacelog-limits", flag.ContinueOnError)
	flags.StringVar(&o.binary, "binary", "pacelog", "the pacelog program")
	flags.StringVar(&o.directory, "directory", os.TempDir(), "parent of each step's data directories and logs")
	flags.StringVar(&o.limitNames, "limits", strings.Join(names, ","), "limits to measure")
	flags.StringVar(&o.percentages, "steps", "10,100,110", "amounts, in percent of each limit")
	flags.StringVar(&o.memoryLimits, "memory", "512MiB,4GiB", "values of --memory-limit; 4GiB is the default on a machine with 16 GiB or more")
	flags.DurationVar(&o.buildTimeout, "build-timeout", 40*time.Second, "time to reach a step's amount, after which the step continues with less")
	flags.DurationVar(&o.holdDuration, "hold", 2*time.Second, "time under load before the restart, and after it")
	flags.DurationVar(&o.healthyTimeout, "healthy-timeout", 30*time.Second, "time for the restart, and for the recovery after the load")
	flags.BoolVar(&o.keepsFiles, "keep", false, "keep each step's data directories and logs")
	return o, flags.Parse(arguments)
}

// planSteps returns every selected combination of a limit, a memory limit and a percentage.
func planSteps(o *options) ([]*step, error) {
	var steps []*step
	for name := range strings.SplitSeq(o.limitNames, ",") {
		index := slices.IndexFunc(limits, func(l limit) bool { return l.name == name })
		if index < 0 {
			return nil, fmt.Errorf("--limits has the unknown name %q", name)
		}
		for memoryLimit := range strings.SplitSeq(o.memoryLimits, ",") {
			memoryBytes, err := humanize.ParseBytes(memoryLimit)
			if err != nil {
				return nil, fmt.Errorf("--memory: %w", err)
			}
			for text := range strings.SplitSeq(o.percentages, ",") {
				percentage, err := strconv.ParseFloat(text, 64)
				if err != nil {
					return nil, fmt.Errorf("--steps: %w", err)
				}
				amount := max(1, int(float64(limits[index].getValue(int(memoryBytes)))*percentage/100))
				steps = append(steps, &step{options: o, limit: &limits[index], memoryLimit: memoryLimit, percentage: percentage, amount: amount})
			}
		}
	}
	return steps, nil
}

// runBenchmark fails if a step cannot be set up, or if a node crashes. Any other outcome is only reported.
func runBenchmark(ctx context.Context, arguments []string, output io.Writer) error {
	o, err := parseOptions(arguments)
	if err != nil {
		return err
	}
	steps, err := planSteps(o)
	if err != nil {
		return err
	}
	fmt.Fprint(output, tableHeader)
	var failures []error
	for _, s := range steps {
		err := s.run(ctx)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if err == nil {
			fmt.Fprintln(output, s.formatRow())
			err = s.result.crash
		}
		if err != nil {
			failures = append(failures, fmt.Errorf("%s at %g%% with %s: %w", s.limit.name, s.percentage, s.memoryLimit, err))
		}
	}
	return errors.Join(failures...)
}
