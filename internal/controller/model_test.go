package controller

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/version"
)

// model is a cluster in which every started move finishes when the test calls finishMoves.
type model struct {
	t          testing.TB
	catalog    *Catalog
	log        []batch.Record
	downtimes  map[ids.Node]time.Duration
	views      map[ids.Group]GroupView
	random     *rand.Rand
	moveCount  int
	generation uint64
	fullNodes  []ids.Node
}

func newTestNode(id int, rack string) Node {
	return Node{ID: ids.Node(id), Rack: rack, Incarnation: ids.Incarnation(1000 + id)}
}

func formatRack(index int) string { return fmt.Sprintf("rack-%d", index) }

// newModel bootstraps a cluster with racks of the given sizes. Node IDs start at 1 and ascend rack by rack.
func newModel(t testing.TB, sizes ...int) *model {
	m := &model{t: t, catalog: NewCatalog(), downtimes: map[ids.Node]time.Duration{}, views: map[ids.Group]GroupView{}, random: rand.New(rand.NewPCG(1, 2))}
	var seeds []Node
	for rack, size := range sizes {
		for range size {
			seeds = append(seeds, newTestNode(len(seeds)+1, formatRack(rack)))
		}
	}
	m.apply(PlanBootstrap(seeds, ChooseInitialVoters(seeds), version.NewestCluster))
	m.finishMoves()
	return m
}

func (m *model) getView() View {
	return View{
		GetDowntime: func(id ids.Node) time.Duration { return m.downtimes[id] },
		GetGroup: func(id ids.Group) GroupView {
			if view, ok := m.views[id]; ok {
				return view
			}
			return GroupView{Leader: ids.NoNode}
		},
		NewRandom: m.random.Uint64, Generation: m.generation, FullNodes: m.fullNodes,
	}
}

func (m *model) apply(records []batch.Record) {
	catalog, err := m.catalog.Apply(records)
	require.NoError(m.t, err)
	m.catalog, m.log = catalog, append(m.log, records...)
}

func (m *model) tryCommand(command Command) *Error {
	records, err := Plan(m.catalog, m.getView(), command)
	m.apply(records)
	return err
}

func (m *model) runCommand(command Command) {
	m.t.Helper()
	require.Nil(m.t, m.tryCommand(command))
}

func (m *model) createTopic(name string, groupCount, replicaCount int) {
	m.t.Helper()
	m.runCommand(Command{CreateTopic: &CreateTopic{Name: name, GroupCount: groupCount, ReplicaCount: replicaCount}})
	m.finishMoves()
}

func (m *model) addNode(rack int) ids.Node {
	node := newTestNode(len(m.catalog.Nodes)+1, formatRack(rack))
	m.runCommand(Command{RegisterNode: &node})
	return node.ID
}

func (m *model) setState(id ids.Node, state NodeState) *Error {
	return m.tryCommand(Command{SetNodeState: &SetNodeState{Nodes: []ids.Node{id}, State: state}})
}

func (m *model) setSetting(name, value string) {
	m.runCommand(Command{AlterSettings: &AlterSettings{Set: map[string]string{name: value}}})
}

func (m *model) finishMoves() {
	for id, group := range m.catalog.Groups {
		live := slices.DeleteFunc(slices.Clone(group.Voters), func(node ids.Node) bool { return m.downtimes[node] > 0 })
		view := GroupView{Leader: ids.NoNode, Voters: group.Voters, InStep: live}
		if len(live) > len(group.Voters)/2 {
			view.Leader = live[0]
		}
		m.views[id] = view
	}
}

// reconcileOnce starts moves, checks their bound, and returns whether anything changed.
func (m *model) reconcileOnce() bool {
	records := Reconcile(m.catalog, m.getView())
	m.apply(records)
	for node, count := range m.getIncomingCounts() {
		require.LessOrEqual(m.t, count, m.catalog.Settings.MaxMovesPerNode, "moves to node %d", node)
	}
	return len(records) > 0
}

func (m *model) getIncomingCounts() map[ids.Node]int {
	counts := map[ids.Node]int{}
	for id, group := range m.catalog.Groups {
		for _, voter := range group.Voters {
			if !slices.Contains(m.views[id].Voters, voter) {
				counts[voter]++
			}
		}
	}
	return counts
}

// converge reconciles until nothing changes, and returns the number of steps.
func (m *model) converge() int {
	for stepCount := range 10_000 {
		m.finishMoves()
		if !m.reconcileOnce() {
			return stepCount
		}
		for _, count := range m.getIncomingCounts() {
			m.moveCount += count
		}
	}
	m.t.Fatal("Reconcile did not converge in 10,000 steps")
	return 0
}

type span struct{ min, max int }

type placementFigures struct{ replicas, leaders, peers span }

// measurePlacement covers the data groups on the live, active nodes.
func (m *model) measurePlacement() placementFigures {
	replicas, leaders, peers := map[ids.Node]int{}, map[ids.Node]int{}, map[ids.Node]int{}
	pairs := map[[2]ids.Node]bool{}
	for _, group := range m.catalog.Groups {
		if group.ID == ids.MetadataGroup {
			continue
		}
		leaders[group.InitialVoters[0].Node]++
		for _, voter := range group.Voters {
			replicas[voter]++
			for _, peer := range group.Voters {
				if pair := [2]ids.Node{voter, peer}; peer != voter && !pairs[pair] {
					pairs[pair] = true
					peers[voter]++
				}
			}
		}
	}
	getSpan := func(counts map[ids.Node]int) span {
		var values []int
		for id, node := range m.catalog.Nodes {
			if node.State == NodeActive && m.downtimes[id] == 0 {
				values = append(values, counts[id])
			}
		}
		return span{slices.Min(values), slices.Max(values)}
	}
	return placementFigures{getSpan(replicas), getSpan(leaders), getSpan(peers)}
}

func (m *model) countPlacements(node ids.Node) int {
	count := 0
	for _, group := range m.catalog.Groups {
		count += toInt(slices.Contains(group.Voters, node))
	}
	return count
}

func (m *model) requireNoRackMajority() {
	m.t.Helper()
	for _, group := range m.catalog.Groups {
		racks := map[string]int{}
		for _, voter := range group.Voters {
			racks[m.catalog.Nodes[voter].Rack]++
			if racks[m.catalog.Nodes[voter].Rack] > len(group.Voters)/2 {
				m.t.Fatalf("a rack holds a majority of group %s: %v", group.GetName(), group.Voters)
			}
		}
	}
}
