package controller

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

// BenchmarkPlacementQuality prints the table of journal/placement.md. Run it with -benchtime 1x.
func BenchmarkPlacementQuality(b *testing.B) {
	defer func(original int) { peerDistance = original }(peerDistance)
	for _, fleet := range []struct{ rackCount, rackSize, groupCount int }{{15, 4, 2000}, {3, 20, 2000}, {50, 4, 20_000}} {
		for _, peerDistance = range []int{4, 8, 16, 1000} {
			if fleet.groupCount > 2000 && peerDistance != 8 {
				continue
			}
			m := newModel(b, slices.Repeat([]int{fleet.rackSize}, fleet.rackCount)...)
			printStep := func(step string) {
				m.moveCount = 0
				stepCount := m.converge()
				fmt.Printf("%dx%d distance=%d %-8s moves=%d steps=%d %+v\n", fleet.rackCount, fleet.rackSize, peerDistance, step, m.moveCount, stepCount, m.measurePlacement())
			}
			m.createTopic("three", fleet.groupCount*3/4, 3)
			m.createTopic("five", fleet.groupCount/4, 5)
			printStep("create")
			m.addNode(0)
			printStep("join")
			m.downtimes[2] = 3 * time.Hour
			printStep("dead")
			delete(m.downtimes, 2)
			for i := range fleet.rackCount*fleet.rackSize - 1 {
				m.addNode((i + 1) % fleet.rackCount)
			}
			printStep("double")
		}
	}
}

func BenchmarkPlan20000Groups(b *testing.B) {
	m := newModel(b, slices.Repeat([]int{4}, 50)...)
	for b.Loop() {
		_, err := Plan(m.catalog, m.getView(), Command{CreateTopic: &CreateTopic{Name: "fleet", GroupCount: 20_000, ReplicaCount: 3}})
		require.Nil(b, err)
	}
}

func BenchmarkApply20000Groups(b *testing.B) {
	m := newModel(b, slices.Repeat([]int{4}, 50)...)
	m.createTopic("fleet", 20_000, 3)
	for b.Loop() {
		_, err := NewCatalog().Apply(m.log)
		require.NoError(b, err)
	}
}

func BenchmarkReconcile20000Groups(b *testing.B) {
	m := newModel(b, slices.Repeat([]int{4}, 50)...)
	m.createTopic("fleet", 20_000, 3)
	for b.Loop() {
		require.Empty(b, Reconcile(m.catalog, m.getView()))
	}
}

func BenchmarkApplyWith40000Users(b *testing.B) {
	m := newModel(b, 1, 1, 1)
	m.createTopic("fleet", 2000, 3)
	before := m.catalog
	first := len(m.log)
	m.runCommand(Command{PutUsers: &PutUsers{Users: newTestUsers(b, 40_000), Mode: PutCreate}})
	imported := m.log[first:]
	move := append(m.log[:0:0], newVotersRecord(2, []ids.Node{3, 2, 1}))
	for _, test := range []struct {
		name string
		run  func() (*Catalog, error)
	}{
		{"import", func() (*Catalog, error) { return before.Apply(imported) }},
		{"rotate", func() (*Catalog, error) { return m.catalog.Apply(imported[:1]) }},
		{"move", func() (*Catalog, error) { return m.catalog.Apply(move) }},
	} {
		b.Run(test.name, func(b *testing.B) {
			for b.Loop() {
				_, err := test.run()
				require.NoError(b, err)
			}
		})
	}
}

// newTestUsers derives one credential and shares it, because each derivation takes milliseconds.
func newTestUsers(t testing.TB, userCount int) []User {
	user, err := NewUser("truck", "secret", make([]byte, SaltBytes))
	require.NoError(t, err)
	users := slices.Repeat([]User{user}, userCount)
	for i := range users {
		users[i].Name = fmt.Sprintf("truck-%d", i)
	}
	return users
}
