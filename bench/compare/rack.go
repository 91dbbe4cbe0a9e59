package main

import (
	"context"
	"errors"
	"math"
	"slices"
	"syscall"
	"time"

	"pacelog/internal/loadgen"
)

const (
	// reportWindowCount is the number of windows in each reported p99.
	reportWindowCount   = 5
	backlogWorkloadName = "backlog"
	// startupBytes is more than a node receives before it replicates records.
	startupBytes = 2 << 20
)

func (t *trial) measureRackRestart(ctx context.Context) error {
	rack := t.cluster.listRackNodes()
	killIndex := countWindows(t.warmUp) + reportWindowCount
	restartIndex := killIndex + countWindows(t.downtime)
	workloads := []loadgen.Workload{{Rate: t.rate}}
	if t.backlogMB > 0 {
		// Kafka serves one request of a connection at a time, so with skewed keys one producer would bound the rate.
		workloads = append(workloads, loadgen.Workload{
			Name: backlogWorkloadName, Skew: new(0.0), SharesClients: true, RecordsPerBatch: t.backlogBatchRecords, MaxPendingBytes: 8 << 20,
		})
	}
	if err := t.startLoad(ctx, workloads...); err != nil {
		return err
	}
	if err := t.waitForWindow(ctx, killIndex); err != nil {
		return err
	}
	t.cluster.killNodes(rack...)
	if err := t.waitForWindow(ctx, restartIndex); err != nil {
		return err
	}
	if t.backlogMB > 0 {
		if err := t.writeBacklog(ctx); err != nil {
			return err
		}
		restartIndex = countWindows(t.runner.GetElapsed()) + 1 + reportWindowCount
		if err := t.waitForWindow(ctx, restartIndex); err != nil {
			return err
		}
	}
	if err := t.restartNodes(ctx, rack); err != nil {
		return err
	}
	endIndex := restartIndex + ((int(t.runner.GetElapsed()/window)-restartIndex)/reportWindowCount+1)*reportWindowCount
	t.runner.StopAt(time.Duration(endIndex) * window)
	if err := t.waitForWindow(ctx, endIndex); err != nil {
		return err
	}
	consumed, err := t.cluster.getUsage()
	if err != nil {
		return err
	}
	series := t.finishLoad(ctx)
	var windowP99s []figure
	for index := restartIndex; index < endIndex; index += reportWindowCount {
		windowP99s = append(windowP99s, getP99(series, index, index+reportWindowCount))
	}
	firstIndex := killIndex - reportWindowCount
	if t.backlogMB > 0 {
		firstIndex = restartIndex - reportWindowCount // The windows of writeBacklog have no measured appends.
	}
	for index := firstIndex; index < endIndex; index++ {
		t.Curve = append(t.Curve, point{figure(index - restartIndex), getP99(series, index, index+1)})
	}
	t.addNote("p99 per 5 s %v", windowP99s)
	t.addMetric("worst_p99_ms", float64(slices.Max(windowP99s)))
	t.addMetric("p99.9_ms", float64(series.GetWindows(restartIndex, endIndex).GetTotal().GetQuantile(0.999)))
	t.addMetric("p99_before_ms", float64(getP99(series, killIndex-reportWindowCount, killIndex-1)))
	t.addMetric("p99_down_ms", float64(getP99(series, restartIndex-reportWindowCount, restartIndex)))
	t.addMetric("rss_MiB", consumed.peakRSSMiB)
	return nil
}

// writeBacklog suspends the live load and the limits while it writes --backlog-mb.
func (t *trial) writeBacklog(ctx context.Context) error {
	startTime := time.Now()
	rate, err := t.runner.SetRate(workloadName, 0)
	if err = errors.Join(err, t.cluster.setLimitsLifted(ctx, true)); err != nil {
		return err
	}
	if err := t.runner.Preload(ctx, backlogWorkloadName, t.backlogMB*1e6); err != nil {
		return err
	}
	syscall.Sync() // The writeback of the backlog must not compete with the catch-up.
	t.addNote("backlog written in %.0f s", time.Since(startTime).Seconds())
	if err := t.cluster.setLimitsLifted(ctx, false); err != nil {
		return err
	}
	_, err = t.runner.SetRate(workloadName, rate)
	return err
}

// restartNodes returns when nodes are in step, or after --catch-up-timeout.
func (t *trial) restartNodes(ctx context.Context, nodes []int) error {
	initialBytes, err := t.cluster.getReceivedBytes(nodes)
	if err != nil {
		return err
	}
	restartTime := time.Now()
	for _, node := range nodes {
		if err := t.cluster.startNode(node); err != nil {
			return err
		}
	}
	var inStepSeconds, startupSeconds float64
	var bytesPerNode uint64
	err = waitUntil(ctx, t.catchUpTimeout, func(ctx context.Context) error {
		// The time is that of the start of the successful check, which may itself wait for maxLag.
		inStepSeconds = time.Since(restartTime).Seconds()
		receivedBytes, err := t.cluster.getReceivedBytes(nodes)
		if err != nil {
			return err
		}
		if bytesPerNode < startupBytes {
			startupSeconds = inStepSeconds
		}
		bytesPerNode = (receivedBytes - initialBytes) / uint64(len(nodes))
		return t.system.checkInStep(ctx, t.cluster, nodes)
	})
	if err != nil {
		inStepSeconds = math.Inf(1)
		t.addNote("not in step after %v: %v", t.catchUpTimeout, err)
	}
	t.addMetric("in_step_s", inStepSeconds)
	t.addMetric("startup_s", startupSeconds)
	t.addMetric("received_MB", float64(bytesPerNode)/1e6)
	return nil
}
