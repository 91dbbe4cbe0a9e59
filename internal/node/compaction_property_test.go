package node

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/transport"
)

const boundedAllowanceBytes = 256 << 10

// boundedLog is a compacted group with a model of its live data.
type boundedLog struct {
	*scenario
	id          ids.Group
	random      *rand.Rand
	retainBytes int64
	bytesByKey  map[int]int64 // uncompressed, with a batch header each
	liveBytes   int64
	// peakLiveBytes stands for the live data in the bound, which follows a deletion only from the next pass.
	peakLiveBytes int64
	recordCount   int
}

// recordShape describes one record. Its value has randomBytes that no codec shrinks, and then zeroBytes.
type recordShape struct{ key, randomBytes, zeroBytes int }

func newBoundedLog(t *testing.T, seed uint64, retainBytes int64) *boundedLog {
	l := &boundedLog{
		scenario: newScenarioWithMemory(t, 16<<20), random: rand.New(rand.NewPCG(seed, 0)), retainBytes: retainBytes,
		bytesByKey: map[int]int64{},
	}
	l.setCompactionAllowance(boundedAllowanceBytes)
	l.id = l.createCompactedTopic(1, retainBytes)[0]
	return l
}

func (l *boundedLog) setRetainBytes(retainBytes int64) {
	l.retainBytes = retainBytes
	change := &controller.AlterTopic{Name: "compacted", SetConfig: map[string]string{"compaction.retain.bytes": fmt.Sprint(retainBytes)}}
	l.awaitCall(func(done func(error)) {
		l.leader.node.Execute(controller.Command{AlterTopic: change}, time.Minute, done)
	})
}

// appendBatches sends totalBytes at 100 kB/s, and requires that no batch is refused for 20 s.
func (l *boundedLog) appendBatches(totalBytes, batchRecordCount int, codec uint16, getShape func(index int) recordShape) {
	for totalBytes > 0 {
		records := make([]batch.Record, batchRecordCount)
		for index := range records {
			shape := getShape(l.recordCount)
			l.recordCount++
			value := make([]byte, shape.randomBytes+shape.zeroBytes)
			for position := range shape.randomBytes {
				value[position] = byte(l.random.Uint32())
			}
			records[index] = batch.Record{Key: fmt.Append(nil, shape.key), Value: value}
			recordBytes := int64(len(batch.Build(records[index : index+1])))
			l.liveBytes += recordBytes - l.bytesByKey[shape.key]
			l.bytesByKey[shape.key], l.peakLiveBytes = recordBytes, max(l.peakLiveBytes, l.liveBytes)
		}
		data := batch.Build(records)
		if codec != 0 {
			var err error
			data, err = data.Compress(codec)
			require.NoError(l.t, err)
		}
		l.awaitCall(func(done func(error)) { l.appendUntil(l.scheduler.Now()+20*time.Second, l.id, data, done) })
		l.runFor(time.Duration(len(data)) * time.Second / 100e3)
		totalBytes -= len(data)
	}
}

func (l *boundedLog) requireBound() {
	l.runFor(3 * time.Second)
	for _, m := range l.members {
		require.Less(l.t, m.node.groups.FindGroup(l.id).GetCoverage().RawBytes,
			l.retainBytes*5/4+boundedAllowanceBytes+l.peakLiveBytes*17/10, "node %d", m.id)
	}
}

// drawWorkload mixes small records with large ones, each kind with its own pattern of keys.
func (l *boundedLog) drawWorkload() func(index int) recordShape {
	patterns := []func(index int) int{
		func(index int) int { return index },
		func(index int) int { return index % 3 },
		func(int) int { return l.random.IntN(50) },
	}
	getSmallKey, getLargeKey := patterns[l.random.IntN(len(patterns))], patterns[l.random.IntN(len(patterns))]
	period, largeBytes, zeroBytes := 2+l.random.IntN(8), 500+l.random.IntN(8000), l.random.IntN(2)*2000
	return func(index int) recordShape {
		if index%period == 0 {
			return recordShape{-1 - getLargeKey(index), largeBytes, zeroBytes}
		}
		return recordShape{key: getSmallKey(index), randomBytes: 10}
	}
}

func TestLogStaysWithinItsBoundAndAppendsResume(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			l := newBoundedLog(t, seed, 64<<10)
			for range 4 {
				getShape, codec, batchRecordCount := l.drawWorkload(), uint16(l.random.IntN(batch.CodecCount)), 1+l.random.IntN(12)
				for range 4 {
					l.appendBatches(300<<10, batchRecordCount, codec, getShape)
					l.requireBound()
				}
				for range l.random.IntN(4) {
					l.setRetainBytes(1 << (10 + l.random.IntN(12)))
					l.runFor(time.Duration(l.random.IntN(1500)) * time.Millisecond)
				}
			}
		})
	}
}

func TestAppendsResumeWhenTheEstimateExtendsIntoTheRetainedBytes(t *testing.T) {
	t.Parallel()
	// The sampler must see the lowest setting between two of the leader's decisions, which are a second apart.
	for _, delay := range []time.Duration{0, 500 * time.Millisecond} {
		l := newBoundedLog(t, 0, 2<<20)
		getShape := func(index int) recordShape { return recordShape{key: index % 100, randomBytes: 1000} }
		l.appendBatches(2600<<10, 20, 0, getShape)
		l.runFor(5*time.Second + delay)
		l.setRetainBytes(1000)
		l.runFor(200 * time.Millisecond)
		l.setRetainBytes(2 << 20)
		l.runFor(5 * time.Second)
		l.setRetainBytes(500 << 10)
		l.runFor(time.Second)
		l.appendBatches(1, 1, 0, getShape)
		l.requireBound()
	}
}

func TestAppendsContinueAfterLargeAndSmallRecordsShareASegment(t *testing.T) {
	t.Parallel()
	l := newBoundedLog(t, 0, 64<<10)
	l.appendBatches(3<<20, 1, 0, func(index int) recordShape { return recordShape{index, 10, 40 << 10} })
	l.appendBatches(40<<10, 2000, 0, func(index int) recordShape { return recordShape{key: index} })
	l.runFor(35 * time.Second)
	l.appendBatches(1, 1, 0, func(index int) recordShape { return recordShape{key: index} })
}

// The sampler divides a compressed batch by uncompressed sizes, so it takes these batches for live data.
func TestPassOverrulesAnEstimateWithoutGarbage(t *testing.T) {
	t.Parallel()
	l := newBoundedLog(t, 0, 64<<10)
	for _, m := range l.members {
		m.node.process.Limits.UnmeasuredBytes = boundedAllowanceBytes
	}
	l.appendBatches(200<<10, 10, 0, func(index int) recordShape { return recordShape{key: index, randomBytes: 1000} })
	l.appendBatches(3<<20, 2, batch.CodecCount-1, func(index int) recordShape {
		if index%2 == 0 {
			return recordShape{key: -1, randomBytes: 10 << 10}
		}
		return recordShape{key: index, zeroBytes: 100 << 10}
	})
	require.Less(t, l.leader.node.groups.FindGroup(l.id).GetCoverage().RawBytes, int64(1200<<10))
}

func TestFollowerThatCommitsNeedBoundsItsLogDuringAGap(t *testing.T) {
	t.Parallel()
	const retainBytes, inFlightBytes = 64 << 10, 256 << 10
	s := newScenarioWithMemory(t, 8<<20)
	require.NoError(t, s.alterTopicSetting("compaction.retain.bytes", fmt.Sprint(retainBytes)))
	s.cutPower(s.third)
	s.appendReplacedValues(10, 1)
	s.runFor(time.Minute)
	s.droppedLanes = []transport.Lane{transport.Bulk}
	s.start(s.third)
	s.setCompactionAllowance(boundedAllowanceBytes)
	s.runFor(5 * time.Second)
	s.cutPower(s.second)
	load := s.startOpenLoop(&openLoop{
		groups: []ids.Group{testGroup}, bytesPerSecond: 200e3, batchBytes: 2000, randomBytes: 1, maxPendingBytes: 64 << 10, timeout: time.Minute,
	})
	s.runFor(20 * time.Second)
	require.NotEmpty(t, s.third.getGroup().GetGaps())
	require.Less(t, s.third.getGroup().GetCoverage().UncompactedBytes, int64(3*retainBytes+2*boundedAllowanceBytes+inFlightBytes))
	s.droppedLanes = nil
	acknowledgedBytes := load.acknowledgedBytes
	s.waitUntil("appends continue", func() bool { return load.acknowledgedBytes > acknowledgedBytes+1e6 })
}
