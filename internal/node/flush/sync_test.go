package flush

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/loop/looptest"
	"pacelog/internal/node/componenttest"
	"pacelog/internal/node/group"
	"pacelog/internal/node/process"
	"pacelog/internal/node/walwriter"
)

type fakeWAL struct {
	WAL
	openBytes int
}

func (w *fakeWAL) GetOpenBytes() int { return w.openBytes }

func TestOldestBlockedBaseGoesFirst(t *testing.T) {
	context := &process.Context{Loop: looptest.NewScheduler().NewLoop(), Limits: process.NewLimits(64 << 20)}
	wal := &fakeWAL{openBytes: 2 * context.Limits.WALQueueBytes}
	var q Flusher
	q.Init(context, Dependencies{WAL: wal})
	older, newer := &group.Group{Pin: walwriter.Pin{Sequence: 1}}, &group.Group{Pin: walwriter.Pin{Sequence: 2}}
	require.False(t, q.admitBase(newer))
	require.False(t, q.admitBase(older))
	wal.openBytes = 0
	require.False(t, q.admitBase(newer))
	require.True(t, q.admitBase(older))
	require.True(t, q.admitBase(newer))
}

// A zero pin would make the whole WAL count as live, which stops all appends of the node.
func TestBaseSavedDuringASyncKeepsItsPin(t *testing.T) {
	g := componenttest.NewFixture(t).AddFollower()
	g.SaveSyncBase()
	g.SaveBase()
	expected := g.Pin
	require.NotZero(t, expected)
	g.ActivateSyncBase()
	require.Equal(t, expected, g.Pin)
}

func (*fakeWAL) GetBacklogScale() float64 { return 1 }
