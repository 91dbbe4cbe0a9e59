package devices_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/leadership"
	"pacelog/internal/loop"
	"pacelog/internal/node/componenttest"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/devices"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/vfs"
)

// hungLoop never runs the probes.
type hungLoop struct{ loop.Loop }

func (hungLoop) Go(_, _ func()) {}

type host struct {
	failedDisks []int
	backlog     float64
}

func (h *host) GetHealth() leadership.Health      { return leadership.Health{Pressure: h.backlog} }
func (*host) GetTrackers() []*datadir.Tracker     { return []*datadir.Tracker{{}} }
func (*host) ListMembers() []datadir.Member       { return []datadir.Member{{Path: "/a"}, {Path: "/b"}} }
func (*host) GetSyncedSequence() uint64           { return 1 }
func (h *host) RecordDiskError(disk int, _ error) { h.failedDisks = append(h.failedDisks, disk) }

func TestStalledProbeIsAFailureUnlessItsFileSystemWrites(t *testing.T) {
	for name, test := range map[string]struct {
		busyDisk                    int
		usage                       vfs.Usage
		isShared, isFailureExpected bool
	}{
		"the secondary writes":       {1, vfs.Usage{WrittenBytes: 1}, false, false},
		"the secondary only reads":   {1, vfs.Usage{ReadBytes: 1}, false, true},
		"another file system writes": {0, vfs.Usage{WrittenBytes: 1}, false, true},
		"the WAL is on the same":     {0, vfs.Usage{}, true, false},
	} {
		f, h := componenttest.NewFixture(t), &host{backlog: 0.3}
		schedulers := devices.NewSchedulers(f.Context.Loop, 2)
		f.Context.Loop = hungLoop{f.Context.Loop}
		if test.isShared {
			f.Context.Config.FileSystemIDs = map[string]uint64{"/a": 1, "/b": 1}
		}
		var prober devices.Prober
		prober.Init(f.Context, devices.Dependencies{Schedulers: schedulers, Directory: h, WAL: h, Disk: h, Health: h})
		tick := func() {
			f.Context.BeginTick(true)
			schedulers.ListSchedulers()[test.busyDisk].StartForegroundJob(iosched.Job{Run: func() vfs.Usage { return test.usage }, Done: func() {}})
			prober.TickProbes()
			f.Context.EndVisit()
		}
		f.Context.StartTicker(tick)
		tick()
		f.RunFor(2500 * time.Millisecond)
		require.Empty(t, h.failedDisks, name)
		f.RunFor(2 * time.Second)
		require.Equal(t, test.isFailureExpected, len(h.failedDisks) > 0, name)
	}
}

func TestBriefStallOfASecondaryIsNoFailureWithoutABacklog(t *testing.T) {
	f, h := componenttest.NewFixture(t), &host{}
	schedulers := devices.NewSchedulers(f.Context.Loop, 2)
	f.Context.Loop = hungLoop{f.Context.Loop}
	var prober devices.Prober
	prober.Init(f.Context, devices.Dependencies{Schedulers: schedulers, Directory: h, WAL: h, Disk: h, Health: h})
	tick := func() {
		f.Context.BeginTick(true)
		prober.TickProbes()
		f.Context.EndVisit()
	}
	f.Context.StartTicker(tick)
	tick()
	f.RunFor(9 * time.Second)
	require.Empty(t, h.failedDisks)
	f.RunFor(3 * time.Second)
	require.NotEmpty(t, h.failedDisks)
}
