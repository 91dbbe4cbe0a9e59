package node

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/load"
	"pacelog/internal/node/compactor"
	"pacelog/internal/node/process"
	"pacelog/internal/storage/iosched"
)

// emulateDisk gives the member's reads, writes and syncs one queue.
func (m *testMember) emulateDisk(bytesPerSecond int64, syncTime time.Duration) {
	previous, idleTime := m.fs.GetUsage(), time.Duration(0)
	m.loop.GetDoneDelay = func() time.Duration {
		now, usage := m.cluster.scheduler.Now(), m.fs.GetUsage()
		if usage == previous {
			return 0
		}
		size := usage.ReadBytes + usage.WrittenBytes - previous.ReadBytes - previous.WrittenBytes
		idleTime = max(idleTime, now) + time.Duration(size)*time.Second/time.Duration(bytesPerSecond) + time.Duration(usage.SyncCount-previous.SyncCount)*syncTime
		previous = usage
		return idleTime - now
	}
}

func (s *scenario) emulateDisks(bytesPerSecond int64, syncTime time.Duration) {
	for _, m := range s.members {
		m.emulateDisk(bytesPerSecond, syncTime)
	}
}

func (s *scenario) createCompactedTopic(groupCount int, retainBytes int64) []ids.Group {
	topic := &controller.CreateTopic{
		Name: "compacted", GroupCount: groupCount, ReplicaCount: 3,
		Config: map[string]string{controller.CleanupPolicySetting: "compact", "compaction.retain.bytes": fmt.Sprint(retainBytes)},
	}
	s.awaitCall(func(done func(error)) {
		s.leader.node.Execute(controller.Command{CreateTopic: topic}, time.Minute, done)
	})
	s.runFor(2 * time.Second)
	return s.leader.node.GetCatalog().Topics[topic.Name].Groups
}

// openLoop sends batches on schedule to the leaders of its groups, and retries them until timeout.
type openLoop struct {
	groups          []ids.Group
	bytesPerSecond  float64
	batchBytes      int
	randomBytes     int // of each batch; the rest is zeros
	maxPendingBytes int // beyond it, batches are not sent
	timeout         time.Duration

	pendingBytes      int
	acknowledgedBytes int
}

func (s *scenario) startOpenLoop(l *openLoop) *openLoop {
	random := rand.NewChaCha8([32]byte{})
	var sendNext func()
	sendNext = func() {
		s.scheduler.After(time.Duration(float64(l.batchBytes)/l.bytesPerSecond*float64(time.Second)), sendNext)
		if l.pendingBytes >= l.maxPendingBytes {
			return
		}
		value, id := make([]byte, l.batchBytes), l.groups[random.Uint64()%uint64(len(l.groups))]
		_, _ = random.Read(value[:l.randomBytes]) // never fails
		l.pendingBytes += l.batchBytes
		s.appendUntil(s.scheduler.Now()+l.timeout, id, batch.Build([]batch.Record{{Key: []byte{value[0] % 16}, Value: value}}), func(err error) {
			if l.pendingBytes -= l.batchBytes; err == nil {
				l.acknowledgedBytes += l.batchBytes
			}
		})
	}
	sendNext()
	return l
}

func (s *scenario) appendUntil(deadline time.Duration, id ids.Group, data batch.Batch, done func(error)) {
	leader := s.members[max(s.leader.node.GetGroupView(id).Leader, 1)-1]
	leader.node.Append(&AppendRequest{Group: id, Batch: data, Timeout: deadline - s.scheduler.Now(), Done: func(result AppendResult) {
		if backoff := 100 * time.Millisecond; result.Err != nil && s.scheduler.Now()+backoff < deadline {
			s.scheduler.After(backoff, func() { s.appendUntil(deadline, id, data, done) })
		} else {
			done(result.Err)
		}
	}})
}

// getPeakPressure runs for duration, and returns the highest backlog of any node.
func (s *scenario) getPeakPressure(duration time.Duration) (pressure float64) {
	for end := s.scheduler.Now() + duration; s.scheduler.Now() < end; s.runFor(process.TickInterval) {
		for _, m := range s.members {
			pressure = max(pressure, m.node.health.GetHealth().Pressure)
		}
	}
	return pressure
}

func (m *testMember) setDiskFull(isFull bool) {
	m.fs.SetCapacity(1 << 30)
	if isFull {
		freeBytes, totalBytes, _ := m.fs.GetSpace("/") // memfs does not fail
		m.fs.SetCapacity((totalBytes - freeBytes) * 103 / 100)
	}
}

// getChangeTimes runs for duration, and returns when the test group's term changed.
func (s *scenario) getChangeTimes(duration time.Duration, isFull func(index int, elapsed time.Duration) bool) (times []time.Duration) {
	term := s.leader.getGroup().GetTerm()
	for elapsed := time.Duration(0); elapsed < duration; elapsed += time.Second {
		for index, m := range []*testMember{s.leader, s.second, s.third} {
			m.setDiskFull(isFull(index, elapsed))
		}
		for s.runFor(time.Second); term < s.leader.getGroup().GetTerm(); term++ {
			times = append(times, elapsed)
		}
	}
	return times
}

func TestDisksThatKeepFillingChangeALeaderOnceAMinute(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	for name, test := range map[string]struct {
		shift, fullDuration time.Duration
	}{
		"together": {time.Second, 8 * time.Second},
		"in turn":  {5 * time.Second, 4 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			times := s.getChangeTimes(5*time.Minute, func(index int, elapsed time.Duration) bool {
				elapsed -= time.Duration(index) * test.shift
				return elapsed >= 0 && elapsed%(15*time.Second) < test.fullDuration
			})
			require.Zero(t, times[0], "the first failure moves the group at once")
			for index := 1; index < len(times); index++ {
				require.GreaterOrEqual(t, times[index]-times[index-1], time.Minute, "changes at %v", times)
			}
			for _, m := range s.members {
				m.setDiskFull(false)
			}
			s.runFor(3 * time.Second)
			s.appendKeys("a")
		})
	}
}

func TestFullLeaderStaysUntilAMajorityHasSpace(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	require.Empty(t, s.getChangeTimes(10*time.Second, func(index int, elapsed time.Duration) bool { return index == 1 || index == 0 && elapsed > 0 }))
	require.Contains(t, s.leader.node.leaders.GetHeldTransfer(s.leader.getGroup()), "no majority with free space")
	require.Len(t, s.getChangeTimes(3*time.Second, func(index int, _ time.Duration) bool { return index == 0 }), 1)
	s.appendKeys("a")
}

func TestNewLoadIsNoBacklogOnAFastDisk(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	// One load begins just before an update of the WAL's byteRate.
	for _, age := range []time.Duration{100 * time.Millisecond, 700 * time.Millisecond} {
		for _, test := range []struct {
			randomBytes int
			maxPressure float64
		}{{3000, 0.15}, {20_000, 0.5}} { // the heavy rate is cut from 0.15, and the share from 0.5
			s := newScenarioWithMemory(t, 512<<20)
			groups := s.createCompactedTopic(1, 2<<30)
			s.emulateDisks(1500e6, 300*time.Microsecond)
			s.runFor(time.Second + age - (s.leader.node.process.Now() - *accessField[time.Duration](&s.leader.node.wal, "byteRate.LastTime")))
			s.startOpenLoop(&openLoop{groups: groups, bytesPerSecond: 100e6, batchBytes: 20_000, randomBytes: test.randomBytes, maxPendingBytes: 1 << 30, timeout: time.Second})
			require.Less(t, s.getPeakPressure(400*time.Millisecond), test.maxPressure, "age %v, randomBytes %d", age, test.randomBytes)
		}
	}
}

func TestFallingWALTargetIsNoBacklog(t *testing.T) {
	t.Parallel()
	s := newScenarioWithMemory(t, 64<<20)
	groups := s.createCompactedTopic(100, 2<<30)
	workload := s.startOpenLoop(&openLoop{groups: groups, bytesPerSecond: 3e6, batchBytes: 20_000, randomBytes: 1, maxPendingBytes: 1 << 30, timeout: time.Second})
	s.waitUntil("the WAL is near its largest target", func() bool {
		return s.scheduler.Now() > 10*time.Second && s.leader.node.wal.GetLiveBytes() > s.leader.node.process.Limits.WALTargetBytes*9/10
	})
	// As after a catch-up, the target falls at once, and the syncs of all replicas take several seconds.
	workload.maxPendingBytes = 0
	s.emulateDisks(100e6, 10*time.Millisecond)
	for _, m := range s.members {
		*accessField[load.RateMeter](&m.node.wal, "byteRate"), *accessField[load.RateMeter](&m.node.wal, "recentRate") = load.RateMeter{}, load.RateMeter{}
	}
	for range 300 {
		s.runFor(100 * time.Millisecond)
		require.Less(t, s.leader.node.wal.GetPressure(), 0.15)
	}
	require.LessOrEqual(t, *accessField[int64](&s.leader.node.wal, "allowedBytes"), s.leader.node.process.Limits.WALTargetBytes/2, "the WAL still shrinks")
}

func TestLargeGroupIsCompactedInShortPasses(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	const retainBytes = 16 << 20
	s := newScenarioWithMemory(t, 32<<20)
	s.setCompactionAllowance(1 << 20)
	load := s.startOpenLoop(&openLoop{
		groups: s.createCompactedTopic(1, retainBytes), bytesPerSecond: 300e3, batchBytes: 4000, randomBytes: 1, maxPendingBytes: 256 << 10, timeout: time.Minute,
	})
	s.waitUntil("the log is about to be compacted", func() bool { return load.acknowledgedBytes > retainBytes*23/20 })
	leader := s.members[s.leader.node.GetGroupView(load.groups[0]).Leader-1].node
	g := leader.groups.FindGroup(load.groups[0])
	// A pass of a fifth of the retained size would read 3.2 MiB before the debt fell.
	for range 3 {
		point := g.GetCoverage().CompactedThrough
		s.waitUntil("a pass ends", func() bool { return g.GetCoverage().CompactedThrough > point })
		require.Less(t, (g.GetCoverage().CompactedThrough-point)*int64(load.batchBytes), int64(2<<20))
		require.Less(t, g.GetCoverage().UncompactedBytes, int64(retainBytes*5/4))
	}
	s.emulateDisks(5e6, 0)
	s.waitUntil("a pass starts", func() bool { return *accessGroupField[bool](g, "compactor", "isCompacting") })
	startDebt := leader.compactor.GetCompactionDebt(g)
	s.waitUntil("it has read most of its range", func() bool { return *accessGroupField[int64](g, "compactor", "passRawBytes") > 1<<20 })
	s.waitUntil("the pressure falls", func() bool { return *accessField[float64](&leader.compactor, "maxDebt") < startDebt })
	require.True(t, *accessGroupField[bool](g, "compactor", "isCompacting"), "the pressure falls during the pass")
	require.Less(t, leader.compactor.GetBytesAfterPass(g, 1<<20), 1<<20+leader.compactor.GetMaxExcessBytes(g, 1<<20), "one pass ends the refusals after a change of the setting")
}

func (s *scenario) setCompactionAllowance(allowanceBytes int64) {
	for _, m := range s.members {
		m.node.process.Limits.CompactionAllowanceBytes = allowanceBytes
	}
}

// suspendCompaction takes every slot, as long passes of other groups do.
func suspendCompaction(members []*testMember) (resume func()) {
	addJobs := func(count int) {
		for _, m := range members {
			*accessField[int](&m.node.compactor, "compactionCount") += count
		}
	}
	addJobs(compactor.MaxCompactionCount)
	return func() { addJobs(-compactor.MaxCompactionCount) }
}

func TestFollowerThatCannotCompactBoundsItsLog(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	const retainBytes, allowanceBytes, inFlightBytes = 256 << 10, 512 << 10, 1 << 20
	for _, stuckCount := range []int{1, 2} {
		s := newScenarioWithMemory(t, 8<<20)
		s.setCompactionAllowance(allowanceBytes)
		id := s.createCompactedTopic(1, retainBytes)[0]
		stuck := slices.DeleteFunc(slices.Clone(s.members), func(m *testMember) bool { return m.node.groups.FindGroup(id).LedTerm != 0 })[:stuckCount]
		resumeCompaction := suspendCompaction(stuck)
		load := s.startOpenLoop(&openLoop{groups: []ids.Group{id}, bytesPerSecond: 200e3, batchBytes: 2000, randomBytes: 1, maxPendingBytes: 64 << 10, timeout: time.Minute})
		s.runFor(40 * time.Second)
		for _, m := range stuck {
			require.Less(t, m.node.groups.FindGroup(id).GetCoverage().UncompactedBytes, int64(3*retainBytes+2*allowanceBytes+inFlightBytes))
		}
		resumeCompaction()
		if stuckCount == 1 {
			require.InEpsilon(t, 8e6, load.acknowledgedBytes, 0.01, "the others commit without it")
		}
		s.runFor(10 * time.Second)
		acknowledgedBytes := load.acknowledgedBytes
		s.runFor(5 * time.Second)
		require.InEpsilon(t, 1e6, load.acknowledgedBytes-acknowledgedBytes, 0.01)
		require.True(t, stuck[0].node.groups.FindGroup(id).IsInStep())
	}
}

func TestCompactionKeepsUpWithAnOverload(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	s := newScenarioWithMemory(t, 512<<20)
	s.setCompactionAllowance(12 << 20)
	groups := s.createCompactedTopic(10, 1<<20)
	s.emulateDisks(20<<20, 4*time.Millisecond)
	resumeCompaction := suspendCompaction(s.members)
	s.startOpenLoop(&openLoop{groups: groups, bytesPerSecond: 20e6, batchBytes: 16_000, randomBytes: 16_000, maxPendingBytes: 4 << 20, timeout: 2 * time.Second})
	s.waitUntil("the debt is urgent", func() bool { return *accessField[float64](&s.leader.node.compactor, "maxDebt") > 0.7 })
	resumeCompaction()
	s.runFor(2 * time.Second)
	before := s.leader.node.scheduler.GetStatus().UsageByClass
	s.runFor(6 * time.Second)
	after := s.leader.node.scheduler.GetStatus().UsageByClass
	require.Greater(t, after[iosched.Compaction].ReadBytes-before[iosched.Compaction].ReadBytes, after[iosched.Flush].WrittenBytes-before[iosched.Flush].WrittenBytes)
}
