package catchup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOfferCountsOnlyFromTheNamedReplica(t *testing.T) {
	learner, voter := Source{Node: 1, ReplicaID: 7}, Source{Node: 1, ReplicaID: 7, IsVoter: true}
	for replicaID, expected := range map[uint64][2]bool{7: {true, true}, 6: {false, false}, 0: {false, false}} {
		received := offer{Source: Source{Node: 1, ReplicaID: replicaID}}
		require.Equal(t, expected, [2]bool{learner.isSenderOf(received), voter.isSenderOf(received)}, "replica %d", replicaID)
	}
}
