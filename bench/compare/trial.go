package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"pacelog/internal/loadgen"
)

const (
	// window is the resolution of the latency series. Every phase of a cell starts on a multiple of it.
	window       = time.Second
	workloadName = "bench"
	// appendTimeout outlasts the slowest peer's failover.
	appendTimeout = 20 * time.Second
)

// trial is one run of a cell on a new cluster.
type trial struct {
	*options
	*result
	system  system
	cluster *cluster
	driver  loadgen.Driver
	runner  *loadgen.Runner
}

func runTrial(ctx context.Context, o *options, cores coreList, cell cell, system system, result *result) (err error) {
	runtime.GC() // No trial pays for the garbage of the previous one.
	c, err := newCluster(o, cores, cmp.Or(cell.groupCount, o.groupCount), cell.isLimited)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	t := &trial{options: o, result: result, system: system, cluster: c}
	defer func() {
		cancel()
		if t.runner != nil {
			_, _ = t.runner.Finish(ctx) // Only stops the goroutines, because ctx has ended.
		}
		if err != nil {
			err = fmt.Errorf("%w; log of node 0: %s", err, c.getLogTail())
		}
		err = errors.Join(err, c.close())
	}()
	if err := system.configureNodes(ctx, c); err != nil {
		return err
	}
	for node := range c.commands {
		if err := c.startNode(node); err != nil {
			return err
		}
	}
	if t.driver, err = system.openDriver(ctx, c); err != nil {
		return err
	}
	return cell.measure(t, ctx)
}

// startLoad adds a tailing consumer for the systems that can be read.
func (t *trial) startLoad(ctx context.Context, workloads ...loadgen.Workload) (err error) {
	for index := range workloads {
		workload := &workloads[index]
		workload.Name, workload.Payload, workload.RepeatFile = cmp.Or(workload.Name, workloadName), loadgen.Payload(t.payload), t.repeatsFile
	}
	config := loadgen.Config{Workloads: workloads, Window: window, Timeout: appendTimeout}
	if t.system.getFeatures().includes(hasReads) {
		config.TailCount, config.Verify = 1, t.isVerified
	}
	t.runner, err = loadgen.Start(ctx, t.driver, config)
	return err
}

// waitForWindow waits until the index of the current window is at least index.
func (t *trial) waitForWindow(ctx context.Context, index int) error {
	t.runner.WaitUntil(ctx, time.Duration(index)*window)
	return ctx.Err()
}

func countWindows(duration time.Duration) int { return int((duration + window - 1) / window) }

// reportCollections notes each garbage collection of this process under load, because it counts as the servers' latency.
func (t *trial) reportCollections() {
	var stats debug.GCStats
	debug.ReadGCStats(&stats)
	for _, endTime := range slices.Backward(stats.PauseEnd) {
		if elapsed := t.runner.GetElapsed() - time.Since(endTime); elapsed > 0 {
			t.addNote("generator's garbage collection after %.1f s of load", elapsed.Seconds())
		}
	}
}

// finishLoad waits for outstanding appends and verifies the run. It returns the series of all traffic.
func (t *trial) finishLoad(ctx context.Context) *loadgen.Series {
	t.reportCollections()
	runner := t.runner
	t.runner = nil
	outcome, err := runner.Finish(ctx)
	switch {
	case err != nil:
		t.addNote("not verified: %v", err)
	case outcome.Verification == nil:
	case outcome.Verification.Err() != nil:
		t.addNote("violations: %s", loadgen.FormatCounts(outcome.Verification.Violations))
	default:
		t.addNote("verified")
	}
	return outcome.Series[0]
}
