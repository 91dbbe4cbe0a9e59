package loadgen

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"pacelog/internal/loadgen/hrtimer"
	"pacelog/internal/loadgen/pipeline"
)

const (
	// maxSleep bounds the time until a generator sees a new rate or the end of the run.
	maxSleep = 10 * time.Millisecond
	// maxPreloadQueueLength bounds a stream's pending appends in a preload. A stream has only a few in flight, so that
	// of the most popular key would otherwise collect all of MaxPendingBytes, and its appends would expire unsent.
	maxPreloadQueueLength = 32
)

// source is this process's part of one workload.
type source struct {
	runner       *Runner
	index        int
	workload     *Workload
	fileCursors  *fileCursors // nil for a generated payload
	rateBits     atomic.Uint64
	keyStreams   []int // by key
	generators   []*generator
	appendPool   sync.Pool
	_            cpu.CacheLinePad
	pendingBytes atomic.Int64
	failedCount  atomic.Int64
	_            cpu.CacheLinePad
}

// generator schedules the appends of a subset of a source's streams; no two share a stream.
type generator struct {
	source *source
	// mutex makes Preload and the schedule take turns.
	mutex            sync.Mutex
	keys             []int
	cumulativeShares []float64
	nextSequences    []uint32
	bits             rand.PCG
	random           *rand.Rand
	_                cpu.CacheLinePad // bits changes for every number of a record
}

func newSource(runner *Runner, index, generatorCount int) *source {
	config := &runner.config
	s := &source{runner: runner, index: index, workload: &config.Workloads[index], fileCursors: runner.fileCursors[index]}
	s.setRate(s.workload.Rate)
	s.keyStreams = make([]int, s.workload.KeyCount)
	s.appendPool.New = func() any { return &Append{source: s} }
	generators := make([]*generator, generatorCount)
	for position := range generators {
		g := &generator{source: s}
		g.bits.Seed(config.Seed, uint64(config.ProcessIndex)<<32|uint64(index)<<16|uint64(position))
		generators[position], g.random = g, rand.New(&g.bits)
	}
	for key, share := range s.workload.getKeyShares() {
		if group := s.workload.getGroup(key); runner.servesGroup(group) {
			shard := group / config.ProcessCount
			if runner.driver.GetGroupCount() < generatorCount {
				shard += s.workload.getProducer(key) // One generator would limit the rate of a hot group.
			}
			g := generators[shard%generatorCount]
			g.cumulativeShares = append(g.cumulativeShares, g.getShare()+share)
			g.keys = append(g.keys, key)
			g.nextSequences = append(g.nextSequences, 0)
		}
	}
	s.generators = slices.DeleteFunc(generators, func(g *generator) bool { return len(g.keys) == 0 })
	return s
}

func (s *source) setRate(rate float64) { s.rateBits.Store(math.Float64bits(rate)) }

func (s *source) getBatchBytes() int64 {
	return int64(s.workload.RecordBytes) * int64(s.workload.RecordsPerBatch)
}

// reserve claims memory for one append, or returns false at the limit.
func (s *source) reserve() bool {
	for {
		pendingBytes := s.pendingBytes.Load()
		if pendingBytes+s.getBatchBytes() > s.workload.MaxPendingBytes {
			return false
		}
		if s.pendingBytes.CompareAndSwap(pendingBytes, pendingBytes+s.getBatchBytes()) {
			return true
		}
	}
}

// reserveFileRecords follows reserve, and returns the position of the append's records in the payload file, if
// there is one. At the end of the file it undoes reserve, stops the schedule and returns false.
func (s *source) reserveFileRecords(group int) (filePosition int, ok bool) {
	if s.fileCursors == nil {
		return 0, true
	}
	filePosition, ok = s.fileCursors.reservePositions(group, s.workload.RecordsPerBatch, s.workload.RepeatFile)
	if !ok {
		err := fmt.Errorf("the load stopped because group %d reached the end of the %d records of payload %q; "+
			"send fewer records per group, or set repeat_file (--repeat-file)", group, len(s.workload.file.records), s.workload.Payload)
		s.runner.exhaustion.CompareAndSwap(nil, &err)
		s.runner.StopAt(s.runner.GetElapsed())
		s.pendingBytes.Add(-s.getBatchBytes())
	}
	return filePosition, ok
}

func (s *source) release(request *Append, isAcknowledged bool) {
	if !isAcknowledged {
		s.failedCount.Add(int64(len(request.Records)))
	}
	if request.isMeasured {
		s.runner.pendingBytes.Add(-s.getBatchBytes())
	} else {
		s.runner.unmeasuredCounts[request.Stream].Add(-1)
	}
	s.appendPool.Put(request)
	s.pendingBytes.Add(-s.getBatchBytes())
}

// getShare returns the generator's fraction of the workload's rate.
func (g *generator) getShare() float64 {
	if len(g.cumulativeShares) == 0 {
		return 0
	}
	return g.cumulativeShares[len(g.cumulativeShares)-1]
}

// pickKey returns an index into g.keys.
func (g *generator) pickKey() int {
	position, _ := slices.BinarySearch(g.cumulativeShares, g.random.Float64()*g.getShare())
	return position
}

// runSchedule issues every append that is scheduled before the runner's stop time. The schedule does not
// depend on the responses: a late generator sends late, and the lateness counts as latency.
func (g *generator) runSchedule(timer *hrtimer.Timer) {
	runner := g.source.runner
	// The process is memoryless, so "remaining" (in expected arrivals) stays valid across a rate change.
	var position float64 // nanoseconds since the start
	g.mutex.Lock()
	remaining := g.random.ExpFloat64()
	g.mutex.Unlock()
	for {
		elapsed, stopTime := runner.GetElapsed(), time.Duration(runner.stopTime.Load())
		now := float64(min(elapsed, stopTime))
		batchRate := math.Float64frombits(g.source.rateBits.Load()) / float64(g.source.workload.RecordsPerBatch)
		rate := batchRate * g.getShare() / 1e9
		if first := position + remaining/rate; first < now {
			runner.recorder.lag.recordDelay(time.Duration(first), elapsed)
		}
		g.mutex.Lock()
		for rate > 0 && position+remaining/rate < now {
			position += remaining / rate
			remaining = g.random.ExpFloat64()
			g.issue(time.Duration(position))
		}
		g.mutex.Unlock()
		if elapsed >= stopTime {
			return
		}
		if now > position {
			remaining -= (now - position) * rate
			position = now
		}
		wait := min(position+remaining/rate-float64(runner.GetElapsed()), float64(maxSleep))
		timer.Sleep(max(time.Duration(wait), pipeline.GetCycleTime(batchRate/float64(runner.config.ProcessCount))))
	}
}

func (g *generator) issue(scheduled time.Duration) {
	s := g.source
	position := g.pickKey()
	group := s.workload.getGroup(g.keys[position])
	if !s.reserve() {
		s.runner.recorder.recordSchedule(s.index, group, s.workload.RecordsPerBatch, scheduled, true)
		return
	}
	if filePosition, ok := s.reserveFileRecords(group); ok {
		s.runner.recorder.recordSchedule(s.index, group, s.workload.RecordsPerBatch, scheduled, false)
		s.runner.pendingBytes.Add(s.getBatchBytes())
		g.send(position, filePosition, scheduled, true)
	}
}

// preload sends batchCount unmeasured appends as fast as MaxPendingBytes and maxPreloadQueueLength allow.
func (g *generator) preload(ctx context.Context, batchCount int64) {
	for batchCount > 0 && ctx.Err() == nil {
		if !g.source.reserve() {
			time.Sleep(time.Millisecond)
			continue
		}
		g.mutex.Lock()
		position := g.pickKey()
		g.mutex.Unlock()
		queueLength := &g.source.runner.unmeasuredCounts[g.source.keyStreams[g.keys[position]]]
		for queueLength.Load() >= maxPreloadQueueLength && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		g.mutex.Lock()
		filePosition, ok := g.source.reserveFileRecords(g.source.workload.getGroup(g.keys[position]))
		if !ok {
			g.mutex.Unlock()
			return
		}
		g.send(position, filePosition, g.source.runner.GetElapsed(), false)
		g.mutex.Unlock()
		batchCount--
	}
}

func (g *generator) send(position, filePosition int, scheduled time.Duration, isMeasured bool) {
	s, runner := g.source, g.source.runner
	request := s.appendPool.Get().(*Append)
	request.key = g.keys[position]
	request.firstSequence = g.nextSequences[position]
	g.nextSequences[position] += uint32(s.workload.RecordsPerBatch)
	request.Stream, request.Group = s.keyStreams[request.key], s.workload.getGroup(request.key)
	request.scheduled, request.isMeasured = scheduled, isMeasured
	if !isMeasured {
		runner.unmeasuredCounts[request.Stream].Add(1)
	}
	scheduledTime := runner.startTime.Add(scheduled)
	request.Deadline = scheduledTime.Add(runner.config.Timeout)

	// The slack holds a key, and the field that appendTelemetry writes past the end and takes back.
	slackBytes := len(s.workload.Name) + 128
	buffer := slices.Grow(request.buffer[:0], (s.workload.RecordBytes+slackBytes)*s.workload.RecordsPerBatch)
	request.Records = request.Records[:0]
	identity := stamp{run: runner.run, id: request.getID()}
	if isMeasured {
		identity.scheduled = max(scheduled, time.Microsecond) // 0 µs marks a record that is not measured
	}
	for index := range s.workload.RecordsPerBatch {
		var record Record
		buffer, record = g.appendRecord(buffer, identity, filePosition+index, scheduledTime)
		request.Records = append(request.Records, record)
		identity.id.sequence++
	}
	request.buffer = buffer
	if runner.verifier != nil {
		runner.verifier.recordSend(request.getID(), len(request.Records), filePosition)
	}
	runner.driver.Send(request)
}

// appendRecord returns the extended buffer and the record within it.
func (g *generator) appendRecord(buffer []byte, identity stamp, filePosition int, now time.Time) ([]byte, Record) {
	s, keyStart := g.source, len(buffer)
	var valueStart int
	if s.fileCursors == nil {
		buffer = appendKey(buffer, s.workload, identity.run, identity.id)
		valueStart = len(buffer)
		buffer = appendValue(buffer, s.workload, identity, now, &g.bits)
	} else {
		group := s.workload.getGroup(identity.id.key)
		s.fileCursors.storeStamp(group, filePosition, identity)
		buffer = s.fileCursors.appendKey(buffer, group, filePosition, s.workload.DistinctKeys)
		valueStart = len(buffer)
		buffer = s.fileCursors.appendValue(buffer, group, filePosition)
	}
	return buffer, Record{Key: buffer[keyStart:valueStart], Value: buffer[valueStart:]}
}
