package catchup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOfferCountsOnlyFromTheNamedReplica(t *testing.T) {
	source := Source{Node: 1, ReplicaID: 7}
	for replicaID, expected := range map[uint64]bool{7: true, 6: false, 0: false} {
		received := offer{Source: Source{Node: 1, ReplicaID: replicaID}}
		require.Equal(t, expected, source.isSenderOf(received), "replica %d", replicaID)
	}
}
