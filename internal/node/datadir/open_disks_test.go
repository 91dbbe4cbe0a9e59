package datadir_test

import (
	"path"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/node/componenttest"
	"pacelog/internal/node/datadir"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
	"pacelog/internal/storage/wal"
	"pacelog/internal/version"
)

var mountPoints = []string{"/a", "/b", "/c", "/d"}

// machine starts a node's directory component on some of mountPoints.
type machine struct {
	*componenttest.Fixture
	t           *testing.T
	disk        *memfs.FS
	walSequence uint64
}

func newMachine(t *testing.T, seed uint64) *machine {
	m := &machine{Fixture: componenttest.NewFixture(t), t: t, disk: memfs.New(seed)}
	m.disk.AddMountPoints(mountPoints)
	return m
}

func (m *machine) tryStart(paths ...string) (*datadir.Directory, error) {
	config := &m.Context.Config
	config.DataDirectory, config.OtherDataDirectories = paths[0], paths[1:]
	disks, err := datadir.OpenDisks(config, m.disk, m.Context.Random, m.Context.Logger)
	if err != nil {
		return nil, err
	}
	config.DataDirectory = disks.Members[0].Path
	var d datadir.Directory
	d.Init(m.Context, datadir.Dependencies{Disks: disks, Events: ignoredEvents{}})
	if err := d.RecoverDataDirectory(func(string) error { return nil }, func() error {
		log, err := wal.Open(m.disk, d.GetWALDirectory(int64(d.GetIncarnation())), func(uint64, []byte) error { return nil })
		if err != nil {
			return err
		}
		defer log.Close()
		return d.OpenPositions(m.walSequence)
	}); err != nil {
		return nil, err
	}
	return &d, d.UpgradeFormat()
}

func (m *machine) start(paths ...string) *datadir.Directory {
	m.t.Helper()
	m.disk.PowerCycle()
	d, err := m.tryStart(paths...)
	require.NoError(m.t, err)
	return d
}

func (m *machine) requireRefusal(message string, paths ...string) {
	m.t.Helper()
	files := m.disk.ListFiles()
	_, err := m.tryStart(paths...)
	require.ErrorContains(m.t, err, message)
	require.Equal(m.t, files, m.disk.ListFiles())
}

func (m *machine) restoreDirectory(directory string, source *memfs.FS) {
	m.disk.RestoreEntries(source, func(path string) bool { return path == directory })
	m.disk.AddMountPoints(mountPoints)
}

func (m *machine) joinCluster(d *datadir.Directory, clusterVersion version.Cluster) {
	d.StoreBootstrap(datadir.Bootstrap{Cluster: 7}, clusterVersion, func(err error) { require.NoError(m.t, err) })
	m.RunFor(1e9)
}

type ignoredEvents struct{}

func (ignoredEvents) FinishStop()           {}
func (ignoredEvents) HandleIdentityChange() {}

func TestOrderAndMountPointsDoNotMatter(t *testing.T) {
	m := newMachine(t, 1)
	first := m.start("/a", "/b", "/c")
	for _, move := range [][2]string{{"/a", "/e"}, {"/b", "/a"}, {"/e", "/b"}} {
		require.NoError(t, m.disk.Rename(move[0], move[1]))
	}
	require.NoError(t, m.disk.SyncDirectory("/"))
	second := m.start("/c", "/a", "/b/")
	require.Equal(t, first.GetIncarnation(), second.GetIncarnation())
	require.Equal(t, datadir.Member{ID: first.Disks.Members[0].ID, Path: "/b"}, second.Disks.Members[0])
}

func TestWrongDirectoriesAreRefusedWithoutAWrite(t *testing.T) {
	m := newMachine(t, 1)
	members := m.start("/a", "/b").Disks.Members
	m.requireRefusal("data directory "+members[1].FormatID()+", last at /b, is missing", "/a")
	m.requireRefusal("--abandon-data-dir "+members[1].FormatID(), "/a", "/c")
	m.requireRefusal("last at /a, is missing", "/b")
	m.requireRefusal("last at /a, is missing", "/c", "/b")
	m.requireRefusal("one is a copy of the other", "/a", "/b", "/b")
	m.start("/c")
	m.requireRefusal("/c holds data that does not belong with /a", "/a", "/b", "/c")
	m.Context.Config.ID = 2
	m.requireRefusal("/a belongs to node 1, not node 2", "/a", "/b")
	m.requireRefusal("/c belongs to node 1, not node 2", "/d", "/c")
	m.Context.Config.ID = 1
	m.start("/c", "/d")
	m.requireRefusal("different installations", "/a", "/d")
	m.Context.Config.AbandonedDirectories = []string{members[1].FormatID()}
	m.requireRefusal("which is also a --data-dir", "/a", "/b")
	m.start("/a")
	m.requireRefusal("/b holds data that does not belong with /a", "/b", "/a")
}

func TestAdditionWaitsForTheFinalization(t *testing.T) {
	m := newMachine(t, 1)
	d := m.start("/a")
	m.joinCluster(d, version.Cluster4)
	m.requireRefusal("finalize the upgrade first", "/a", "/b")
}

func TestAdditionSurvivesEveryPowerLoss(t *testing.T) {
	for operationNumber, isInterrupted := 1, true; isInterrupted; operationNumber++ {
		m := newMachine(t, uint64(operationNumber))
		incarnation := m.start("/b").GetIncarnation()
		m.disk.FailPowerAt(operationNumber)
		_, _ = m.tryStart("/a", "/b", "/c")
		isInterrupted = m.disk.IsPowerLost()
		require.Equal(t, incarnation, m.start("/c", "/a", "/b").GetIncarnation(), "operation %d", operationNumber)
		for _, directory := range mountPoints[:3] {
			_, err := vfs.ReadSmallFile(m.disk, path.Join(directory, datadir.IdentityFileName))
			require.ErrorIs(t, err, vfs.ErrNewerFormat, "as earlier releases read it")
		}
	}
}

// failWritesWithoutSpace fails the writes to the files whose path matches pattern.
func (m *machine) failWritesWithoutSpace(pattern string) {
	matcher := regexp.MustCompile(pattern)
	m.disk.SetFaultHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.Write && matcher.MatchString(path) {
			return syscall.ENOSPC
		}
		return nil
	})
}

func TestFailedAdditionToAFullPrimaryKeepsTheIncarnation(t *testing.T) {
	m := newMachine(t, 1)
	incarnation := m.start("/a", "/b").GetIncarnation()
	m.failWritesWithoutSpace("^/[ab]/")
	_, err := m.tryStart("/a", "/b", "/c")
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Equal(t, incarnation, m.start("/a", "/b").GetIncarnation())
	m.disk.SetFaultHook(nil)
	require.Equal(t, incarnation, m.start("/a", "/b", "/c").GetIncarnation())
}

func TestAdditionNeedsSpaceOnlyForThePrimaryList(t *testing.T) {
	m := newMachine(t, 1)
	incarnation := m.start("/a", "/b").GetIncarnation()
	m.failWritesWithoutSpace("^/b/|^/a/.*" + datadir.IdentityFileName)
	require.Equal(t, incarnation, m.start("/a", "/b", "/c").GetIncarnation())
	m.requireRefusal("last at /c, is missing", "/a", "/b")
}

func TestOnlyAnAbandonedPrimaryStartsANewIncarnationAtEveryPowerLoss(t *testing.T) {
	for lostIndex, lostPath := range mountPoints[:2] {
		for _, paths := range [][]string{{"/a", "/b"}, {mountPoints[1-lostIndex]}} {
			original := newMachine(t, 1)
			first := original.start("/a", "/b")
			original.joinCluster(first, version.Cluster5)
			original.restoreDirectory(lostPath, memfs.New(0))
			original.Context.Config.AbandonedDirectories = []string{first.Disks.Members[lostIndex].FormatID()}
			for operationNumber, isInterrupted := 1, true; isInterrupted; operationNumber += 3 {
				m := *original
				m.disk = original.disk.Clone()
				m.disk.FailPowerAt(operationNumber)
				_, _ = m.tryStart(paths...)
				isInterrupted = m.disk.IsPowerLost()
				second := m.start(paths...)
				require.Equal(t, lostIndex > 0, first.GetIncarnation() == second.GetIncarnation(), "%s, operation %d", lostPath, operationNumber)
				require.Equal(t, ids.Cluster(7), second.GetIdentity().Cluster)
				require.Equal(t, second.GetIncarnation(), m.start(paths...).GetIncarnation(), "the flag may stay")
			}
		}
	}
}

func TestEarlierStateOfOneDirectoryStartsANewIncarnation(t *testing.T) {
	for name, restore := range map[string]func(m *machine, snapshot *memfs.FS){
		"secondary":   func(m *machine, snapshot *memfs.FS) { m.restoreDirectory("/b", snapshot) },
		"primary":     func(m *machine, snapshot *memfs.FS) { m.restoreDirectory("/a", snapshot); m.walSequence-- },
		"overwritten": func(m *machine, snapshot *memfs.FS) { m.disk.OverwriteFiles(snapshot) },
	} {
		m := newMachine(t, 1)
		first := m.start("/a", "/b")
		snapshot := m.disk.Clone()
		snapshot.PowerCycle()
		m.walSequence++
		require.NoError(t, first.GetTrackers()[0].AdvancePosition(m.walSequence))
		require.NoError(t, first.GetTrackers()[0].AdvanceWitness())
		restore(m, snapshot)
		require.NotEqual(t, first.GetIncarnation(), m.start("/a", "/b").GetIncarnation(), name)
	}
}

func TestDamagedListsAndCopiedFilesKeepTheIncarnation(t *testing.T) {
	m := newMachine(t, 1)
	incarnation := m.start("/a", "/b").GetIncarnation()
	for _, file := range m.disk.ListFiles() {
		if strings.HasSuffix(file.Path, "/directories") || file.Path == "/b/identity" {
			require.NoError(t, m.disk.FlipBit(file.Path, 200))
		}
	}
	m.disk = m.disk.CopyFiles()
	require.Equal(t, incarnation, m.start("/b", "/a").GetIncarnation())
	m.requireRefusal("last at /b, is missing", "/a")
}

func TestOfflineReadCoversAllDirectories(t *testing.T) {
	m := newMachine(t, 1)
	d := m.start("/a", "/b")
	require.NoError(t, vfs.WriteSmallFile(m.disk, d.Disks.Span.GetPhysicalPath(1, d.GetCurrentDirectory()+"/1.seg"), nil))
	for _, directory := range []string{d.GetCurrentDirectory(), d.Disks.Span.GetPhysicalPath(1, d.GetCurrentDirectory())} {
		files, directory, err := datadir.OpenForReading(m.disk, directory)
		require.NoError(t, err)
		names, err := files.List(directory)
		require.NoError(t, err)
		require.Subset(t, names, []string{"1.seg", datadir.WALDirectoryName})
	}
	m.restoreDirectory("/b", memfs.New(0))
	_, _, err := datadir.OpenForReading(m.disk, d.GetCurrentDirectory())
	require.ErrorContains(t, err, "which is not at /b")
}
