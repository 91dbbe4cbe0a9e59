package flush

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplicasThatHaveUsedMostMemorySyncUntilTheOthersFit(t *testing.T) {
	quiet, recent, old := syncCandidate{nil, 10, 50}, syncCandidate{nil, 300, 100}, syncCandidate{nil, 200, 400}
	memory := unsyncedMemory{candidates: []syncCandidate{quiet, recent, old}, candidateBytes: 510}
	require.Empty(t, memory.selectExcess(510))
	require.Equal(t, []syncCandidate{old}, memory.selectExcess(310))
	require.Equal(t, []syncCandidate{old, recent}, memory.selectExcess(309))
	require.Equal(t, []syncCandidate{old, recent, quiet}, memory.selectExcess(0))
}
