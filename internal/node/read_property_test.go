package node

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/node/group"
)

type modelRecord struct {
	offset, timestamp int64
	term              uint64
	key, value        string
	isTombstone       bool
}

// modelledLog is a compacted group on a sole node, with the records that a reader must find in it.
type modelledLog struct {
	*soleNode
	records          []modelRecord
	logStart, logEnd int64
}

const modelledGroup = dataGroup + 1

var modelTimestamps = []int64{-1, 0, 1000, 1001, 2000, 9000, 4070908800000, math.MaxInt64}

func newModelledLog(t *testing.T) *modelledLog {
	l := &modelledLog{soleNode: newSoleNode(t)}
	topic := &controller.CreateTopic{Name: "state", GroupCount: 1, ReplicaCount: 1, Config: map[string]string{
		controller.CleanupPolicySetting: "compact,delete", "delete.retention.ms": "100",
	}}
	l.awaitCall(func(done func(error)) { l.Execute(controller.Command{CreateTopic: topic}, time.Minute, done) })
	l.scheduler.RunFor(time.Second)
	return l
}

func newModelRecord(record *batch.Record, term uint64) modelRecord {
	return modelRecord{record.Offset, record.Timestamp, term, string(record.Key), string(record.Value), record.Value == nil}
}

func (l *modelledLog) getGroup() *group.Group { return l.groups.FindGroup(modelledGroup) }

func (l *modelledLog) appendBatch(codec uint16, records ...batch.Record) {
	data, err := batch.Build(records).Compress(codec)
	require.NoError(l.t, err)
	l.awaitCall(func(done func(error)) {
		l.Append(&AppendRequest{Group: modelledGroup, Batch: data, Timeout: time.Minute, Done: func(result AppendResult) { done(result.Err) }})
	})
	for _, record := range records {
		record.Offset = l.logEnd
		l.records = append(l.records, newModelRecord(&record, l.getGroup().GetTerm()))
		l.logEnd++
	}
}

func (l *modelledLog) deleteBelow(offset int64) {
	l.awaitCall(func(done func(error)) { l.DeleteRecords(modelledGroup, offset, 0, done) })
	l.logStart = offset
	l.records = slices.DeleteFunc(l.records, func(record modelRecord) bool { return record.offset < offset })
}

// compactAndPurge leaves the latest record of each key, and no tombstone.
func (l *modelledLog) compactAndPurge() {
	l.awaitCall(func(done func(error)) { l.CompactGroup(modelledGroup, 0, done) })
	require.True(l.t, l.scheduler.RunUntil(func() bool {
		return max(l.getGroup().GetCoverage().PurgedThrough, l.logStart) == l.logEnd && !*accessGroupField[bool](l.getGroup(), "compactor", "isCompacting")
	}, time.Minute))
	latestOffsets := map[string]int64{}
	for _, record := range l.records {
		latestOffsets[record.key] = record.offset
	}
	l.records = slices.DeleteFunc(l.records, func(record modelRecord) bool {
		return record.isTombstone || record.offset < latestOffsets[record.key]
	})
}

func (l *modelledLog) evictFromMemory() {
	l.syncSegments()
	l.awaitCall(func(done func(error)) {
		l.process.Loop.Post(func() {
			l.getGroup().TrimRecent(l.logEnd)
			done(nil)
		})
	})
	require.Zero(l.t, l.getGroup().GetRecentBytes())
}

// startRead returns a function that waits for the answer to request, and lists its records from offset on.
func (l *modelledLog) startRead(offset int64, request ReadRequest) (finish func() (records []modelRecord, nextOffset int64)) {
	isDone := false
	request.Consistency, request.Done = Linearizable, func() { isDone = true }
	request.Groups = []GroupRead{{Group: modelledGroup, Offset: offset, MaxBytes: request.MaxBytes, Term: NoTerm}}
	l.Read(&request)
	return func() (records []modelRecord, nextOffset int64) {
		require.True(l.t, l.scheduler.RunUntil(func() bool { return isDone }, time.Minute))
		part := request.Groups[0]
		require.NoError(l.t, part.Err)
		for data := range batch.Split(bytes.Join(part.Chunks, nil)) {
			require.NoError(l.t, data.VisitRecords(func(record *batch.Record) bool {
				if record.Offset >= offset {
					records = append(records, newModelRecord(record, uint64(data.GetLeaderEpoch())))
				}
				return true
			}))
		}
		if len(part.Chunks) == 0 {
			require.Equal(l.t, l.logEnd, part.NextOffset, "a read from offset %d without a batch must reach the log end", offset)
		}
		return records, part.NextOffset
	}
}

func (l *modelledLog) runLookup(lookup Lookup) (result LookupResult) {
	l.awaitCall(func(done func(error)) {
		lookup.Group, lookup.Consistency, lookup.Term = modelledGroup, Linearizable, NoTerm
		lookup.Done = func(answer LookupResult) { result = answer; done(answer.Err) }
		l.StartLookup(&lookup)
	})
	require.Equal(l.t, []int64{l.logStart, l.logEnd}, []int64{result.Position.LogStart, result.Position.LogEnd})
	return result
}

func (l *modelledLog) checkReads(source string) {
	for start := l.logStart; start <= l.logEnd; start++ {
		expected := slices.DeleteFunc(slices.Clone(l.records), func(record modelRecord) bool { return record.offset < start })
		for _, maxBytes := range []int{1, 500, 1 << 20} {
			var found []modelRecord
			for offset := start; offset < l.logEnd; {
				records, nextOffset := l.startRead(offset, ReadRequest{MaxBytes: maxBytes})()
				require.Greater(l.t, nextOffset, offset)
				found, offset = append(found, records...), nextOffset
			}
			require.True(l.t, slices.Equal(expected, found), "%s, offset %d, %d bytes: read %v, expected %v", source, start, maxBytes, found, expected)
		}
	}
}

func (l *modelledLog) checkLookups(source string) {
	checkFirstFrom := func(lookup Lookup, timestamp int64) {
		expected, result := modelRecord{offset: -1, timestamp: -1}, l.runLookup(lookup)
		if index := slices.IndexFunc(l.records, func(record modelRecord) bool { return record.timestamp >= timestamp }); index >= 0 {
			expected = l.records[index]
			require.Equal(l.t, expected.term, result.OffsetTerm, "%s: %+v", source, lookup)
		}
		require.Equal(l.t, []int64{expected.offset, expected.timestamp}, []int64{result.Offset, result.Timestamp}, "%s: %+v", source, lookup)
	}
	for _, timestamp := range modelTimestamps {
		checkFirstFrom(Lookup{Kind: LookupTimestamp, Timestamp: timestamp}, timestamp)
	}
	maxTimestamp := int64(-1)
	for _, record := range l.records {
		maxTimestamp = max(maxTimestamp, record.timestamp)
		termEnd := l.runLookup(Lookup{Kind: LookupTermEnd, OfTerm: record.term}).Offset
		for _, other := range l.records {
			require.Equal(l.t, other.term <= record.term, other.offset < termEnd, "%s: term %d ends at %d", source, record.term, termEnd)
		}
	}
	checkFirstFrom(Lookup{Kind: LookupMaxTimestamp}, maxTimestamp)
}

func (l *modelledLog) checkAnswers(source string) {
	l.checkLookups(source)
	l.checkReads(source)
}

func drawModelBatch(random *rand.Rand) []batch.Record {
	records := make([]batch.Record, 1+random.IntN(4))
	for index := range records {
		timestamp := modelTimestamps[random.IntN(1+random.IntN(len(modelTimestamps)))]
		records[index] = batch.Record{Key: fmt.Append(nil, random.IntN(8)), Timestamp: timestamp}
		if random.IntN(3) > 0 {
			records[index].Value = bytes.Repeat([]byte("v"), random.IntN(200))
		}
	}
	return records
}

func TestMemoryAndSegmentsGiveTheSameAnswers(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			l, random := newModelledLog(t), rand.New(rand.NewPCG(seed, 0))
			for range 4 {
				for range 1 + random.IntN(4) {
					l.appendBatch(uint16(random.IntN(batch.CodecCount)), drawModelBatch(random)...)
				}
				if random.IntN(2) == 0 {
					l.deleteBelow(l.logStart + random.Int64N(l.logEnd-l.logStart+1))
				}
				require.True(t, l.logStart == l.logEnd || l.getGroup().GetStoredEnd(l.logStart) < l.logEnd)
				l.checkAnswers("newest batches in memory only")
				l.evictFromMemory()
				l.checkAnswers("segments")
				if random.IntN(2) == 0 {
					l.compactAndPurge()
					l.checkAnswers("compacted segments")
				}
				if random.IntN(3) == 0 {
					l.cutPower()
					l.startProcess()
					l.checkAnswers("after a restart")
				}
			}
		})
	}
}

func TestMaxTimestampIgnoresTheDeletedPartOfABatch(t *testing.T) {
	t.Parallel()
	l := newModelledLog(t)
	l.appendBatch(0, batch.Record{Timestamp: 9000}, batch.Record{Timestamp: 1000}, batch.Record{Timestamp: 2000})
	l.deleteBelow(1)
	for range 2 {
		result := l.runLookup(Lookup{Kind: LookupMaxTimestamp})
		require.Equal(t, []int64{2, 2000}, []int64{result.Offset, result.Timestamp})
		l.evictFromMemory()
	}
}

// newLogWithCompactedEnd returns a log that ends at offset 2, and has no record at offset 1.
func newLogWithCompactedEnd(t *testing.T) *modelledLog {
	l := newModelledLog(t)
	l.appendBatch(0, batch.Record{Key: []byte("kept"), Value: []byte("v")})
	l.appendBatch(0, batch.Record{Key: []byte("deleted")})
	l.compactAndPurge()
	return l
}

func TestLongPollWaitsAtACompactedLogEnd(t *testing.T) {
	t.Parallel()
	l := newLogWithCompactedEnd(t)
	request := ReadRequest{MinBytes: 1, MaxBytes: 1 << 20, MaxWait: 5 * time.Second}
	for _, request.WaitAtCompactedEnd = range []bool{false, true} {
		startTime := l.process.Now()
		records, nextOffset := l.startRead(1, request)()
		require.Empty(t, records)
		require.EqualValues(t, 2, nextOffset)
		require.Equal(t, request.WaitAtCompactedEnd, l.process.Now()-startTime > request.MaxWait)
	}

	startTime, finish := l.process.Now(), l.startRead(1, request)
	l.scheduler.RunFor(time.Second)
	l.appendBatch(0, batch.Record{Key: []byte("new"), Value: []byte("v")})
	records, _ := finish()
	require.Equal(t, l.records[1:], records)
	require.Less(t, l.process.Now()-startTime, request.MaxWait)
}

func TestCompactedLogEndDoesNotStarveAnotherGroup(t *testing.T) {
	t.Parallel()
	l := newLogWithCompactedEnd(t)
	l.appendValues("value")
	countChunks := func(maxBytes int) []int {
		request := &ReadRequest{Consistency: Linearizable, MaxBytes: maxBytes, Groups: []GroupRead{
			{Group: modelledGroup, Offset: 1, MaxBytes: maxBytes, Term: NoTerm}, {Group: dataGroup, MaxBytes: maxBytes, Term: NoTerm},
		}}
		l.awaitCall(func(done func(error)) {
			request.Done = func() { done(nil) }
			l.Read(request)
		})
		return []int{len(request.Groups[0].Chunks), len(request.Groups[1].Chunks)}
	}
	require.Equal(t, []int{0, 1}, countChunks(1), "the first batch of a response may exceed the limits")
	l.appendBatch(0, batch.Record{Key: []byte("new"), Value: []byte("v")})
	require.Equal(t, []int{1, 1}, countChunks(1<<20))
}
