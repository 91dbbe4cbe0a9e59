package node

import (
	"log/slog"
	"math/rand/v2"
	"path"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

// readHookFS calls beforeRead with the byte range of each read, and fails the read with its error.
type readHookFS struct {
	vfs.FS
	beforeRead func(name string, start, end int64) error
}

type readHookFile struct {
	vfs.File
	fs   readHookFS
	name string
}

func (f readHookFS) Open(name string, mode vfs.Mode) (vfs.File, error) {
	file, err := f.FS.Open(name, mode)
	if err != nil {
		return nil, err
	}
	return readHookFile{file, f, name}, nil
}

func (f readHookFile) ReadAt(buffer []byte, position int64) (int, error) {
	if err := f.fs.beforeRead(f.name, position, position+int64(len(buffer))); err != nil {
		return 0, err
	}
	return f.File.ReadAt(buffer, position)
}

// newScenarioWithFullSegments has several segments and a manifest in each replica, and none of their records in the WAL.
func newScenarioWithFullSegments(t *testing.T) *scenario {
	s := newScenarioWithMemory(t, 16<<20)
	s.appendReplacedValues(300, 300)
	for _, m := range s.members {
		s.moveToSegments(m)
	}
	return s
}

// listFullSegments returns the paths of the group's large segments, oldest first.
func (m *testMember) listFullSegments() (paths []string) {
	for _, file := range m.fs.ListFiles() {
		if strings.HasPrefix(file.Path, m.node.stores.GetStoreDirectory(m.getGroup())) && file.Size > 400<<10 {
			paths = append(paths, file.Path)
		}
	}
	return paths
}

// restartWithReadHook leaves the scrubber's sweep off.
func (s *scenario) restartWithReadHook(m *testMember, beforeRead func(name string, start, end int64) error) {
	config := m.node.process.Config
	s.cutPower(m)
	var err error
	m.loop = s.scheduler.NewLoop()
	m.node, err = Open(config, Environment{
		Loop: m.loop, FS: readHookFS{m.fs, beforeRead}, Network: m, Random: rand.New(rand.NewPCG(uint64(m.id), 0)),
		Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(s.t, err)
	*accessField[bool](&m.node.scrubber, "isBusy") = true
}

func (s *scenario) restartWithBadPage(m *testMember, badPath string, pageIndex int64, isFailing *bool) {
	s.restartWithReadHook(m, func(name string, start, end int64) error {
		if position := pageIndex * vfs.Alignment; *isFailing && name == badPath && start <= position && position < end {
			return syscall.EIO
		}
		return nil
	})
}

func (s *scenario) readLocalOffset(m *testMember, offset int64) error {
	request := &ReadRequest{Consistency: Local, MaxBytes: 1, Groups: []GroupRead{{Group: testGroup, Offset: offset, MaxBytes: 1, Term: NoTerm}}}
	return s.awaitError(s.t, func(done func(error)) {
		request.Done = func() { done(request.Groups[0].Err) }
		m.node.Read(request)
	})
}

func TestBadSectorInAStoreIsRepaired(t *testing.T) {
	t.Parallel()
	for name, pageIndex := range map[string]int64{"manifest": 0, "header": 0, "inside a span": 2} {
		t.Run(name, func(t *testing.T) {
			s := newScenarioWithFullSegments(t)
			badPath := s.third.listFullSegments()[0]
			if name == "manifest" {
				badPath = path.Join(path.Dir(badPath), name)
			}
			s.restartWithBadPage(s.third, badPath, pageIndex, new(true))
			s.waitUntil("offset 2 is readable", func() bool { s.runFor(time.Second); return s.readLocalOffset(s.third, 2) == nil })
			s.runFor(5 * time.Second)
			require.Len(t, readValues(t, s.third.node, Local, s.awaitCall), 301)
			require.Empty(t, s.third.node.health.GetDiskProblem())
			if name == "header" {
				require.NotContains(t, s.third.listFullSegments(), badPath)
			}
		})
	}
}

func TestReadErrorsOnAllReplicasDiscardNoRecord(t *testing.T) {
	t.Parallel()
	for _, shouldRestart := range []bool{false, true} {
		s, isFailing := newScenarioWithFullSegments(t), true
		for _, m := range s.members {
			s.restartWithBadPage(m, m.listFullSegments()[0], 2, &isFailing)
			*accessField[bool](&m.node.scrubber, "isBusy") = false
		}
		s.runFor(20 * time.Second)
		s.appendKeys("a")
		s.runFor(time.Minute) // a sync saves the manifests
		for _, m := range s.members {
			require.NotEmpty(t, m.getGroup().GetGaps())
		}
		if isFailing = false; shouldRestart {
			s.cutPower(s.members...)
			s.start(s.members...)
		}
		s.runFor(20 * time.Second)
		require.Len(t, readValues(t, s.third.node, Local, s.awaitCall), 302)
	}
}

func TestScrubberContinuesAfterAnUnreadableSegment(t *testing.T) {
	t.Parallel()
	for readErr, expectedDamageCount := range map[error]int64{syscall.EIO: 2, syscall.EACCES: 1} {
		s, isFailing := newScenarioWithFullSegments(t), false
		paths := s.third.listFullSegments()
		s.restartWithReadHook(s.third, func(name string, _, _ int64) error {
			if isFailing && name == paths[0] {
				return readErr
			}
			return nil
		})
		s.runFor(3 * time.Second)
		require.NoError(t, s.third.fs.FlipBit(paths[1], 8*(2*vfs.Alignment+1000)))
		isFailing, *accessField[bool](&s.third.node.scrubber, "isBusy") = true, false
		s.runFor(30 * time.Second)
		require.Equal(t, expectedDamageCount, s.third.getGroup().GetCoverage().DamageCount, readErr)
		require.True(t, s.third.getGroup().IsInStep())
	}
}

func TestHungReadEndsAndBlocksNoOtherFile(t *testing.T) {
	t.Parallel()
	s, isHanging, doneDelay := newScenarioWithFullSegments(t), false, time.Duration(0)
	hungPath := s.third.listFullSegments()[0]
	s.restartWithReadHook(s.third, func(name string, _, _ int64) error {
		if isHanging && name == hungPath {
			doneDelay = 10 * time.Minute
		}
		return nil
	})
	s.third.loop.GetDoneDelay = func() (delay time.Duration) {
		delay, doneDelay = doneDelay, 0
		return delay
	}
	s.runFor(3 * time.Second)
	isHanging = true
	require.ErrorIs(t, s.readLocalOffset(s.third, 2), ErrUnavailable)
	require.Contains(t, s.third.node.health.GetDiskProblem(), "a read has stalled")
	require.NoError(t, s.readLocalOffset(s.third, 200))
	s.runFor(10 * time.Minute)
	require.Empty(t, s.third.node.health.GetDiskProblem())
}

func TestNodeRejoinsWithABadSectorOutsideItsStores(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"/identity", "wal/manifest", "wal/000000.wal"} {
		t.Run(name, func(t *testing.T) {
			s := newScenarioWithMemory(t, 512<<20)
			s.appendKeys("a")
			if !path.IsAbs(name) {
				name = path.Join(s.third.node.directory.GetCurrentDirectory(), name)
			}
			s.restartWithBadPage(s.third, name, 0, new(true))
			s.requireConvergence("a")
		})
	}
}

func TestLeaderThatCanReadNoSegmentHandsOver(t *testing.T) {
	t.Parallel()
	s := newScenarioWithFullSegments(t)
	s.runFor(time.Minute)
	s.leader.fs.SetFaultHook(failAllReads)
	require.ErrorIs(t, s.readLocalOffset(s.leader, 2), ErrUnavailable)
	s.runFor(20 * time.Second)
	require.Len(t, readValues(t, s.findLeader().node, Linearizable, s.awaitCall), 301)
	require.Zero(t, s.leader.getGroup().GetCoverage().DamageCount)
}

func failAllReads(operation memfs.Operation, _ string) error {
	if operation == memfs.Read {
		return syscall.EIO
	}
	return nil
}

func TestReadErrorsOnAllNodesChangeTheLeaderOncePerMinute(t *testing.T) {
	t.Parallel()
	s := newScenarioWithFullSegments(t)
	s.runFor(time.Minute)
	term := s.leader.getGroup().GetTerm()
	for range 50 {
		for _, m := range s.members {
			m.fs.SetFaultHook(failAllReads)
			require.ErrorIs(t, s.readLocalOffset(m, 2), ErrUnavailable)
		}
		s.runFor(time.Second)
	}
	require.LessOrEqual(t, s.leader.getGroup().GetTerm(), term+1)
}

func TestStoreWithoutASourceOpensWithOneHeaderSlot(t *testing.T) {
	t.Parallel()
	s := newScenarioWithFullSegments(t)
	s.cutPower(s.leader, s.second)
	s.restartWithBadPage(s.third, s.third.listFullSegments()[0], 0, new(true))
	*accessField[bool](&s.third.node.scrubber, "isBusy") = false
	s.runFor(2 * time.Minute)
	require.Zero(t, s.third.getGroup().GetCoverage().DamageCount)
	require.Empty(t, s.third.getGroup().GetGaps())
	require.Empty(t, s.third.node.health.GetDiskProblem())
}
