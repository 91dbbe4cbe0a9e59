package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/loadgen"
	"pacelog/internal/loadgen/kafkadriver"
	"pacelog/internal/localcluster"
	"pacelog/internal/retry"
)

const (
	demoNodeCount   = 6
	demoGroupCount  = 60
	demoTopic       = "demo-telemetry"
	demoRack        = "rack-3"
	demoRatePerCore = 500
	maxDemoRate     = 8000
	demoRetainBytes = 128 << 10

	demoWindow = 2 * time.Second
	// Each event follows the end of a window closely, so that it is printed between the right rows.
	demoKillTime    = 8300 * time.Millisecond
	demoCompactTime = 24300 * time.Millisecond
	demoRestartTime = 32300 * time.Millisecond
	demoRowFormat   = "%5v %10v %8v %8v %9v %9v  %v\n"
)

// demo kills and restarts a rack under load.
type demo struct {
	*session
	rack   []*localcluster.Node
	runner *loadgen.Runner
	mutex  sync.Mutex // of standard output

	restartTime, inStepTime time.Duration
}

func runDemo(s *session, cluster *localcluster.Cluster) error {
	request := api.CreateTopicRequest{Name: demoTopic, GroupCount: demoGroupCount, Config: map[string]string{controller.CleanupPolicySetting: "compact"}}
	if _, err := s.client.CreateTopic(s.ctx, request); err != nil {
		return err
	}
	driver, err := kafkadriver.Open(s.ctx, kafkadriver.Config{Seeds: cluster.GetKafkaAddresses(), Topic: demoTopic, TrustNotLeader: true})
	if err != nil {
		return err
	}
	defer driver.Close()
	rate := min(demoRatePerCore*runtime.GOMAXPROCS(0), maxDemoRate)
	d := &demo{session: s, rack: cluster.GetRack(demoRack)}
	d.runner, err = loadgen.Start(s.ctx, driver, loadgen.Config{
		Workloads: []loadgen.Workload{{Rate: float64(rate), ClientCount: 50}},
		Window:    demoWindow, TailCount: 1, Verify: true, IsCompacted: true,
	})
	if err != nil {
		return err
	}
	d.printf("Trucks send %s of 1 KB per second into %d groups of 3 replicas; one consumer tails.\n\n", formatCount(rate, "record"), demoGroupCount)
	d.printf(demoRowFormat, "TIME", "APPENDS/S", "P50 MS", "P99 MS", "NODES UP", "IN STEP", "CATCHING UP")

	progressCtx, stopProgress := context.WithCancel(s.ctx)
	var progress sync.WaitGroup
	progress.Go(func() { d.printProgress(progressCtx) })
	err = d.runSchedule()
	stopProgress()
	progress.Wait()
	if err == nil {
		d.printf("\nReading every record back and comparing the replicas.\n\n")
	}
	result, finishErr := d.runner.Finish(s.ctx)
	if err := errors.Join(err, finishErr); err != nil {
		return err
	}
	verification, err := s.verifyCluster("")
	if err != nil {
		return err
	}
	return d.printSummary(result, verification)
}

func (d *demo) printf(format string, arguments ...any) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	fmt.Fprintf(d.command.OutOrStdout(), format, arguments...)
}

func (d *demo) runSchedule() error {
	if !d.runner.WaitUntil(d.ctx, demoKillTime) {
		return d.ctx.Err()
	}
	for _, node := range d.rack {
		node.Kill()
	}
	d.printf("      -- killed %s with SIGKILL\n", demoRack)

	if !d.runner.WaitUntil(d.ctx, demoCompactTime) {
		return d.ctx.Err()
	}
	if _, err := d.client.CompactTopic(d.ctx, demoTopic, api.CompactRequest{RetainBytes: new(int64(demoRetainBytes))}); err != nil {
		return err
	}
	d.printf("      -- compacted part of what %s missed\n", demoRack)

	if !d.runner.WaitUntil(d.ctx, demoRestartTime) {
		return d.ctx.Err()
	}
	d.printf("      -- restarting %s\n", demoRack)
	d.restartTime = d.runner.GetElapsed()
	if err := localcluster.StartNodes(d.ctx, d.rack...); err != nil {
		return err
	}
	err := d.waitUntil(devStartTimeout, func() (string, error) {
		list, err := d.client.ListNodes(d.ctx)
		if err != nil {
			return "", err
		}
		if index := slices.IndexFunc(list.Nodes, func(node api.Node) bool { return !node.IsReady }); index >= 0 {
			return fmt.Sprintf("node %d is not in step", list.Nodes[index].ID), nil
		}
		return "", nil
	})
	if err != nil {
		return err
	}
	d.inStepTime = d.runner.GetElapsed()
	d.printf("      -- every replica is in step\n")
	d.runner.WaitUntil(d.ctx, d.inStepTime+3*demoWindow)
	return d.ctx.Err()
}

// printProgress prints a row for each window of the load.
func (d *demo) printProgress(ctx context.Context) {
	for index := 0; d.runner.WaitUntil(ctx, time.Duration(index+1)*demoWindow); index++ {
		nodesUp, inStep, catchUp := "?", "?", "?"
		if status, err := d.client.GetStatus(ctx); err == nil {
			var aliveCount, inStepCount, placedCount int
			for _, node := range status.Nodes {
				placedCount += node.PlacedCount + 1 // and the metadata replica
				inStepCount += node.InStepCount
				if node.IsAlive {
					aliveCount++
				}
			}
			nodesUp, inStep = fmt.Sprintf("%d/%d", aliveCount, len(status.Nodes)), fmt.Sprintf("%d/%d", inStepCount, placedCount)
			catchUp = formatCatchUp(status.CatchUp)
		}
		// An append without an outcome counts as failed, so the row waits for the window's last ones.
		var summary loadgen.Summary
		for deadline := time.Now().Add(demoWindow); retry.Sleep(ctx, 20*time.Millisecond); {
			summary = d.runner.GetResult().Series[0].GetWindows(index, index+1).GetTotal().Summarize()
			if summary.FailedCount == 0 || time.Now().After(deadline) {
				break
			}
		}
		if ctx.Err() == nil {
			d.printf(demoRowFormat, time.Duration(index+1)*demoWindow, summary.AcknowledgedCount/int64(demoWindow/time.Second), summary.P50, summary.P99, nodesUp, inStep, catchUp)
		}
	}
}

func (d *demo) printSummary(result *loadgen.Result, replicas *api.Verification) error {
	var receivedBytes, snapshotBytes int64
	for _, node := range d.rack {
		report, err := d.client.GetNodeReport(d.ctx, node.ID, false)
		if err != nil {
			return err
		}
		receivedBytes += report.CatchUp.ReceivedBytes
		snapshotBytes += report.CatchUp.SnapshotBytes
	}
	series := result.Series[0]
	total := series.GetTotal().Summarize()
	catchUp := series.GetWindows(int(d.restartTime/demoWindow), int(d.inStepTime/demoWindow)+1)
	failure := result.Verification.Err()
	records := "none lost, duplicated or reordered"
	if failure != nil {
		records = failure.Error()
	}
	if !replicas.IsEqual || !replicas.IsComplete {
		failure = errors.Join(failure, errors.New("the replicas were not found equal"))
	}
	if total.FailedCount > 0 {
		failure = errors.Join(failure, fmt.Errorf("%s not acknowledged", formatCount(total.FailedCount, "append")))
	}
	return errors.Join(failure, d.print(nil, func(w io.Writer) {
		writeRow(w, "Restart to in step", fmt.Sprintf("%.1f s; fetched %s, of which %s were snapshot records", (d.inStepTime-d.restartTime).Seconds(), formatBytes(receivedBytes), formatBytes(snapshotBytes)))
		writeRow(w, "p99 during catch-up", fmt.Sprintf("%v ms in the worst %s window (target: %s)", catchUp.GetWorstP99(), demoWindow, loadgen.LatencyTarget))
		writeRow(w, "", fmt.Sprintf("all nodes and the load share this machine's %s and one disk", formatCount(runtime.NumCPU(), "core")))
		writeRow(w, "Whole run", fmt.Sprintf("p99 %v ms, maximum %v ms, %s above %s", total.P99, total.Max, formatCount(total.AboveTargetCount, "append"), loadgen.LatencyTarget))
		writeRow(w, "Records", fmt.Sprintf("%s acknowledged, %d failed; %s", humanize.Comma(total.AcknowledgedCount), total.FailedCount, records))
		fmt.Fprint(w, "Replicas\t")
		renderVerification(w, replicas)
		if failure == nil {
			fmt.Fprintln(w, "\nVERIFIED")
		}
	}))
}
