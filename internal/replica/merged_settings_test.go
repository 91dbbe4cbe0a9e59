package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The settings of a restored group have no version, and may cancel the compaction point that is merged with them.
func TestRecoveryTakesUnversionedSettingsOnlyIfItHasNone(t *testing.T) {
	for ownData, expectedData := range map[string]string{"": "donor", "own": "own"} {
		recovered, donor := newLeader(t), newLeader(t)
		recovered.state.Settings.Data, donor.state.Settings.Data = ownData, "donor"
		recovered.mergeState(SharedState{replica: donor.Replica})
		require.Equal(t, expectedData, recovered.state.Settings.Data)
	}
}
