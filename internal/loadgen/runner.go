package loadgen

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"pacelog/internal/loadgen/hrtimer"
	"pacelog/internal/retry"
)

const (
	// ratePerGenerator leaves a generator mostly idle even on a busy host, where an append and its system call cost it 30 µs.
	ratePerGenerator = 10_000
	maxWorkloadCount = 256
	pollInterval     = 5 * time.Millisecond
)

// Runner is a run in progress.
type Runner struct {
	config       Config
	driver       Driver
	run          uint32 // distinguishes this run's records from all others in the topic
	startTime    time.Time
	stopTime     atomic.Int64 // since startTime
	startOffsets []int64
	sources      []*source
	recorder     *recorder
	verifier     *verifier      // nil unless config.Verify
	fileCursors  []*fileCursors // by workload; nil for a generated payload
	// exhaustion is the error of the first group that reached the end of a payload file.
	exhaustion atomic.Pointer[error]
	// See Progress. All cores change them, so they share no cache line with what those only read.
	_                               cpu.CacheLinePad
	pendingBytes, acknowledgedBytes atomic.Int64
	_                               cpu.CacheLinePad
	// unmeasuredCounts has the pending appends of preloads, by stream.
	unmeasuredCounts []atomic.Int32

	generators    sync.WaitGroup
	rateTimers    []*time.Timer
	tails         []*consumer
	replayMutex   sync.Mutex
	replayCancels []context.CancelFunc
	replays       sync.WaitGroup
}

// Run generates load for duration, or until ctx ends, and returns the verified result.
func Run(ctx context.Context, driver Driver, config Config, duration time.Duration) (*Result, error) {
	runner, err := Start(ctx, driver, config)
	if err != nil {
		return nil, err
	}
	runner.StopAt(duration)
	runner.WaitUntil(ctx, duration)
	return runner.Finish(ctx)
}

// Start prepares the driver and starts the schedule. The caller must call Finish or Close before it closes the driver.
func Start(ctx context.Context, driver Driver, config Config) (*Runner, error) {
	config, err := config.withDefaults(driver.GetGroupCount())
	if err != nil {
		return nil, err
	}
	if len(config.Workloads) > maxWorkloadCount {
		return nil, fmt.Errorf("workload count %d is above %d", len(config.Workloads), maxWorkloadCount)
	}
	config.Seed = cmp.Or(config.Seed, rand.Uint64())
	r := &Runner{config: config, driver: driver, run: rand.Uint32()}
	r.stopTime.Store(math.MaxInt64)
	r.fileCursors = newFileCursors(config.Workloads, r.run, driver.GetGroupCount())
	for index := range config.Workloads {
		r.sources = append(r.sources, newSource(r, index, r.getGeneratorCount(&config.Workloads[index])))
	}
	streams := r.assignStreams()
	r.unmeasuredCounts = make([]atomic.Int32, len(streams))
	if err := driver.Prepare(ctx, streams); err != nil {
		return nil, fmt.Errorf("prepare producers: %w", err)
	}
	if r.startOffsets, err = driver.GetEndOffsets(ctx); err != nil {
		return nil, fmt.Errorf("get end offsets: %w", err)
	}
	r.startTime = time.Now()
	if !config.StartTime.IsZero() {
		wait := config.StartTime.Sub(r.startTime)
		if wait < 0 {
			return nil, fmt.Errorf("start time %s passed %v before the setup was complete",
				config.StartTime.Format(time.RFC3339), -wait.Round(time.Millisecond))
		}
		r.startTime = r.startTime.Add(wait) // keeps the monotonic reading
	}
	r.recorder = newRecorder(&r.config, driver.GetGroupCount())
	if config.Verify {
		r.verifier = newVerifier(&r.config, r.run, r.startOffsets, r.fileCursors)
	}
	if err := r.startGenerators(); err != nil {
		r.StopAt(0)
		return nil, err
	}
	r.startTails(context.WithoutCancel(ctx))
	return r, nil
}

// getGeneratorCount gives a workload without a rate, which Preload or SetRate will drive, several cores.
func (r *Runner) getGeneratorCount(workload *Workload) int {
	peakRate := workload.Rate
	for _, change := range workload.RateChanges {
		peakRate = max(peakRate, change.Rate)
	}
	peakRate = cmp.Or(peakRate/float64(r.config.ProcessCount), 8*ratePerGenerator)
	return max(1, min(int(math.Ceil(peakRate/ratePerGenerator)), runtime.GOMAXPROCS(0)))
}

func (r *Runner) servesGroup(group int) bool {
	return group%r.config.ProcessCount == r.config.ProcessIndex
}

// assignStreams numbers the producers, clients and streams that this process needs.
func (r *Runner) assignStreams() []Stream {
	type member struct{ workload, index int }
	producers, clients, indexes := map[member]int{}, map[member]int{}, map[Stream]int{}
	var streams []Stream
	for _, s := range r.sources {
		owner := s
		if s.workload.SharesClients {
			owner = r.sources[0]
		}
		for _, g := range s.generators {
			for _, key := range g.keys {
				producer := s.workload.getProducer(key)
				stream := Stream{
					Producer: getOrAssignIndex(producers, member{s.index, producer}),
					Client:   getOrAssignIndex(clients, member{owner.index, getClient(producer, owner.workload)}),
					Group:    s.workload.getGroup(key),
					Library:  owner.workload.Library,
				}
				if s.keyStreams[key] = getOrAssignIndex(indexes, stream); s.keyStreams[key] == len(streams) {
					streams = append(streams, stream)
				}
			}
		}
	}
	return streams
}

// getClient hashes, because a remainder would tie each client to a few groups and so to one server.
func getClient(producer int, owner *Workload) int {
	if owner.ClientCount >= owner.ProducerCount {
		return producer % owner.ClientCount
	}
	return int(mixBits(uint64(producer)) % uint64(owner.ClientCount))
}

func getOrAssignIndex[K comparable](indexes map[K]int, key K) int {
	index, ok := indexes[key]
	if !ok {
		index = len(indexes)
		indexes[key] = index
	}
	return index
}

func (r *Runner) startGenerators() error {
	for _, s := range r.sources {
		for _, g := range s.generators {
			timer, err := hrtimer.New()
			if err != nil {
				return err
			}
			r.generators.Go(func() {
				defer timer.Close()
				g.runSchedule(timer)
			})
		}
		for _, change := range s.workload.RateChanges {
			r.rateTimers = append(r.rateTimers, time.AfterFunc(change.At-r.GetElapsed(), func() { s.setRate(change.Rate) }))
		}
	}
	return nil
}

// GetElapsed returns the time since the start, which is negative before it.
func (r *Runner) GetElapsed() time.Duration { return time.Since(r.startTime) }

// GetStartTime returns the origin of the schedule and of the windows.
func (r *Runner) GetStartTime() time.Time { return r.startTime }

// WaitUntil blocks until elapsed has passed since the start, and returns false if ctx ended first.
func (r *Runner) WaitUntil(ctx context.Context, elapsed time.Duration) bool {
	return retry.Sleep(ctx, elapsed-r.GetElapsed())
}

// StopAt ends the schedule at a time since the start, unless it already ends earlier.
func (r *Runner) StopAt(elapsed time.Duration) {
	for {
		previous := r.stopTime.Load()
		if r.stopTime.CompareAndSwap(previous, min(previous, int64(elapsed))) {
			return
		}
	}
}

func (r *Runner) getExhaustionError() error {
	if err := r.exhaustion.Load(); err != nil {
		return *err
	}
	return nil
}

func (r *Runner) findSource(workload string) (*source, error) {
	index := slices.IndexFunc(r.sources, func(s *source) bool { return s.workload.Name == workload })
	if index < 0 {
		return nil, fmt.Errorf("workload %q does not exist", workload)
	}
	return r.sources[index], nil
}

// SetRate changes a workload's rate and returns the previous one.
func (r *Runner) SetRate(workload string, rate float64) (float64, error) {
	s, err := r.findSource(workload)
	if err = cmp.Or(err, validateRate(rate)); err != nil {
		return 0, err
	}
	return math.Float64frombits(s.rateBits.Swap(math.Float64bits(rate))), nil
}

// Preload writes valueBytes through a workload whose rate is 0, as fast as the servers acknowledge them.
// It returns once the tailing consumers have them. The records are verified but not measured.
func (r *Runner) Preload(ctx context.Context, workload string, valueBytes int64) error {
	s, err := r.findSource(workload)
	if err != nil {
		return err
	}
	failedBefore := s.failedCount.Load()
	var senders sync.WaitGroup
	for _, g := range s.generators {
		senders.Go(func() { g.preload(ctx, int64(math.Ceil(float64(valueBytes)*g.getShare()/float64(s.getBatchBytes())))) })
	}
	senders.Wait()
	if !waitForProgress(ctx, 2*r.config.Timeout, s.pendingBytes.Load) {
		return cmp.Or(ctx.Err(), fmt.Errorf("preload: %d bytes are still unacknowledged", s.pendingBytes.Load()))
	}
	if failedCount := s.failedCount.Load() - failedBefore; failedCount > 0 {
		return fmt.Errorf("preload: %d records failed", failedCount)
	}
	_, err = r.waitForTails(ctx)
	return cmp.Or(err, r.getExhaustionError())
}

// waitForProgress polls getRemaining until it returns 0. It returns false if ctx ends, or if the value
// stays the same for timeout.
func waitForProgress(ctx context.Context, timeout time.Duration, getRemaining func() int64) bool {
	var previous int64
	var changeTime time.Time
	for remaining := getRemaining(); remaining != 0; remaining = getRemaining() {
		if remaining != previous {
			previous, changeTime = remaining, time.Now()
		}
		if ctx.Err() != nil || time.Since(changeTime) > timeout {
			return false
		}
		time.Sleep(pollInterval)
	}
	return true
}

// Close ends the use of the driver, which the caller may then close. It waits for no append, and may follow Finish.
func (r *Runner) Close() {
	r.stopScheduleAndReplays()
	for _, tail := range r.tails {
		tail.stop()
	}
}

func (r *Runner) stopScheduleAndReplays() {
	r.StopAt(r.GetElapsed())
	r.generators.Wait()
	for _, timer := range r.rateTimers {
		timer.Stop()
	}
	r.SetReplayCount(context.Background(), 0)
	r.replays.Wait()
}

// Drain stops the schedule and the replaying consumers, and waits for the outstanding appends.
func (r *Runner) Drain(ctx context.Context) {
	r.stopScheduleAndReplays()
	remaining := time.Duration(max(r.stopTime.Load(), 0)) + r.config.Timeout - r.GetElapsed()
	drainContext, cancel := context.WithTimeout(ctx, remaining)
	defer cancel()
	for _, s := range r.sources {
		waitForProgress(drainContext, remaining, s.pendingBytes.Load)
	}
}

// GetResult returns the measurements so far. Appends without an outcome count as failed.
func (r *Runner) GetResult() *Result {
	return r.recorder.getResult(r.startTime, max(min(r.GetElapsed(), time.Duration(r.stopTime.Load())), 0))
}

// Progress counts the value bytes of measured appends.
type Progress struct{ PendingBytes, AcknowledgedBytes int64 }

// GetProgress returns what awaits an outcome now, and what has been acknowledged so far.
func (r *Runner) GetProgress() Progress {
	return Progress{PendingBytes: r.pendingBytes.Load(), AcknowledgedBytes: r.acknowledgedBytes.Load()}
}

// GetWindow returns one window of all traffic so far, which costs far less than GetResult.
func (r *Runner) GetWindow(index int) *Distribution { return r.recorder.series[0].getWindow(index) }

// Finish drains the run and verifies it. An error means that the verification could not be completed, or
// that the end of a payload file stopped the load; the result is valid even then.
func (r *Runner) Finish(ctx context.Context) (*Result, error) {
	r.Drain(ctx)
	if r.verifier != nil {
		r.verifier.ignoreLaterOutcomes()
	}
	err := r.finishReads(ctx)
	result := r.GetResult()
	if r.verifier != nil && err == nil {
		result.Verification = r.verifier.getVerification(len(r.tails) > 0)
	}
	return result, cmp.Or(err, r.getExhaustionError())
}
