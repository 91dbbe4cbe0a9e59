package grouploads

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/componenttest"
)

type fixedCatalog struct{ catalog controller.Catalog }

func (f *fixedCatalog) GetCatalog() *controller.Catalog { return &f.catalog }

func TestLoadsNeedEnoughSamplesAndSpareCapacity(t *testing.T) {
	fixture, collector := componenttest.NewFixture(t), &Collector{}
	catalog := controller.Catalog{Groups: map[ids.Group]*controller.Group{2: {Voters: []ids.Node{1, 2}}}}
	collector.Init(fixture.Context, Dependencies{Metadata: &fixedCatalog{catalog}})
	current := sample{group: 2, term: 1}
	finishRound := func(hasCapacity bool) {
		current.time, current.appliedBytes = current.time+time.Minute, current.appliedBytes+600
		collector.finishRound(map[ids.Group]sample{2: current}, map[ids.Node]bool{1: true, 2: hasCapacity})
	}
	for range minSampleCount {
		finishRound(true)
		require.Nil(t, collector.TakeLoads())
	}
	finishRound(true)
	require.Equal(t, &controller.Loads{
		Groups:         map[ids.Group]controller.GroupLoad{2: {BytesPerSecond: 10}},
		MinStoredBytes: minStoredBytes, MinBytesPerSecond: minBytesPerSecond,
	}, collector.TakeLoads())
	require.Nil(t, collector.TakeLoads(), "a round is used twice")

	finishRound(false)
	require.Nil(t, collector.TakeLoads(), "node 2 is saturated")

	finishRound(true)
	fixture.RunFor(2 * callTimeout)
	require.Nil(t, collector.TakeLoads(), "the round has expired")
}
