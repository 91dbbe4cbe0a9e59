package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/raft"
	"pacelog/internal/version"
)

func TestStateEncodingChangesWhenTheClusterVersionCommits(t *testing.T) {
	h := newLeader(t)
	h.appendKafka(7, 0, 0, 1)
	oldEncoding := h.EncodeState()
	h.ProposeClusterVersion(version.Cluster3)
	require.Equal(t, oldEncoding, h.EncodeState())

	lastIndex := h.consensus.GetLastIndex()
	h.NewLeaderEntry(raft.Cause{})
	h.ProposeClusterVersion(version.Cluster3)
	require.Equal(t, lastIndex, h.consensus.GetLastIndex(), "a new leader finds the uncommitted entry")

	h.commit()
	newEncoding := h.EncodeState()
	for expected, encoded := range map[version.Cluster][]byte{version.Cluster2: oldEncoding, version.Cluster3: newEncoding} {
		install, err := h.DecodeState(encoded)
		require.NoError(t, err)
		install()
		require.Equal(t, expected, h.GetState().GetClusterVersion())
		require.Equal(t, encoded, h.EncodeState())
	}
	_, err := h.DecodeState(append(newEncoding, 0xff))
	require.Error(t, err, "unknown section")
}
