package memory

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSpaceForGarbageFollowsTheCostOfCollection(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ liveMiB, scannedMiB, allocatedMiBPerSecond, expectedMiB uint64 }{
		"little live memory": {10, 5, 1000, 40},
		"mostly records":     {400, 20, 50, 192},
		"mostly pointers":    {400, 300, 50, 1200},
		"fast allocation":    {400, 20, 600, 600},
	} {
		percent := computeGCPercent(test.liveMiB<<20, test.scannedMiB<<20, float64(test.allocatedMiBPerSecond<<20))
		require.InEpsilon(t, test.expectedMiB, test.liveMiB*uint64(percent)/100, 0.03, name)
	}
}
