package node

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/storage/iosched"
)

const (
	keyedRetainBytes    = 256 << 10
	keyedAllowanceBytes = 256 << 10
	keyedValueBytes     = 1000
	initialKeyCount     = 3000
)

// keyedLog is a compacted group that starts with initialKeyCount distinct keys, twelve times its slack.
type keyedLog struct {
	*scenario
	id          ids.Group
	random      *rand.ChaCha8
	liveKeys    map[int]bool
	recordCount int
}

func newKeyedLog(t *testing.T) *keyedLog {
	l := &keyedLog{scenario: newScenarioWithMemory(t, 16<<20), random: rand.NewChaCha8([32]byte{}), liveKeys: map[int]bool{}}
	l.setCompactionAllowance(keyedAllowanceBytes)
	l.id = l.createCompactedTopic(1, keyedRetainBytes)[0]
	require.NoError(t, l.appendRecords(initialKeyCount, false, func() int { return l.recordCount }))
	return l
}

func (l *keyedLog) getLeaderGroup() *group.Group {
	return l.members[l.leader.node.GetGroupView(l.id).Leader-1].node.groups.FindGroup(l.id)
}

// appendRecords appends at 100 KB/s, and stops at the first batch that is refused for 5 s.
func (l *keyedLog) appendRecords(count int, isTombstone bool, drawKey func() int) (err error) {
	const batchRecordCount = 20
	for ; count > 0 && err == nil; count -= batchRecordCount {
		records := make([]batch.Record, batchRecordCount)
		for index := range records {
			key := drawKey()
			records[index].Key = fmt.Append(nil, key)
			l.recordCount++
			delete(l.liveKeys, key)
			if !isTombstone {
				records[index].Value, l.liveKeys[key] = make([]byte, keyedValueBytes), true
				_, _ = l.random.Read(records[index].Value) // never fails
			}
		}
		isDone := false
		l.appendUntil(l.scheduler.Now()+5*time.Second, l.id, batch.Build(records), func(result error) { isDone, err = true, result })
		for !isDone {
			l.runFor(200 * time.Millisecond)
		}
	}
	return err
}

// requireBound checks the documented bound on every replica, with room for what was still in the WAL.
func (l *keyedLog) requireBound() {
	const unflushedBytes = 128 << 10
	liveBytes := int64(len(l.liveKeys)) * (keyedValueBytes + 50)
	for _, m := range l.members {
		rawBytes := m.node.groups.FindGroup(l.id).GetCoverage().RawBytes
		require.Less(l.t, rawBytes, keyedRetainBytes*5/4+keyedAllowanceBytes+liveBytes*17/10+unflushedBytes)
	}
}

func TestCompactionCostFollowsTheNewData(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	for name, test := range map[string]struct {
		drawKey         func(random *rand.Rand, index int) int
		maxWrittenRatio float64
	}{
		"few keys": {func(_ *rand.Rand, index int) int { return index % 20 }, 1},
		"distinct": {func(_ *rand.Rand, index int) int { return index }, 0.2},
		"late updates": {func(random *rand.Rand, index int) int {
			if index%100 == 0 {
				return random.IntN(index)
			}
			return index
		}, 0.2},
		"uniform": {func(random *rand.Rand, _ int) int { return random.IntN(initialKeyCount) }, 2},
		"Zipf":    {func(random *rand.Rand, _ int) int { return int(initialKeyCount * math.Pow(random.Float64(), 5)) }, 2},
	} {
		t.Run(name, func(t *testing.T) {
			l, random := newKeyedLog(t), rand.New(rand.NewPCG(1, 2))
			before := l.leader.node.scheduler.GetStatus().UsageByClass
			for range 30 {
				require.NoError(t, l.appendRecords(initialKeyCount/10, false, func() int { return test.drawKey(random, l.recordCount) }))
				l.requireBound()
			}
			after := l.leader.node.scheduler.GetStatus().UsageByClass
			newBytes := float64(after[iosched.Flush].WrittenBytes - before[iosched.Flush].WrittenBytes)
			require.Less(t, float64(after[iosched.Compaction].WrittenBytes-before[iosched.Compaction].WrittenBytes), test.maxWrittenRatio*newBytes)
			require.Less(t, float64(after[iosched.Compaction].ReadBytes-before[iosched.Compaction].ReadBytes), 7*newBytes)
		})
	}
}

func TestMassDeletionStartsAPass(t *testing.T) {
	t.Parallel()
	l := newKeyedLog(t)
	require.NoError(t, l.appendRecords(initialKeyCount*9/10, true, func() int { return l.recordCount * 7 % initialKeyCount }))
	require.NoError(t, l.appendRecords(keyedRetainBytes/keyedValueBytes+40, false, func() int { return -1 }))
	l.runFor(2 * time.Minute)
	l.requireBound()
}

func TestLeaderThatCannotCompactRefusesAtItsBound(t *testing.T) {
	t.Parallel()
	l := newKeyedLog(t)
	resumeCompaction := suspendCompaction(l.members)
	drawKey := func() int { return l.recordCount % initialKeyCount }
	require.Error(t, l.appendRecords(2*initialKeyCount, false, drawKey))
	require.Greater(t, l.recordCount, initialKeyCount*3/2)
	l.requireBound()
	resumeCompaction()
	require.NoError(t, l.appendRecords(100, false, drawKey))
}

func TestRestartKeepsTheEstimateOfLiveData(t *testing.T) {
	t.Parallel()
	l := newKeyedLog(t)
	point := l.getLeaderGroup().GetState().CompactionPoint
	l.cutPower(l.members...)
	l.start(l.members...)
	l.setCompactionAllowance(keyedAllowanceBytes)
	suspendCompaction(l.members)
	l.runFor(10 * time.Second)
	require.NoError(t, l.appendRecords(500, false, func() int { return l.recordCount }))
	require.Equal(t, point, l.getLeaderGroup().GetState().CompactionPoint)
}
