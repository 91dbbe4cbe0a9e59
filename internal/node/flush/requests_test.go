package flush

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/componenttest"
	"pacelog/internal/node/group"
	"pacelog/internal/node/process"
)

func (*fakeWAL) GetRate() float64 { return 0 }

type closedStores struct{ Stores }

func (closedStores) HasOpenStore(*group.Group) bool { return false }

func TestRequestedFlushesStartSlowlyUnderALastingBacklog(t *testing.T) {
	const groupCount = 100
	fixture := componenttest.NewFixture(t)
	var q Flusher
	q.Init(fixture.Context, Dependencies{WAL: &fakeWAL{}, Stores: closedStores{}})
	q.queuedBytes = int(q.Limits.WALLimitBytes)
	var groups []*group.Group
	for range groupCount {
		groups = append(groups, fixture.AddLeader(1))
	}
	for range 2 {
		for _, g := range groups {
			q.RequestFlush(g)
		}
	}
	require.InDelta(t, groupCount, len(q.requested), groupCount/10, "each group waits at most once")
	require.Zero(t, getState(groups[groupCount/2]).targetOffset)

	for range time.Second / 2 / process.TickInterval {
		fixture.RunFor(process.TickInterval)
		q.StartRequestedFlushes()
	}
	require.Empty(t, q.requested)
	for _, g := range groups {
		require.Equal(t, g.GetState().NextOffset, getState(g).targetOffset)
	}
}
