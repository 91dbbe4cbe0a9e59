package controller

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

// newZipfModel hashes 40,000 keys with Zipf 0.8 rates to groups. Sizes follow the rates, within a factor of two.
func newZipfModel(t *testing.T, seed uint64, groupCount int, rackSizes ...int) (*model, *Loads) {
	m, random := newModel(t, rackSizes...), rand.New(rand.NewPCG(seed, 0))
	m.createTopic("events", groupCount, 3)
	rates := make([]float64, groupCount)
	for rank := range 40_000 {
		rates[random.IntN(groupCount)] += math.Pow(float64(rank+1), -0.8)
	}
	loads := &Loads{Groups: map[ids.Group]GroupLoad{}}
	for index, id := range m.catalog.Topics["events"].Groups {
		loads.Groups[id] = GroupLoad{BytesPerSecond: rates[index], StoredBytes: rates[index] * (1 + random.Float64())}
	}
	return m, loads
}

// balanceBytes reconciles until nothing changes, and returns the number of moves.
func (m *model) balanceBytes(loads *Loads) (moveCount int) {
	for {
		view := m.getView()
		view.Loads = loads
		records := Reconcile(m.catalog, view)
		if len(records) == 0 {
			return moveCount
		}
		m.apply(records)
		for _, count := range m.getIncomingCounts() {
			require.LessOrEqual(m.t, count, m.catalog.Settings.MaxMovesPerNode)
		}
		for id, group := range m.catalog.Groups {
			if previous := m.views[id]; group.IsMoving(previous) {
				if !slices.Contains(group.Voters, previous.Leader) {
					previous.Leader = group.Voters[0]
				}
				load := loads.Groups[id]
				require.False(m.t, load.HasMovedRecently)
				load.HasMovedRecently = true
				loads.Groups[id] = load
				m.views[id] = GroupView{Leader: previous.Leader, Voters: group.Voters, InStep: group.Voters}
				moveCount++
			}
		}
	}
}

// measurePeakLoad returns the highest traffic or size of a server, as a multiple of the mean.
func (m *model) measurePeakLoad(loads *Loads) (peak float64) {
	rates, sizes := make([]float64, len(m.catalog.Nodes)), make([]float64, len(m.catalog.Nodes))
	for id, group := range m.catalog.Groups {
		for _, voter := range group.Voters {
			rates[voter-1] += loads.Groups[id].BytesPerSecond
			sizes[voter-1] += loads.Groups[id].StoredBytes
		}
	}
	for _, values := range [][]float64{rates, sizes} {
		total := 0.0
		for _, value := range values {
			total += value
		}
		peak = max(peak, slices.Max(values)*float64(len(values))/total)
	}
	return peak
}

func TestOffloadsBalanceTrafficAndSize(t *testing.T) {
	for groupCount, rackSizes := range map[int][]int{2000: slices.Repeat([]int{4}, 15), 400: {3, 3, 3, 3}} {
		for seed := range uint64(5) {
			t.Run(fmt.Sprintf("%d groups, seed %d", groupCount, seed), func(t *testing.T) {
				m, loads := newZipfModel(t, seed, groupCount, rackSizes...)
				initialPeak := m.measurePeakLoad(loads)
				moveCount := m.balanceBytes(loads)
				t.Logf("%d moves lowered the peak from %.3f to %.3f", moveCount, initialPeak, m.measurePeakLoad(loads))
				require.Less(t, m.measurePeakLoad(loads), 1.1)
				require.Less(t, moveCount, 3*groupCount/10)
				m.requireNoRackMajority()
				require.Empty(t, Reconcile(m.catalog, m.getView()), "balancing by count undoes the offloads")
			})
		}
	}
}

func TestOffloadsWaitForAStableClusterWithEnoughData(t *testing.T) {
	for name, change := range map[string]func(*model, *Loads){
		"little data": func(_ *model, loads *Loads) { loads.MinStoredBytes = 1000 },
		"maintenance": func(m *model, _ *Loads) { m.setSetting("maintenance", "true") },
		"catch-up": func(m *model, _ *Loads) {
			id := m.catalog.Topics["events"].Groups[0]
			view := m.views[id]
			view.InStep = view.InStep[:2]
			m.views[id] = view
		},
	} {
		m, loads := newZipfModel(t, 0, 400, 3, 3, 3, 3)
		change(m, loads)
		require.Zero(t, m.balanceBytes(loads), name)
	}
}
