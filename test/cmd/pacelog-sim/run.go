package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"pacelog/test/sim"
)

type runOptions struct {
	firstSeed, seedCount uint64
	workerCount          int
	maxFailureCount      int64
	replayEvery          uint64
}

func newRunCommand() *cobra.Command {
	var options runOptions
	command := &cobra.Command{
		Use: "run", Short: "Run a range of seeds in parallel, and print the failures and how often each path ran", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.seedCount < 1 || options.workerCount < 1 || options.maxFailureCount < 1 || options.replayEvery < 1 {
				return errors.New("--count, --workers, --max-failures and --replay-every must be at least 1")
			}
			return runSeeds(command.OutOrStdout(), options)
		},
	}
	command.Flags().Uint64Var(&options.firstSeed, "first", 1, "first seed")
	command.Flags().Uint64Var(&options.seedCount, "count", 1000, "number of seeds")
	command.Flags().IntVar(&options.workerCount, "workers", runtime.GOMAXPROCS(0), "seeds that run at once")
	command.Flags().Int64Var(&options.maxFailureCount, "max-failures", 20, "start no more seeds after this many failures")
	command.Flags().Uint64Var(&options.replayEvery, "replay-every", 10, "run the multiples of this number twice, and require identical executions")
	return command
}

func runSeeds(output io.Writer, options runOptions) error {
	// The live heap is a few megabytes per worker, so the default would collect constantly.
	debug.SetGCPercent(800)
	startTime := time.Now()
	var startedCount atomic.Uint64
	var failureCount atomic.Int64
	var workers sync.WaitGroup
	results := make(chan sim.Result)
	for range options.workerCount {
		workers.Go(func() {
			for failureCount.Load() < options.maxFailureCount {
				index := startedCount.Add(1) - 1
				if index >= options.seedCount {
					return
				}
				if seed := options.firstSeed + index; seed%options.replayEvery == 0 {
					results <- sim.RunTwice(seed)
				} else {
					results <- sim.Run(seed, nil)
				}
			}
		})
	}
	go func() {
		workers.Wait()
		close(results)
	}()

	totals, seedCounts := map[string]int64{}, map[string]int64{}
	var runCount int64
	var virtualTime time.Duration
	for result := range results {
		runCount, virtualTime = runCount+1, virtualTime+result.VirtualTime
		for name, count := range result.Counts {
			totals[name] += count
			seedCounts[name] += min(count, 1)
		}
		if result.Violation != nil {
			failureCount.Add(1)
			fmt.Fprintf(output, "FAIL seed %d: %v\n", result.Seed, result.Violation)
		}
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "event\tcount\tseeds")
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		fmt.Fprintf(table, "%s\t%d\t%d\n", name, totals[name], seedCounts[name])
	}
	fmt.Fprintf(table, "%d seeds from %d, %d failed, %v simulated in %v\n",
		runCount, options.firstSeed, failureCount.Load(), virtualTime.Round(time.Second), time.Since(startTime).Round(time.Second))
	if err := table.Flush(); err != nil || failureCount.Load() == 0 {
		return err
	}
	return errors.New("replay a failed seed with: pacelog-sim trace SEED")
}

func newTraceCommand() *cobra.Command {
	return &cobra.Command{
		Use: "trace SEED", Short: "Replay one seed, and print its faults and the nodes' logs", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			seed, err := strconv.ParseUint(arguments[0], 10, 64)
			if err != nil {
				return fmt.Errorf("seed %q is not an unsigned 64-bit integer", arguments[0])
			}
			output := bufio.NewWriter(command.OutOrStdout())
			result := sim.Run(seed, output)
			if err := output.Flush(); err != nil || result.Violation == nil {
				return err
			}
			return result.Violation
		},
	}
}
