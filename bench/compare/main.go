// Command compare runs the same cells on pacelog and its peers, alternately, and prints a table of
// all runs. bench/compare.sh builds and starts it; bench/README.md describes the method.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"maps"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/pflag"
)

type options struct {
	systemNames, cellNames         []string
	kafkaSettings                  []string
	runCount, groupCount           int
	nodeCount, coreCount           int
	rate, firstRate, bulkRate      float64
	payload                        string
	warmUp, duration               time.Duration
	downtime, catchUpTimeout       time.Duration
	diskMiB, networkMbit, quotaMiB int64
	generatorMiB, backlogMB        int64
	backlogBatchRecords            int
	repeatsFile                    bool
	isVerified, usesClientZstd     bool
	buildDirectory, dataDirectory  string
	baselinePath, jsonPath         string
	inputPath, plotPrefix          string
}

func parseOptions() (*options, error) {
	o := &options{}
	pflag.StringSliceVar(&o.systemNames, "systems", []string{"pacelog", "kafka-fsync", "kafka", "nats", "dragonboat", "floor"},
		fmt.Sprint("systems, of ", slices.Sorted(maps.Keys(getSystems(o)))))
	pflag.StringSliceVar(&o.cellNames, "cells", []string{"steady"}, fmt.Sprint("cells, of ", slices.Sorted(maps.Keys(cells))))
	pflag.IntVar(&o.runCount, "runs", 3, "runs of each cell and system")
	pflag.IntVar(&o.groupCount, "groups", 200, "groups, each with 20 producers")
	pflag.IntVar(&o.nodeCount, "nodes", maxNodeCount, "nodes, in three racks: 3 or 6")
	pflag.IntVar(&o.coreCount, "cores", 4, "cores of each node; the load generator gets the rest; 0 pins nothing")
	pflag.Float64Var(&o.rate, "rate", 30_000, "appends/s of the cells steady and rack")
	pflag.Float64Var(&o.bulkRate, "bulk-rate", 150_000, "records/s of the cell bulk")
	pflag.BoolVar(&o.usesClientZstd, "client-zstd", false, "compress each batch in the producer; Kafka protocol only")
	pflag.Float64Var(&o.firstRate, "first-rate", 0, "skip the steps of a rate search below this rate")
	pflag.StringVar(&o.payload, "payload", "telemetry", "telemetry, random or file:PATH")
	pflag.BoolVar(&o.repeatsFile, "repeat-file", false, "let a group receive the payload file more than once")
	pflag.DurationVar(&o.warmUp, "warm-up", 20*time.Second, "load before a measurement; a JVM needs about 20s")
	pflag.DurationVar(&o.duration, "duration", 10*time.Second, "measured time of the cells steady, bulk and idle")
	pflag.DurationVar(&o.downtime, "downtime", time.Minute, "time from the kill of a rack to its restart")
	pflag.Int64Var(&o.backlogMB, "backlog-mb", 0, "MB of values that the cell rack writes without limits after --downtime, to shorten a long outage")
	pflag.IntVar(&o.backlogBatchRecords, "backlog-batch", 1, "records in each batch of --backlog-mb")
	pflag.DurationVar(&o.catchUpTimeout, "catch-up-timeout", 90*time.Second, "time after which a catch-up counts as infinite")
	pflag.Int64Var(&o.diskMiB, "disk-mib", 100, "MiB/s of each node's disk in the cell rack")
	pflag.Int64Var(&o.networkMbit, "network-mbit", 1000, "Mbit/s of each node's link in the cell rack")
	pflag.Int64Var(&o.quotaMiB, "kafka-quota-mib", 40, "replication quota of the systems kafka-*quota, in MiB/s per broker")
	pflag.StringSliceVar(&o.kafkaSettings, "kafka-set", nil, "broker settings as NAME=VALUE, which override the tuned ones")
	pflag.Int64Var(&o.generatorMiB, "generator-mib", 8192, "memory at which the load generator collects its garbage; 30,000 appends/s allocate about 50 MiB/s")
	pflag.BoolVar(&o.isVerified, "verify", true, "read everything back after each run")
	pflag.StringVar(&o.buildDirectory, "build-dir", "build", "directory of the built servers")
	pflag.StringVar(&o.dataDirectory, "data-dir", os.TempDir(), "existing directory on the disk under test")
	pflag.StringVar(&o.baselinePath, "baseline", "", "pacelog binary of the system baseline")
	pflag.StringVar(&o.jsonPath, "json", "", "file that receives all results, one JSON object per line")
	pflag.StringVar(&o.inputPath, "from", "", "report the results in this file of --json, and measure nothing")
	pflag.StringVar(&o.plotPrefix, "plot-prefix", "", "write PREFIX<cell>.png for the cell rack and the rate searches")
	pflag.Parse()

	for _, name := range o.systemNames {
		if getSystems(o)[name] == nil {
			return nil, fmt.Errorf("--systems names unknown system %q", name)
		}
	}
	for _, name := range o.cellNames {
		if cells[name].measure == nil {
			return nil, fmt.Errorf("--cells names unknown cell %q", name)
		}
	}
	switch {
	case pflag.NArg() > 0:
		return nil, fmt.Errorf("unexpected argument %q", pflag.Arg(0))
	case slices.Contains(o.systemNames, "baseline") && o.baselinePath == "":
		return nil, errors.New("the system baseline needs --baseline")
	case o.nodeCount != rackCount && o.nodeCount != maxNodeCount:
		return nil, fmt.Errorf("--nodes %d is not %d or %d", o.nodeCount, rackCount, maxNodeCount)
	case o.nodeCount != maxNodeCount && (slices.Contains(o.systemNames, "dragonboat") || slices.Contains(o.systemNames, "floor")):
		return nil, fmt.Errorf("the systems dragonboat and floor need --nodes %d", maxNodeCount)
	case o.backlogMB < 0 || o.backlogBatchRecords < 1:
		return nil, fmt.Errorf("--backlog-mb %d must not be negative, and --backlog-batch %d must be positive", o.backlogMB, o.backlogBatchRecords)
	case o.generatorMiB < 1:
		return nil, fmt.Errorf("--generator-mib %d must be positive", o.generatorMiB)
	case o.runCount < 1 || o.groupCount < 1 || o.duration < window:
		return nil, fmt.Errorf("--runs %d and --groups %d must be positive, and --duration %v at least %v", o.runCount, o.groupCount, o.duration, window)
	}
	return o, nil
}

func main() {
	log.SetFlags(log.Ltime)
	if err := runComparison(); err != nil {
		log.Fatal(err)
	}
}

func runComparison() error {
	o, err := parseOptions()
	if err != nil {
		return err
	}
	var results []*result
	if o.inputPath != "" {
		results, err = readJSON(o.inputPath)
	} else {
		results, err = measureCells(o)
	}
	fmt.Print(formatTable(results))
	return errors.Join(err, writePlots(o.plotPrefix, results))
}

// measureCells also returns the results of failed runs.
func measureCells(o *options) ([]*result, error) {
	cores, err := pinLoadGenerator(o.nodeCount, o.coreCount)
	if err != nil {
		return nil, err
	}
	// A collection counts as the servers' latency; see journal/load-generator.md.
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(o.generatorMiB << 20)
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	var results []*result
	var errs []error
	for run := 1; run <= o.runCount; run++ {
		for _, cellName := range o.cellNames {
			for _, systemName := range o.systemNames {
				cell, system := cells[cellName], getSystems(o)[systemName]
				if ctx.Err() != nil || !system.getFeatures().includes(cell.requiredFeatures) {
					continue
				}
				current := &result{Cell: cellName, System: systemName, Run: run}
				if err := runTrial(ctx, o, cores, cell, system, current); err != nil {
					current.Notes = append(current.Notes, "error: "+err.Error())
					errs = append(errs, fmt.Errorf("run %d of %s on %s failed", run, cellName, systemName))
				}
				log.Print(current)
				results = append(results, current)
				errs = append(errs, writeJSON(o.jsonPath, results))
			}
		}
	}
	return results, errors.Join(errs...)
}
