// Command failover measures how long unmodified Kafka clients wait when nodes stop or fail at peak traffic, and
// verifies every record. It runs from the repository's root and needs root; see the script run and docs/performance.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"syscall"
	"time"

	"github.com/IBM/sarama"
	"golang.org/x/sync/errgroup"
)

const (
	coresPerTrial  = 16
	resultFileName = "result.json"
)

type options struct {
	binary, clientDirectory, outputDirectory string
	pattern, trialName                       string
	serveFlags, proxyFlags, fleetAddress     string
	warmupDuration                           time.Duration
	runCount, jobCount, nodeRate, maxRate    int
	shardIndex, shardCount                   int
	logsClients                              bool
}

// trial is one run of a scenario.
type trial struct {
	scenario
	run int
}

func (t trial) getDirectoryName() string { return fmt.Sprintf("%s.%d", t.getName(), t.run) }

func main() {
	var o options
	flag.StringVar(&o.binary, "binary", "bin/pacelog", "`path` of pacelog")
	flag.StringVar(&o.clientDirectory, "clients", ".cache/clients", "`directory` that test/external/clients/install has filled")
	flag.StringVar(&o.outputDirectory, "output", "", "`directory` for logs, results and temporary data; the tables cover all results in it")
	flag.StringVar(&o.pattern, "scenarios", "", "regular `expression` that selects scenarios, such as sigkill.direct")
	flag.StringVar(&o.serveFlags, "serve-flags", "", "further `flags` of pacelog serve, separated by spaces")
	flag.StringVar(&o.proxyFlags, "proxy-flags", "", "further `flags` of pacelog cluster proxy-config")
	flag.DurationVar(&o.warmupDuration, "warmup", defaultWarmupDuration, "`duration` of the peak load before the event")
	flag.IntVar(&o.runCount, "runs", 3, "runs of each scenario; 0 only prints the tables")
	flag.IntVar(&o.jobCount, "jobs", max(1, runtime.NumCPU()/coresPerTrial), "concurrent trials")
	flag.IntVar(&o.nodeRate, "node-rate", 5000, "appends/s per node beside those of the measured clients")
	flag.IntVar(&o.maxRate, "max-rate", 30_000, "limit on those appends/s over all nodes; 8 cores carry 15000")
	flag.IntVar(&o.shardCount, "shard-count", 1, "number of machines that share the trials")
	flag.IntVar(&o.shardIndex, "shard-index", 0, "which of them this one is, from 0")
	flag.BoolVar(&o.logsClients, "log-clients", false, "turn on the logs of librdkafka, franz-go and sarama")
	flag.StringVar(&o.trialName, "trial", "", "run only the trial with this `name`, such as sigkill.direct.1, and print no table")
	flag.StringVar(&o.fleetAddress, "fleet", "", "only connect the fleet of the reconnect scenario to this `address`")
	flag.Parse()
	log.SetFlags(log.Ltime | log.Lmicroseconds)
	if err := runCommand(o); err != nil {
		log.Fatal(err)
	}
}

func runCommand(o options) error {
	if o.fleetAddress != "" {
		return runFleet(os.Stdout, o.fleetAddress)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	trials, err := o.selectTrials()
	if err != nil {
		return err
	}
	if o.trialName != "" {
		for _, t := range trials {
			if t.getDirectoryName() == o.trialName {
				return o.recordTrial(ctx, t)
			}
		}
		return fmt.Errorf("-trial %s is not among the selected trials", o.trialName)
	}
	var jobs errgroup.Group
	jobs.SetLimit(o.jobCount)
	for _, t := range trials {
		jobs.Go(func() error { return o.runTrialProcess(ctx, t.getDirectoryName()) })
	}
	return errors.Join(jobs.Wait(), printReport(os.Stdout, o.outputDirectory))
}

func (o options) selectTrials() (trials []trial, err error) {
	pattern, err := regexp.Compile(o.pattern)
	switch {
	case err != nil:
		return nil, fmt.Errorf("-scenarios: %w", err)
	case o.outputDirectory == "":
		return nil, errors.New("-output is required")
	case o.jobCount < 1:
		return nil, fmt.Errorf("-jobs is %d, expected at least 1", o.jobCount)
	case o.shardIndex < 0 || o.shardIndex >= o.shardCount:
		return nil, fmt.Errorf("-shard-index is %d, expected 0 to %d", o.shardIndex, o.shardCount-1)
	}
	index := 0
	for _, s := range listScenarios() {
		for run := 1; run <= o.runCount && pattern.MatchString(s.getName()); run++ {
			if index%o.shardCount == o.shardIndex {
				trials = append(trials, trial{s, run})
			}
			index++
		}
	}
	return trials, nil
}

// runTrialProcess gives a trial its own process, so that it shares no garbage collector or blocked client with another.
func (o options) runTrialProcess(ctx context.Context, name string) error {
	if err := errors.Join(ctx.Err(), os.MkdirAll(filepath.Join(o.outputDirectory, name), 0o750)); err != nil {
		return err
	}
	logFile, err := os.Create(filepath.Join(o.outputDirectory, name, "trial.log"))
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.CommandContext(ctx, os.Args[0], append([]string{"-trial", name}, os.Args[1:]...)...)
	command.Stderr = logFile
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	startTime := time.Now()
	if err := command.Run(); err != nil {
		log.Printf("%s failed; see %s", name, logFile.Name())
		return fmt.Errorf("%s: %w", name, err)
	}
	log.Printf("%s took %v", name, time.Since(startTime).Round(time.Second))
	return nil
}

func (o options) recordTrial(ctx context.Context, t trial) error {
	if o.logsClients {
		sarama.Logger = log.Default()
	}
	c := &cluster{options: o, scenario: t.scenario, directory: filepath.Join(o.outputDirectory, t.getDirectoryName())}
	if err := errors.Join(os.RemoveAll(c.getDataPath("")), os.MkdirAll(c.getDataPath(""), 0o750)); err != nil {
		return err
	}
	result := trialResult{Scenario: t.getName()}
	trialErr := c.runTrial(ctx, t.run, &result)
	if trialErr != nil {
		result.Error = trialErr.Error()
	}
	encoded, err := json.Marshal(result)
	return errors.Join(trialErr, err, os.WriteFile(filepath.Join(c.directory, resultFileName), encoded, 0o600))
}
