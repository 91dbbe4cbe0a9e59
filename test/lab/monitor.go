package lab

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"sync"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/retry"
)

const (
	sampleInterval = 250 * time.Millisecond
	// recoveryPollInterval is the resolution of the times until a restarted node counts and is in step.
	recoveryPollInterval = 25 * time.Millisecond
	// replicaPollInterval spaces the large reports that carry a node's elections.
	replicaPollInterval = 2 * time.Second
)

type election struct {
	group ids.Group
	term  uint64
}

// observations is what the monitors collect, under the experiment's mutex.
type observations struct {
	affectedCount        int
	backlog              []BacklogSample
	progress             []progressSample
	hostBusyShares       []float64 // of all cores, by window
	peakInflightBytes    map[ids.Node]int64
	elections            map[election]node.LeaderChange
	departures           map[int]departure // by node
	preloadedBytes       int64
	peakUncompactedBytes int64
	recoveries           []*Recovery
}

func newObservations() observations {
	return observations{peakInflightBytes: map[ids.Node]int64{}, elections: map[election]node.LeaderChange{}, departures: map[int]departure{}}
}

func (e *experiment) startMonitors(ctx context.Context, monitors *sync.WaitGroup) {
	e.collectLeaderChanges(ctx)
	for _, m := range e.members {
		monitors.Go(func() { e.monitorNode(ctx, m) })
		if e.options.CaptureProfiles {
			monitors.Go(func() { m.captureProfiles(ctx, e.httpClient, e.options.OutputDirectory, e.runner.GetElapsed) })
		}
	}
	monitors.Go(func() {
		for retry.Sleep(ctx, sampleInterval) {
			sample := BacklogSample{Seconds: e.runner.GetElapsed().Seconds(), RemainingBytes: e.getRemainingBytes()}
			e.mutex.Lock()
			e.backlog = append(e.backlog, sample)
			e.mutex.Unlock()
		}
	})
	monitors.Go(func() { e.printProgress(ctx) })
	monitors.Go(func() { e.monitorHost(ctx) })
	monitors.Go(func() { e.monitorProgress(ctx) })
}

func (e *experiment) monitorHost(ctx context.Context) {
	var previousBusy, previousTotal int64
	for index, isRunning := 0, true; isRunning; index++ {
		isRunning = e.runner.WaitUntil(ctx, time.Duration(index)*e.scenario.Window)
		busy, total, err := readHostTicks()
		if err != nil {
			e.abort(fmt.Errorf("read the host's CPU use: %w", err))
			return
		}
		if index > 0 && total > previousTotal {
			e.hostBusyShares = append(e.hostBusyShares, float64(busy-previousBusy)/float64(total-previousTotal))
		}
		previousBusy, previousTotal = busy, total
	}
}

func (e *experiment) getRemainingBytes() (total int64) {
	for _, m := range e.members {
		if report := m.report.Load(); report != nil && m.shouldRun.Load() {
			total += report.CatchUp.RemainingBytes
		}
	}
	return total
}

// printProgress prints each window half a window after its end, when most of its appends have an outcome.
func (e *experiment) printProgress(ctx context.Context) {
	window := e.scenario.Window
	for index := 0; e.runner.WaitUntil(ctx, time.Duration(index+1)*window+window/2); index++ {
		summary := e.runner.GetWindow(index).Summarize()
		e.mutex.Lock()
		fmt.Fprintf(e.options.Progress, "%7.1f s  %6.0f appends/s  p50 %v  p99 %v  max %v ms  backlog now %.0f MB\n", (time.Duration(index) * window).Seconds(),
			float64(summary.AcknowledgedCount)/window.Seconds(), summary.P50, summary.P99, summary.Max, float64(e.getRemainingBytes())/1e6)
		e.mutex.Unlock()
	}
}

func (e *experiment) monitorNode(ctx context.Context, m *member) {
	var sampleTime, replicaTime time.Time
	var collectedWinCount int64
	for retry.Sleep(ctx, recoveryPollInterval) {
		if err := m.checkExit(); err != nil {
			e.abort(err)
		}
		previous := m.report.Load()
		if previous == nil {
			collectedWinCount = 0
		}
		if !m.isResponsive() || previous != nil && !e.isRecoveryImminent(m, previous) && time.Since(sampleTime) < sampleInterval {
			continue
		}
		sampleTime = time.Now()
		m.sampleUsage()
		includeReplicas := previous != nil && getWinCount(previous) != collectedWinCount && time.Since(replicaTime) > replicaPollInterval
		report, err := m.getReport(ctx, includeReplicas)
		if err != nil {
			continue
		}
		if includeReplicas {
			collectedWinCount, replicaTime = getWinCount(report), time.Now()
		}
		e.observeReport(m, report)
		e.logReport(report)
	}
}

// logReport adds a line to the timeline of the nodes' own reports.
func (e *experiment) logReport(report *node.Report) {
	line := struct {
		Seconds float64 `json:"seconds"`
		node.Report
	}{e.runner.GetElapsed().Seconds(), *report}
	line.Replicas = nil
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if err := json.NewEncoder(e.timeline).Encode(line); err != nil {
		e.abort(fmt.Errorf("write the nodes' timeline: %w", err))
	}
}

func getWinCount(report *node.Report) (total int64) {
	for _, count := range report.Counters.LeaderChanges {
		total += count
	}
	return total
}

func (e *experiment) collectLeaderChanges(ctx context.Context) {
	e.visitReplicaReports(ctx, e.observeReport)
}

// visitReplicaReports calls visit, concurrently, with the report of each node that answers, replicas included.
func (e *experiment) visitReplicaReports(ctx context.Context, visit func(*member, *node.Report)) {
	var calls sync.WaitGroup
	for _, m := range e.members {
		calls.Go(func() {
			if !m.isResponsive() {
				return
			}
			if report, err := m.getReport(ctx, true); err == nil {
				visit(m, report)
			}
		})
	}
	calls.Wait()
}

func (e *experiment) observeReport(m *member, report *node.Report) {
	if !m.shouldRun.Load() {
		return // the answer of a process that has been stopped since
	}
	m.report.Store(report)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.peakInflightBytes[m.ID] = max(e.peakInflightBytes[m.ID], report.CatchUp.PeakInflightBytes)
	e.peakUncompactedBytes = max(e.peakUncompactedBytes, report.MaxUncompactedBytes)
	for _, replica := range report.Replicas {
		for _, change := range replica.LeaderChanges {
			key := election{replica.Group, change.Term}
			// The winner's record has the time at which it began to lead.
			if _, isKnown := e.elections[key]; replica.Group != ids.MetadataGroup && (!isKnown || change.Leader == m.ID) {
				e.elections[key] = change
			}
		}
	}
	if returning := e.findReturningNode(m); returning != nil {
		returning.observe(report, e.runner.GetElapsed())
	}
}

// cost is the resource use of all nodes, and of the lab's own process.
type cost struct {
	NodeCPUTime, LabCPUTime            time.Duration
	ReadBytes, WrittenBytes, SyncCount int64
}

func (c cost) subtract(other cost) cost {
	return cost{
		c.NodeCPUTime - other.NodeCPUTime, c.LabCPUTime - other.LabCPUTime,
		c.ReadBytes - other.ReadBytes, c.WrittenBytes - other.WrittenBytes, c.SyncCount - other.SyncCount,
	}
}

func (e *experiment) getCost() (total cost) {
	for _, usage := range e.getNodeUsage() {
		total.NodeCPUTime += usage.cpuTime
		total.ReadBytes += usage.DiskReadBytes
		total.WrittenBytes += usage.DiskWrittenBytes
		total.SyncCount += usage.SyncCount
	}
	total.LabCPUTime, _ = readCPUTime(os.Getpid()) // a process can read its own clock
	return total
}

// excludeCost leaves everything since before out of the report.
func (e *experiment) excludeCost(before cost) {
	now := e.getCost()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.excludedCost = e.excludedCost.subtract(before.subtract(now))
}

func (e *experiment) getNodeUsage() (nodes []NodeUsage) {
	for _, m := range e.members {
		disk, err := e.hardware.getUsage(int(m.ID))
		if err != nil {
			e.abort(fmt.Errorf("read the disk counters of node %d: %w", m.ID, err))
		}
		usage := NodeUsage{
			Node: m.ID, DiskReadBytes: disk.ReadBytes, DiskWrittenBytes: disk.WrittenBytes, SyncCount: disk.SyncCount,
			HostExcessSeconds: disk.HostExcess.Seconds(), MaxHostExcessSeconds: disk.MaxHostExcess.Seconds(), Report: m.report.Load(),
		}
		usage.cpuTime, usage.PeakRSSBytes = m.getUsage()
		usage.CPUSeconds = usage.cpuTime.Seconds()
		if usage.Report != nil {
			usage.Report = new(*usage.Report)
			usage.Report.Replicas = nil
		}
		nodes = append(nodes, usage)
	}
	return nodes
}
