package controller

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

func (m *model) setDiskBytes(id ids.Node, diskBytes int64) {
	node := *m.catalog.Nodes[id]
	node.DiskBytes = diskBytes
	m.runCommand(Command{RegisterNode: &node})
}

// setUnequalDisks gives each rack of two nodes a disk of 400 GB and one of 2,400 GB.
func (m *model) setUnequalDisks() {
	for _, id := range m.catalog.GetNodeIDs() {
		m.setDiskBytes(id, []int64{2400e9, 400e9}[id%2])
	}
}

func (m *model) requireSharesOfUnequalDisks(groupCount int, tolerance float64) {
	m.t.Helper()
	for _, id := range m.catalog.GetNodeIDs() {
		require.InDelta(m.t, float64(groupCount)*[]float64{6, 1}[id%2]/7, m.countPlacements(id), tolerance, "node %d", id)
	}
}

func TestNewTopicIsPlacedByDiskSize(t *testing.T) {
	m := newModel(t, 2, 2, 2)
	m.setUnequalDisks()
	m.createTopic("fleet", 140, 3)
	m.requireSharesOfUnequalDisks(140, 1)
	require.Zero(t, m.converge())
}

func TestReplicasFollowAChangedDiskSize(t *testing.T) {
	m := newModel(t, 2, 2, 2)
	m.createTopic("fleet", 140, 3)
	m.setUnequalDisks()
	m.converge()
	m.requireSharesOfUnequalDisks(140, 2)
}

func TestNearlyEqualAndUnknownDisksMoveNothing(t *testing.T) {
	m := newModel(t, 2, 2, 2)
	m.createTopic("fleet", 2000, 3)
	for id := ids.Node(1); id < 6; id++ {
		m.setDiskBytes(id, 1e12+int64(id)*1e9)
	}
	require.Zero(t, m.converge())
}

func TestByteBalancingKeepsTheSharesOfUnequalDisks(t *testing.T) {
	m := newModel(t, 2, 2, 2)
	m.setUnequalDisks()
	m.createTopic("fleet", 700, 3)
	view := m.getView()
	view.Loads = &Loads{Groups: map[ids.Group]GroupLoad{}}
	for _, id := range m.catalog.Topics["fleet"].Groups {
		view.Loads.Groups[id] = GroupLoad{BytesPerSecond: 1e6, StoredBytes: 1e9}
	}
	require.Empty(t, GetNextMoves(m.catalog, view))
}

func TestRandomDiskSizesConvergeToEqualFillLevels(t *testing.T) {
	for seed := range uint64(20) {
		m, random := newModel(t, 4, 4, 4), rand.New(rand.NewPCG(seed, 0))
		m.createTopic("first", 300, 3)
		rackBytes := map[string]int64{}
		for _, id := range m.catalog.GetNodeIDs() {
			m.setDiskBytes(id, (1+random.Int64N(8))*1e12)
			rackBytes[m.catalog.Nodes[id].Rack] += m.catalog.Nodes[id].DiskBytes
		}
		m.createTopic("second", 300, 3)
		m.converge()
		// Each rack holds one replica of every group.
		for id, node := range m.catalog.Nodes {
			expected := 600 * float64(node.DiskBytes) / float64(rackBytes[node.Rack])
			require.InDelta(t, expected, m.countPlacements(id), 2+0.06*expected, "seed %d, node %d", seed, id)
		}
	}
}

func TestSmallChangeOfADiskSizeNeedsNoRecord(t *testing.T) {
	require.True(t, (&Node{DiskBytes: 1000}).IsDiskSizeCurrent(950))
	require.False(t, (&Node{DiskBytes: 1000}).IsDiskSizeCurrent(1100))
	require.False(t, (&Node{}).IsDiskSizeCurrent(1))
}

func TestMovesAreLimitedByTheirBytes(t *testing.T) {
	for storedBytes, expectedCount := range map[int64]int{0: 128, 64 << 20: 16, 256 << 20: 4, 10 << 30: 4} {
		m := newModel(t, 1, 1, 1)
		m.createTopic("fleet", 1000, 3)
		receiver := m.addNode(0)
		view := m.getView()
		view.StoredBytes = map[ids.Group]int64{}
		for _, id := range m.catalog.Topics["fleet"].Groups {
			view.StoredBytes[id] = storedBytes
		}
		for range 2 { // The second step finds the moves of the first unfinished.
			m.apply(Reconcile(m.catalog, view))
			require.Equal(t, expectedCount, m.countPlacements(receiver), "groups of %d bytes", storedBytes)
		}
	}
}
