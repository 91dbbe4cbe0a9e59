package node

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/loop"
	"pacelog/internal/loop/looptest"
	"pacelog/internal/node/compactor"
	"pacelog/internal/node/deferral"
	"pacelog/internal/node/recovery"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

// timedDiskLoop lets work measure the time that its I/O takes on an emulated disk.
type timedDiskLoop struct {
	*looptest.Loop
	chargeDisk func() time.Duration
	isWorking  bool
	workDelay  time.Duration
}

func (l *timedDiskLoop) Now() time.Duration {
	if l.isWorking {
		l.workDelay = max(l.workDelay, l.chargeDisk())
	}
	return l.Loop.Now() + l.workDelay
}

func (l *timedDiskLoop) Go(work, done func()) {
	l.Loop.Go(func() {
		l.isWorking = true
		work()
	}, done)
}

func (l *timedDiskLoop) finishWork() (delay time.Duration) {
	delay, l.workDelay, l.isWorking = max(l.workDelay, l.chargeDisk()), 0, false
	return delay
}

func (m *testMember) newTimedDiskLoop(bytesPerSecond int64, syncTime time.Duration) loop.Loop {
	m.emulateDisk(bytesPerSecond, syncTime)
	timed := &timedDiskLoop{Loop: m.loop, chargeDisk: m.loop.GetDoneDelay}
	m.loop.GetDoneDelay = timed.finishWork
	return timed
}

func newScenarioWithTimedDisks(t *testing.T, bytesPerSecond int64) *scenario {
	c := newTestCluster()
	c.memoryBytes = 64 << 20
	c.wrapLoop = func(m *testMember) loop.Loop { return m.newTimedDiskLoop(bytesPerSecond, 300*time.Microsecond) }
	return newScenarioOn(t, c)
}

func (s *scenario) createTopicWithConfig(name string, groupCount int, config map[string]string) []ids.Group {
	topic := &controller.CreateTopic{Name: name, GroupCount: groupCount, ReplicaCount: 3, Config: config}
	s.awaitCall(func(done func(error)) {
		s.leader.node.Execute(controller.Command{CreateTopic: topic}, time.Minute, done)
	})
	s.runFor(2 * time.Second)
	return s.leader.node.GetCatalog().Topics[name].Groups
}

// forceDeferral makes the node defer its flush whenever it may, until the returned function is called.
func forceDeferral(n *Node) (end func()) {
	*accessField[bool](&n.deferral, "policy.isDeferring") = true
	*accessField[time.Duration](&n.deferral, "policy.backlogTime") = n.process.Loop.Now() + time.Hour
	return func() { *accessField[bool](&n.deferral, "policy.isDeferring") = false }
}

// generateRandomValue returns 4 KB that start with prefix.
func generateRandomValue(prefix string) string {
	value := make([]byte, 4000)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(prefix))).Read(value) // never fails
	return prefix + string(value)
}

func (s *scenario) appendRandomValue(id ids.Group, key, prefix string) {
	s.t.Helper()
	data := batch.Build([]batch.Record{{Key: []byte(key), Value: []byte(generateRandomValue(prefix))}})
	s.awaitCall(func(done func(error)) { s.appendUntil(s.scheduler.Now()+time.Minute, id, data, done) })
}

func (s *scenario) hasFinishedDeferredFlush() bool {
	return !slices.ContainsFunc(s.members, func(m *testMember) bool { return m.node.deferral.GetStatus() != deferral.Status{} })
}

func countFileBytes(files *memfs.FS, pathPart string) (byteCount int64) {
	for _, file := range files.ListFiles() {
		if strings.Contains(file.Path, pathPart) {
			byteCount += file.Size
		}
	}
	return byteCount
}

func isTextStored(t *testing.T, files *memfs.FS, text string) bool {
	return slices.ContainsFunc(files.ListFiles(), func(info memfs.FileInfo) bool {
		file, err := files.Open(info.Path, vfs.Existing)
		require.NoError(t, err)
		content := vfs.NewBuffer(int(info.Size))
		_, err = file.ReadAt(content, 0)
		require.NoError(t, errors.Join(err, file.Close()))
		return bytes.Contains(content, []byte(text))
	})
}

func TestBurstIsWrittenOnceAndFlushedLater(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	const diskRate, burstSeconds = 10 << 20, 6
	s := newScenarioWithTimedDisks(t, diskRate)
	groups := s.createTopicWithConfig("burst", 10, nil)
	load := s.startOpenLoop(&openLoop{
		groups: groups, bytesPerSecond: 1.5 * diskRate, batchBytes: 8000, randomBytes: 8000, maxPendingBytes: 1 << 20, timeout: time.Minute,
	})
	s.runFor(burstSeconds * time.Second)
	require.Greater(t, load.acknowledgedBytes, diskRate*burstSeconds*2/3, "two writes of each batch permit half")
	load.maxPendingBytes = 0
	s.waitUntil("the backlog is empty", func() bool { return load.pendingBytes == 0 })

	s.cutPower(s.second)
	before := s.second.fs.GetUsage()
	s.start(s.second)
	require.Less(t, s.second.fs.GetUsage().ReadBytes-before.ReadBytes, s.second.node.process.Limits.WALLimitBytes)
	require.Greater(t, countFileBytes(s.second.fs, "/wal/"), int64(load.acknowledgedBytes))

	s.runFor(time.Second)
	s.waitUntil("all blocks are ordinary", s.hasFinishedDeferredFlush)
	for _, m := range s.members {
		require.Zero(t, m.node.process.Counters.DamagedRangeCount)
		require.Greater(t, countFileBytes(m.fs, "/groups/"), int64(load.acknowledgedBytes)*9/10)
		require.Less(t, countFileBytes(m.fs, "/wal/"), m.node.process.Limits.WALLimitBytes*5/4)
	}
}

func TestFlushIsNotDeferredWithoutNeed(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	for name, load := range map[string]openLoop{
		"moderate load":         {bytesPerSecond: 1 << 20, randomBytes: 8000},
		"compressible overload": {bytesPerSecond: 40 << 20, randomBytes: 1000},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenarioWithTimedDisks(t, 10<<20)
			load.groups = s.createTopicWithConfig("steady", 10, nil)
			load.batchBytes, load.maxPendingBytes, load.timeout = 8000, 1<<20, time.Minute
			s.startOpenLoop(&load)
			for range 40 {
				s.runFor(100 * time.Millisecond)
				require.True(t, s.hasFinishedDeferredFlush())
			}
		})
	}
}

// appendToHotAndColdGroup sends a twentieth of valueCount values to cold.
func (s *scenario) appendToHotAndColdGroup(hot, cold ids.Group, valueCount int) {
	for index := range valueCount {
		id := hot
		if index%20 == 0 {
			id = cold
		}
		s.appendRandomValue(id, "key", fmt.Sprint(index))
	}
}

func TestColdGroupDoesNotKeepDeadSpaceGrowing(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	s := newScenario(t)
	hot, cold := s.createTopicWithConfig("hot", 1, map[string]string{"retention.bytes": "100000"}), s.createTopicWithConfig("cold", 1, nil)
	forceDeferral(s.second.node)
	s.appendToHotAndColdGroup(hot[0], cold[0], 6000)
	require.True(t, s.second.node.deferral.GetStatus().IsDeferring)
	require.Less(t, countFileBytes(s.second.fs, "/"), int64(20<<20))
	require.Greater(t, s.second.node.scheduler.GetStatus().WALUsage.WrittenBytes, int64(45<<20))
}

func TestRetentionStarvesNoneOfManyGroups(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	s := newScenario(t) // segments of 64 KiB
	groups := s.createTopicWithConfig("many", 80, map[string]string{"retention.bytes": "20000"})
	load := s.startOpenLoop(&openLoop{
		groups: groups, bytesPerSecond: 4e6, batchBytes: 4000, randomBytes: 4000, maxPendingBytes: 1 << 20, timeout: time.Minute,
	})
	s.runFor(10 * time.Second)
	require.Greater(t, load.acknowledgedBytes, 25_000_000)
	for _, id := range groups {
		require.Less(t, s.second.node.groups.FindGroup(id).GetCoverage().RawBytes, int64(300e3), "group %d", id)
	}
}

func TestRetainedFilesAreFreedWhileCompactionIsBehind(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	groups := s.createCompactedTopic(6, 20_000)
	endDeferral := forceDeferral(s.second.node)
	*accessField[int](&s.second.node.compactor, "compactionCount") += compactor.MaxCompactionCount
	for index := range 600 {
		s.appendRandomValue(groups[index%len(groups)], "key", fmt.Sprint(index))
	}
	require.Greater(t, s.second.node.deferral.GetStatus().ReferencedBytes, int64(1e6))
	endDeferral()
	s.waitUntil("all blocks are ordinary", s.hasFinishedDeferredFlush)
}

func TestDeletingATopicFreesAFullDiskDespiteReferences(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	hot, cold := s.createTopicWithConfig("hot", 1, nil), s.createTopicWithConfig("cold", 1, nil)
	forceDeferral(s.second.node)
	s.appendToHotAndColdGroup(hot[0], cold[0], 1000)
	s.second.setDiskFull(true)
	s.waitUntil("the disk is full", s.second.node.disk.IsFull)
	require.Greater(t, s.second.node.deferral.GetStatus().ReferencedBytes, int64(3e6))
	s.awaitCall(func(done func(error)) {
		s.leader.node.Execute(controller.Command{DeleteTopic: &controller.DeleteTopic{Name: "hot"}}, time.Minute, done)
	})
	s.waitUntil("the space is free", func() bool { return countFileBytes(s.second.fs, "/") < 4e6 && !s.second.node.disk.IsFull() })
}

func TestRetainedFilesDoNotOutliveAnErasureDeadline(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	erasing := s.createTopicWithConfig("erasing", 1, map[string]string{
		controller.CleanupPolicySetting: "compact", "max.compaction.lag.ms": "60000",
	})
	other := s.createTopicWithConfig("other", 1, nil)
	forceDeferral(s.second.node)
	s.runFor(time.Second)
	s.appendRandomValue(erasing[0], "key", "secret")
	s.appendRandomValue(erasing[0], "key", "replacement")
	require.True(t, isTextStored(t, s.second.fs, "secret"))
	for deadline := s.scheduler.Now() + time.Minute; s.scheduler.Now() < deadline; s.runFor(200 * time.Millisecond) {
		s.appendRandomValue(other[0], "key", s.scheduler.Now().String())
	}
	require.Positive(t, s.second.node.deferral.GetStatus().ReferencedBytes)
	require.False(t, isTextStored(t, s.second.fs, "secret"))
}

func TestRecoveryFromQuarantineKeepsReferencedRecords(t *testing.T) {
	t.Parallel()
	s := newSoleNode(t)
	forceDeferral(s.Node)
	s.scheduler.RunFor(time.Second)
	values := []string{generateRandomValue("first"), generateRandomValue("second")}
	s.appendValues(values...)
	s.syncSegments()
	require.Positive(t, s.deferral.GetStatus().ReferencedBytes)
	quarantined := s.directory.GetCurrentDirectory()
	s.appendValues("damaged")
	s.scheduler.RunFor(2 * time.Second)
	s.restartWithDamagedWAL("damaged")

	s.files.SetFaultHook(func(_ memfs.Operation, path string) error {
		if strings.Contains(path, "/groups/") && strings.HasSuffix(path, ".tmp") && !strings.Contains(path, "manifest") {
			return syscall.EIO
		}
		return nil
	})
	s.recoverFromQuarantine(ids.MetadataGroup, dataGroup)
	s.scheduler.RunFor(4 * recovery.QuarantineInterval)
	require.Positive(t, s.deferral.GetStatus().ReferencedBytes)
	require.Positive(t, countFileBytes(s.files, quarantined))

	s.files.SetFaultHook(nil)
	s.cutPower()
	s.startProcess()
	s.scheduler.RunFor(4 * recovery.QuarantineInterval)
	require.Zero(t, countFileBytes(s.files, quarantined))
	require.Equal(t, values, s.readValues())
}
