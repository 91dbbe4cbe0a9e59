package replicas

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/componenttest"
	"pacelog/internal/raft"
)

type seventhIncarnation struct{ Directory }

func (seventhIncarnation) GetIncarnation() ids.Incarnation { return 7 }

func TestOnlyAnInitialVoterThatNeverHadTheReplicaCreatesIt(t *testing.T) {
	f := componenttest.NewFixture(t)
	var driver Driver
	driver.Init(f.Context, Dependencies{Directory: seventhIncarnation{}, Groups: f.Groups})
	planReplicaID := func(id ids.Group, incarnation ids.Incarnation) raft.ReplicaID {
		_, self := driver.PlanInitialMembership(id, []controller.InitialVoter{{Node: 3}, {Node: 1, Incarnation: incarnation}})
		return self.ID
	}
	require.EqualValues(t, 2, planReplicaID(9, 7))
	require.Zero(t, planReplicaID(9, 5), "an earlier incarnation was the voter")
	require.Zero(t, planReplicaID(f.AddFollower().ID, 7), "the replica exists")
	driver.tombstones = map[ids.Group]raft.ReplicaID{9: 2}
	require.Zero(t, planReplicaID(9, 7), "the replica was removed")
}
