package main

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"pacelog/internal/loadgen"
	"pacelog/internal/storage/vfs"
)

// cell is one comparison.
type cell struct {
	measure          func(*trial, context.Context) error
	groupCount       int  // 0 selects --groups
	isLimited        bool // by the kernel, to --disk-mib and --network-mbit
	requiredFeatures features
}

var cells = map[string]cell{
	"steady":   {measure: (*trial).measureSteadyState},
	"rack":     {measure: (*trial).measureRackRestart, isLimited: true, requiredFeatures: hasRecovery},
	"idle":     {measure: (*trial).measureIdleNodes, groupCount: 1000, requiredFeatures: hasRecovery},
	"max-rate": {measure: rateSearch{rates: recordRates, limit: loadgen.LatencyTarget}.measure},
	"hot-group": {groupCount: 1, measure: rateSearch{
		rates: recordRates, limit: loadgen.LatencyTarget, workload: loadgen.Workload{KeyCount: 1000, Skew: new(0.0)},
	}.measure},
	"bulk": {measure: (*trial).measureBulkCost, groupCount: 48, requiredFeatures: hasBatches | hasReads},
	"batch": {requiredFeatures: hasBatches, measure: rateSearch{
		rates: batchRates, limit: 500 * time.Millisecond, workload: loadgen.Workload{RecordsPerBatch: 100, MaxPendingBytes: 1 << 30},
	}.measure},
}

var (
	recordRates = []float64{1e3, 2e3, 4e3, 8e3, 15e3, 30e3, 45e3, 60e3, 80e3, 100e3, 130e3, 160e3, 200e3, 250e3, 300e3, 350e3, 400e3, 500e3}
	batchRates  = []float64{25e3, 50e3, 100e3, 150e3, 200e3, 300e3, 450e3, 600e3, 800e3, 1000e3}
)

// runFixedRate returns the outcome of workload, and the servers' usage before and after the time that --duration measures.
func (t *trial) runFixedRate(ctx context.Context, workload loadgen.Workload) (summary loadgen.Summary, before, after usage, err error) {
	first := countWindows(t.warmUp)
	end := first + countWindows(t.duration)
	if err := t.startLoad(ctx, workload); err != nil {
		return summary, before, after, err
	}
	t.runner.StopAt(time.Duration(end) * window)
	var samples [2]usage
	for index, windowIndex := range []int{first, end} {
		err := t.waitForWindow(ctx, windowIndex)
		if err == nil {
			samples[index], err = t.cluster.getUsage()
		}
		if err != nil {
			return summary, before, after, err
		}
	}
	return t.finishLoad(ctx).GetWindows(first, end).GetTotal().Summarize(), samples[0], samples[1], nil
}

func (t *trial) measureSteadyState(ctx context.Context) error {
	summary, before, after, err := t.runFixedRate(ctx, loadgen.Workload{Rate: t.rate})
	if err != nil {
		return err
	}
	t.addMetric("p50_ms", float64(summary.P50))
	t.addMetric("p99_ms", float64(summary.P99))
	t.addMetric("p99.9_ms", float64(summary.P999))
	t.addMetric("cpu_us", 1e6*(after.cpuSeconds-before.cpuSeconds)/float64(summary.AcknowledgedCount))
	t.addMetric("written_kB", 1e-3*(after.writtenBytes-before.writtenBytes)/float64(summary.AcknowledgedCount))
	t.addMetric("rss_MiB", after.peakRSSMiB)
	return nil
}

func (t *trial) measureIdleNodes(ctx context.Context) error {
	var samples [2]usage
	for index, delay := range []time.Duration{t.warmUp, t.duration} {
		err := sleep(ctx, delay)
		if err == nil {
			samples[index], err = t.cluster.getUsage()
		}
		if err != nil {
			return err
		}
	}
	t.addMetric("cpu_percent", 100*(samples[1].cpuSeconds-samples[0].cpuSeconds)/samples[1].time.Sub(samples[0].time).Seconds()/float64(t.nodeCount))
	t.addMetric("rss_MiB", samples[1].peakRSSMiB)
	return nil
}

// getP99 is infinite if the generator is so late that it has issued nothing of the last window.
func getP99(series *loadgen.Series, first, end int) figure {
	if series.GetWindows(end-1, end).GetTotal().ScheduledCount == 0 {
		return figure(math.Inf(1))
	}
	return figure(series.GetWindows(first, end).GetTotal().GetQuantile(0.99))
}

// rateSearch finds the highest of rates whose p99 is within limit. The search ends after two
// failures in a row, so that one pause of the machine does not decide it.
type rateSearch struct {
	rates    []float64
	limit    time.Duration
	workload loadgen.Workload
}

const (
	// stepWindowCount includes a first window that is not measured.
	stepWindowCount = 4
	// compilerWarmUpRate makes a JVM compile its request path.
	compilerWarmUpRate = 20_000
	minFreeBytes       = 15 << 30
)

func (s rateSearch) measure(t *trial, ctx context.Context) error { //nolint:revive // The signature is that of a method of trial.
	rates := slices.DeleteFunc(slices.Clone(s.rates), func(rate float64) bool { return rate < t.firstRate })
	if len(rates) == 0 {
		return errors.New("--first-rate is above every step")
	}
	// The change never happens. It sizes the generator for the highest rate.
	s.workload.RateChanges = []loadgen.RateChange{{At: 24 * time.Hour, Rate: slices.Max(rates)}}
	s.workload.Rate = rates[0]
	index := 2
	if t.system.getFeatures().includes(hasCompiler) {
		s.workload.Rate, index = max(rates[0], compilerWarmUpRate), countWindows(t.warmUp)
	}
	if err := t.startLoad(ctx, s.workload); err != nil {
		return err
	}
	if err := t.waitForWindow(ctx, index); err != nil {
		return err
	}
	if s.workload.Rate > rates[0] {
		var err error
		if index, err = s.waitForRecovery(ctx, t, rates[0], index); err != nil {
			return err
		}
	}
	bestRate, failureCount := 0.0, 0
	for _, rate := range rates {
		if freeBytes, _, err := vfs.NewOS().GetSpace(t.cluster.directory); err != nil || freeBytes < minFreeBytes {
			t.addNote("stopped for lack of disk space")
			break
		}
		if _, err := t.runner.SetRate(workloadName, rate); err != nil {
			return err
		}
		index += stepWindowCount
		startUsage, startErr := t.cluster.getUsage()
		p99, err := s.measureP99(ctx, t, index-stepWindowCount+1, index)
		endUsage, endErr := t.cluster.getUsage()
		if err := errors.Join(err, startErr, endErr); err != nil {
			return err
		}
		t.addNote("%vk:%v (%s)", figure(rate/1e3), p99, endUsage.formatCores(startUsage))
		t.Curve = append(t.Curve, point{figure(rate), p99})
		if failureCount++; s.isWithinLimit(p99) {
			bestRate, failureCount = rate, 0
		} else if failureCount == 2 {
			break
		}
	}
	t.addMetric("records_per_s", bestRate)
	if t.isVerified && t.system.getFeatures().includes(hasReads) {
		t.finishLoad(ctx)
	} else {
		t.reportCollections()
	}
	return nil
}

func (s rateSearch) isWithinLimit(p99 figure) bool { return p99 <= figure(loadgen.ToMillis(s.limit)) }

// measureP99 waits for the windows from first to end. Appends that are unfinished after that wait count as
// infinite, and are above the limit anyway.
func (s rateSearch) measureP99(ctx context.Context, t *trial, first, end int) (figure, error) {
	if !t.runner.WaitUntil(ctx, time.Duration(end)*window+s.limit+100*time.Millisecond) {
		return 0, ctx.Err()
	}
	return getP99(t.runner.GetResult().Series[0], first, end), nil
}

// waitForRecovery lowers the load to rate, and returns the index of the first window that the backlog of
// an overloading warm-up no longer affects. That backlog ends within appendTimeout.
func (s rateSearch) waitForRecovery(ctx context.Context, t *trial, rate float64, index int) (int, error) {
	if _, err := t.runner.SetRate(workloadName, rate); err != nil {
		return 0, err
	}
	for end := index + countWindows(appendTimeout); index < end; index++ {
		if p99, err := s.measureP99(ctx, t, index, index+1); err != nil || s.isWithinLimit(p99) {
			return index + 1, err
		}
	}
	return index, nil
}
