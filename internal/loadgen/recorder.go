package loadgen

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"
)

// seriesRecorder collects the windows of one selection. An append belongs to the window in which it
// was scheduled.
type seriesRecorder struct {
	name     string
	groups   []bool // nil selects all
	workload int    // negative selects all
	window   time.Duration

	mutex   sync.Mutex
	windows []*Distribution
}

func (s *seriesRecorder) includes(workload, group int) bool {
	return (s.groups == nil || s.groups[group]) && (s.workload < 0 || s.workload == workload)
}

func (s *seriesRecorder) update(scheduled time.Duration, apply func(*Distribution)) {
	index := int(scheduled / s.window)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.windows) <= index {
		s.windows = append(s.windows, newDistribution())
	}
	apply(s.windows[index])
}

// getWindow returns a copy, which is empty if nothing was scheduled.
func (s *seriesRecorder) getWindow(index int) *Distribution {
	copied := newDistribution()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index < len(s.windows) {
		copied.add(s.windows[index])
	}
	return copied
}

func (s *seriesRecorder) getSeries() *Series {
	s.mutex.Lock()
	windowCount := len(s.windows)
	s.mutex.Unlock()
	series := &Series{Name: s.name}
	for index := range windowCount {
		series.Windows = append(series.Windows, s.getWindow(index))
	}
	return series
}

// gapRecorder finds the longest time during which a group had an append outstanding and acknowledged
// nothing. The time between the appends of a quiet group is not a gap.
type gapRecorder struct {
	mutex               sync.Mutex
	lastAcknowledgement time.Duration
	outstandingCount    int64
	isWaiting           bool
	waitStart           time.Duration
	longest             Gap
}

func (g *gapRecorder) startWait(scheduled time.Duration) {
	if !g.isWaiting {
		g.isWaiting, g.waitStart = true, max(scheduled, g.lastAcknowledgement)
	}
}

func (g *gapRecorder) getLongest(now time.Duration) Gap {
	if g.isWaiting && now-g.waitStart > g.longest.Length {
		return Gap{Group: g.longest.Group, Start: g.waitStart, Length: now - g.waitStart}
	}
	return g.longest
}

type recorder struct {
	window           time.Duration
	series           []*seriesRecorder
	delivery         seriesRecorder
	lag              seriesRecorder
	gaps             []gapRecorder
	mergedCount      atomic.Int64
	replayedBytes    atomic.Int64
	replayErrorCount atomic.Int64

	retryMutex sync.Mutex
	retries    map[string]int64
}

func newRecorder(config *Config, groupCount int) *recorder {
	r := &recorder{window: config.Window, gaps: make([]gapRecorder, groupCount), retries: map[string]int64{}}
	r.delivery.name, r.delivery.window = "delivery", config.Window
	r.lag.name, r.lag.window = "generator_lag", config.Window
	for group := range r.gaps {
		r.gaps[group].longest.Group = group
	}
	for _, selection := range append([]Selection{{Name: "all"}}, config.Selections...) {
		series := &seriesRecorder{name: selection.Name, workload: -1, window: config.Window}
		if selection.Groups != nil {
			series.groups = make([]bool, groupCount)
			for _, group := range selection.Groups {
				series.groups[group] = true
			}
		}
		for index, workload := range config.Workloads {
			if workload.Name == selection.Workload {
				series.workload = index
			}
		}
		r.series = append(r.series, series)
	}
	return r
}

func (r *recorder) update(workload, group int, scheduled time.Duration, apply func(*Distribution)) {
	for _, series := range r.series {
		if series.includes(workload, group) {
			series.update(scheduled, apply)
		}
	}
}

func (r *recorder) recordSchedule(workload, group, recordCount int, scheduled time.Duration, isShed bool) {
	r.update(workload, group, scheduled, func(window *Distribution) {
		window.ScheduledCount += int64(recordCount)
		if isShed {
			window.ShedCount += int64(recordCount)
		}
	})
	if isShed {
		return
	}
	gap := &r.gaps[group]
	gap.mutex.Lock()
	defer gap.mutex.Unlock()
	gap.outstandingCount++
	gap.startWait(scheduled)
}

func (r *recorder) recordAcknowledgement(workload, group, recordCount int, scheduled, now time.Duration) {
	r.update(workload, group, scheduled, func(window *Distribution) { window.record(now-scheduled, recordCount) })
	gap := &r.gaps[group]
	gap.mutex.Lock()
	defer gap.mutex.Unlock()
	gap.longest = gap.getLongest(now)
	gap.outstandingCount--
	gap.lastAcknowledgement, gap.waitStart, gap.isWaiting = now, now, gap.outstandingCount > 0
}

// recordFailure leaves the group waiting: only an acknowledgement ends a gap.
func (r *recorder) recordFailure(group int) {
	gap := &r.gaps[group]
	gap.mutex.Lock()
	defer gap.mutex.Unlock()
	gap.outstandingCount--
}

func (r *recorder) recordRetry(workload, group, recordCount int, scheduled time.Duration, cause string, isRefusal bool) {
	if isRefusal {
		r.update(workload, group, scheduled, func(window *Distribution) { window.RefusalCount += int64(recordCount) })
	}
	r.retryMutex.Lock()
	defer r.retryMutex.Unlock()
	r.retries[cause] += int64(recordCount)
}

func (r *recorder) recordDelivery(scheduled, now time.Duration) {
	r.delivery.recordDelay(scheduled, now)
}

func (s *seriesRecorder) recordDelay(scheduled, now time.Duration) {
	s.update(scheduled, func(window *Distribution) {
		window.ScheduledCount++
		window.record(now-scheduled, 1)
	})
}

func (r *recorder) recordReplay(_ int, _ int64, record Record) {
	r.replayedBytes.Add(int64(len(record.Value)))
}

func (r *recorder) getResult(startTime time.Time, duration time.Duration) *Result {
	result := &Result{
		Version: resultVersion, StartTime: startTime, Duration: duration, Window: r.window,
		Delivery: r.delivery.getSeries(), GeneratorLag: *r.lag.getSeries(), MergedCount: r.mergedCount.Load(),
		ReplayedBytes: r.replayedBytes.Load(), ReplayErrorCount: r.replayErrorCount.Load(),
	}
	for _, series := range r.series {
		result.Series = append(result.Series, series.getSeries())
	}
	for group := range r.gaps {
		gap := &r.gaps[group]
		gap.mutex.Lock()
		if longest := gap.getLongest(duration); longest.Length > 0 {
			result.Gaps = append(result.Gaps, longest)
		}
		gap.mutex.Unlock()
	}
	r.retryMutex.Lock()
	defer r.retryMutex.Unlock()
	result.Retries = maps.Clone(r.retries)
	return result
}
