package diskcosts

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/load"
	"pacelog/internal/node/componenttest"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
	"pacelog/internal/version"
)

type testNode struct{ clusterVersion version.Cluster }

func (n testNode) GetClusterVersion() version.Cluster { return n.clusterVersion }
func (testNode) GetCurrentDirectory() string          { return "/" }
func (testNode) IsFull() bool                         { return false }
func (testNode) FinishStop()                          {}

var measuredCosts = iosched.Costs{
	Device: load.Device{BytesPerSecond: 2e9, RequestTime: 10 * time.Microsecond, SyncTime: time.Millisecond}, ThrottleBytesPerSecond: 1e8,
}

// runProcess returns the costs that a process had after its start. It then measures measuredCosts.
func runProcess(t *testing.T, files vfs.FS, clusterVersion version.Cluster) (startCosts iosched.Costs) {
	fixture, node, keeper := componenttest.NewFixture(t), testNode{clusterVersion}, &Keeper{}
	scheduler := iosched.New(fixture.Context.Loop)
	keeper.Init(fixture.Context, Dependencies{FS: files, Scheduler: scheduler, Directory: node, Disk: node, Events: node})
	keeper.TickCosts()
	fixture.RunFor(time.Second)
	startCosts = scheduler.GetCosts()
	require.True(t, scheduler.RestoreCosts(measuredCosts))
	fixture.RunFor(firstSaveDelay)
	keeper.TickCosts()
	fixture.RunFor(time.Second)
	require.False(t, keeper.IsActive())
	return startCosts
}

func TestCostsSurviveARestart(t *testing.T) {
	t.Parallel()
	files := memfs.New(1)
	require.NotEqual(t, measuredCosts, runProcess(t, files, version.Cluster5))
	require.Equal(t, measuredCosts, runProcess(t, files, version.Cluster5))
}

func TestNoFileIsWrittenBeforeClusterVersion5(t *testing.T) {
	t.Parallel()
	files := memfs.New(1)
	runProcess(t, files, version.Cluster4)
	require.Empty(t, files.ListFiles())
}

func TestInvalidFileIsReplaced(t *testing.T) {
	t.Parallel()
	initialCosts := runProcess(t, memfs.New(1), version.Cluster5)
	for _, content := range []string{"{", "{}", `{"bytes_per_second": 1e8, "sync_ns": -1}`} {
		files := memfs.New(1)
		require.NoError(t, vfs.WriteSmallFile(files, "/"+fileName, []byte(content)))
		require.Equal(t, initialCosts, runProcess(t, files, version.Cluster5), content)
		require.Equal(t, measuredCosts, runProcess(t, files, version.Cluster5), content)
	}
}
