package loadgen

import (
	"bytes"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type storedRecord struct {
	Record
	offset int64
}

// memoryDriver is a correct log, apart from what its hooks do.
type memoryDriver struct {
	mutex   sync.Mutex
	logs    [][]storedRecord
	streams []Stream
	// respond replaces the acknowledgement of a stored append.
	respond func(request *Append, offset int64)
	// rewrite changes group 0 once all appends are done.
	rewrite   func([]storedRecord) []storedRecord
	callCount int
}

func newMemoryDriver(groupCount int) *memoryDriver {
	return &memoryDriver{logs: make([][]storedRecord, groupCount), respond: (*Append).Acknowledge}
}

func (d *memoryDriver) GetGroupCount() int { return len(d.logs) }

func (d *memoryDriver) Prepare(_ context.Context, streams []Stream) error {
	d.streams = streams
	return nil
}

func getEndOffset(log []storedRecord) int64 {
	if len(log) == 0 {
		return 0
	}
	return log[len(log)-1].offset + 1
}

func (d *memoryDriver) Send(request *Append) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	log := &d.logs[request.Group]
	offset := getEndOffset(*log)
	for _, record := range request.Records {
		*log = append(*log, storedRecord{Record{bytes.Clone(record.Key), bytes.Clone(record.Value)}, getEndOffset(*log)})
	}
	d.respond(request, offset)
}

func (d *memoryDriver) GetEndOffsets(context.Context) (offsets []int64, _ error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.callCount++; d.callCount == 2 && d.rewrite != nil {
		d.logs[0] = d.rewrite(d.logs[0])
	}
	for _, log := range d.logs {
		offsets = append(offsets, getEndOffset(log))
	}
	return offsets, nil
}

func (d *memoryDriver) Read(ctx context.Context, positions map[int]int64, visit Visitor) error {
	for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		d.mutex.Lock()
		logs := slices.Clone(d.logs)
		d.mutex.Unlock()
		for group := range positions {
			for _, record := range logs[group] {
				if record.offset >= positions[group] {
					visit(group, record.offset, record.Record)
					positions[group] = record.offset + 1
				}
			}
		}
	}
	return nil
}

func renumber(log []storedRecord) []storedRecord {
	for index := range log {
		log[index].offset = int64(index)
	}
	return log
}

func TestVerifierFindsViolations(t *testing.T) {
	removeFifth := func(log []storedRecord) []storedRecord { return slices.Delete(log, 5, 6) }
	withoutOffset := func(request *Append, _ int64) { request.Acknowledge(UnknownOffset) }
	tests := map[string]struct {
		isCompacted, distinctKeys bool
		respond                   func(*Append, int64)
		rewrite                   func([]storedRecord) []storedRecord
		expected                  []Violation
	}{
		"correct log":        {},
		"uncertain outcomes": {respond: func(request *Append, _ int64) { request.Fail(Uncertain) }},
		"loss":               {rewrite: removeFifth, expected: []Violation{Lost}},
		"compaction":         {isCompacted: true, rewrite: removeFifth},
		"compaction of a distinct key": {
			isCompacted: true, distinctKeys: true, rewrite: removeFifth, expected: []Violation{Lost},
		},
		"compaction of the latest record": {
			isCompacted: true, expected: []Violation{Lost},
			rewrite: func(log []storedRecord) []storedRecord { return log[:len(log)-1] },
		},
		"loss that resembles compaction": {
			isCompacted: true, expected: []Violation{Lost},
			rewrite: func(log []storedRecord) []storedRecord {
				log[5].Record = Record{Value: []byte("another writer's record")}
				return log
			},
		},
		"duplication": {
			expected: []Violation{Duplicated},
			rewrite:  func(log []storedRecord) []storedRecord { return renumber(append(log, log[5])) },
		},
		"reordering": {
			respond: withoutOffset, expected: []Violation{Reordered},
			rewrite: func(log []storedRecord) []storedRecord {
				log[5], log[6] = log[6], log[5]
				return renumber(log)
			},
		},
		"wrong offset": {
			expected: []Violation{WrongOffset},
			respond:  func(request *Append, offset int64) { request.Acknowledge(offset + 1) },
		},
		"changed value": {
			expected: []Violation{Corrupted, Lost},
			rewrite:  func(log []storedRecord) []storedRecord { log[5].Value[500] ^= 1; return log },
		},
		"changed key": {
			expected: []Violation{Corrupted, Lost},
			rewrite:  func(log []storedRecord) []storedRecord { log[5].Key[0] ^= 1; return log },
		},
		"refused but written": {
			expected: []Violation{RefusedButWritten},
			respond:  func(request *Append, _ int64) { request.Fail(Refused) },
		},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			driver := newMemoryDriver(1)
			driver.rewrite = test.rewrite
			if test.respond != nil {
				driver.respond = test.respond
			}
			result, err := Run(t.Context(), driver, Config{
				Workloads: []Workload{{Rate: 2000, KeyCount: 1, DistinctKeys: test.distinctKeys}},
				Verify:    true, IsCompacted: test.isCompacted,
			}, 100*time.Millisecond)
			require.NoError(t, err)
			require.ElementsMatch(t, test.expected, slices.Collect(maps.Keys(result.Verification.Violations)), result.FormatSummary())
			require.Equal(t, len(test.expected) > 0, result.Verification.Err() != nil)
		})
	}
}

func TestVerifierRequiresDeliveredRecordsToStay(t *testing.T) {
	config, err := Config{Workloads: []Workload{{KeyCount: 1}}}.withDefaults(1)
	require.NoError(t, err)
	v := newVerifier(&config, 7, []int64{0}, make([]*fileCursors, 1))
	v.recordSend(recordID{}, 1, 0)
	v.recordRead(tailPass, 0, 0, identifiedRecord{isOwn: true, isIntact: true})
	require.Equal(t, map[Violation]int64{Lost: 1}, v.getVerification(true).Violations)
}

func TestScheduleIsOpenLoopAndMemoryIsBounded(t *testing.T) {
	driver := newMemoryDriver(4)
	driver.respond = func(*Append, int64) {}
	result, err := Run(t.Context(), driver, Config{
		Workloads: []Workload{{Rate: 20_000, MaxPendingBytes: 100_000}}, Timeout: 10 * time.Millisecond,
	}, 500*time.Millisecond)
	require.NoError(t, err)
	total := result.Series[0].GetTotal().Summarize()
	require.InEpsilon(t, 10_000, total.ScheduledCount, 0.08)
	require.Equal(t, total.ScheduledCount-100, total.ShedCount)
	require.Equal(t, total.ScheduledCount, total.AboveTargetCount)
	require.True(t, total.P50.IsInfinite())
	require.Greater(t, result.GetLongestGap().Length, 400*time.Millisecond)
}

func TestProcessesShareTopicAndResultsMerge(t *testing.T) {
	driver := newMemoryDriver(4)
	results := make([]*Result, 2)
	startTime := time.Now().Add(5 * time.Second) // Start fails if its setup takes longer.
	var runners []*Runner
	for index := range results {
		runner, err := Start(t.Context(), driver, Config{
			Workloads:  []Workload{{Rate: 10_000, RecordBytes: 100}, {Name: "flood", Rate: 4000, Groups: []int{1}, RecordsPerBatch: 2}},
			Selections: []Selection{{Name: "flood", Workload: "flood"}, {Name: "first", Groups: []int{0}}},
			StartTime:  startTime, ProcessIndex: index, ProcessCount: 2, TailCount: 1, Verify: true,
		})
		require.NoError(t, err)
		runner.StopAt(500 * time.Millisecond)
		runners = append(runners, runner)
	}
	for index, runner := range runners {
		runner.WaitUntil(t.Context(), 500*time.Millisecond)
		result, err := runner.Finish(t.Context())
		require.NoError(t, err)
		encoded, err := json.Marshal(result)
		require.NoError(t, err)
		results[index], err = ParseResult(encoded)
		require.NoError(t, err)
		require.Equal(t, result.FormatSummary(), results[index].FormatSummary())
	}
	merged, err := Merge(results)
	require.NoError(t, err)
	require.NoError(t, merged.Verification.Err())
	total := merged.Series[0].GetTotal()
	require.InEpsilon(t, 7000, total.AcknowledgedCount, 0.1)
	require.Equal(t, total.AcknowledgedCount, merged.Verification.AcknowledgedCount)
	require.Equal(t, total.AcknowledgedCount, merged.Delivery.GetTotal().AcknowledgedCount)
	require.InEpsilon(t, 2000, merged.Series[1].GetTotal().AcknowledgedCount, 0.2)
	require.EqualValues(t, len(driver.logs[0]), merged.Series[2].GetTotal().AcknowledgedCount)

	results[1].StartTime = startTime.Add(time.Second)
	_, err = Merge(results)
	require.ErrorContains(t, err, "start time")
}

func TestPreloadIsVerifiedButNotMeasured(t *testing.T) {
	runner, err := Start(t.Context(), newMemoryDriver(4), Config{Workloads: []Workload{{RecordsPerBatch: 10}}, Verify: true})
	require.NoError(t, err)
	require.NoError(t, runner.Preload(t.Context(), "fleet", 1_000_000))
	result, err := runner.Finish(t.Context())
	require.NoError(t, err)
	require.InDelta(t, 1020, result.Verification.AcknowledgedCount, 20)
	require.Zero(t, result.Series[0].GetTotal().ScheduledCount)
}

func TestPreloadWaitsForItsSlowestStream(t *testing.T) {
	driver, maxLength := newMemoryDriver(1), 0
	queue := make(chan func(), 1000)
	defer close(queue)
	driver.respond = func(request *Append, offset int64) {
		queue <- func() { request.Acknowledge(offset) }
		maxLength = max(maxLength, len(queue))
	}
	go func() {
		for acknowledge := range queue {
			time.Sleep(time.Millisecond)
			acknowledge()
		}
	}()
	runner, err := Start(t.Context(), driver, Config{Workloads: []Workload{{RecordBytes: 200, ProducerCount: 1, ClientCount: 1}}})
	require.NoError(t, err)
	require.NoError(t, runner.Preload(t.Context(), "fleet", 100_000))
	_, err = runner.Finish(t.Context())
	require.NoError(t, err)
	require.LessOrEqual(t, maxLength, 32)
}

func TestFewProducersReachAllGroups(t *testing.T) {
	driver := newMemoryDriver(8)
	_, err := Run(t.Context(), driver, Config{Workloads: []Workload{{ProducerCount: 4, ClientCount: 1}}}, 0)
	require.NoError(t, err)
	require.Len(t, driver.streams, 4*8)
}

func TestQuantilesCountFailuresAsInfinite(t *testing.T) {
	distribution := newDistribution()
	distribution.ScheduledCount = 1000
	distribution.record(time.Millisecond, 980)
	distribution.record(80*time.Millisecond, 15)
	summary := distribution.Summarize()
	require.InEpsilon(t, 1, float64(summary.P50), 0.01)
	require.InEpsilon(t, 80, float64(summary.P99), 0.01)
	require.True(t, summary.P999.IsInfinite())
	require.EqualValues(t, 20, summary.AboveTargetCount)
}

func TestInvalidWorkloadsAreRefused(t *testing.T) {
	for message, workload := range map[string]Workload{
		"rate -1":          {Rate: -1},
		"group 9":          {Groups: []int{9}},
		`payload "xml"`:    {Payload: "xml"},
		"record size 10":   {RecordBytes: 10},
		"producer count 5": {KeyCount: 2, ProducerCount: 5},
	} {
		_, err := Start(t.Context(), newMemoryDriver(1), Config{Workloads: []Workload{workload}})
		require.ErrorContains(t, err, message)
	}
}

func TestCloseEndsTheUseOfTheDriver(t *testing.T) {
	driver := newMemoryDriver(1)
	driver.respond = func(*Append, int64) {} // Close must not wait for an outcome.
	runner, err := Start(t.Context(), driver, Config{Workloads: []Workload{{Rate: 1000}}, TailCount: 1, Timeout: time.Hour})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return runner.GetProgress().PendingBytes > 0 }, time.Minute, time.Millisecond)
	runner.Close()
	sentCount := len(driver.logs[0])
	time.Sleep(20 * time.Millisecond)
	require.Len(t, driver.logs[0], sentCount)
	require.Error(t, runner.tails[0].stopped.Err())
}
