package grouploads

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

func TestAverageComparesOnlyCountersOfOneTerm(t *testing.T) {
	var current average
	for _, next := range []sample{
		{term: 1, appliedBytes: 5000, storedBytes: 10, time: time.Second},
		{},
		{term: 1, appliedBytes: 5200, storedBytes: 20, time: 3 * time.Second},
		{term: 2, appliedBytes: 0, storedBytes: 30, time: 4 * time.Second},
		{term: 2, appliedBytes: 300, storedBytes: 40, time: 5 * time.Second},
	} {
		current.addRound(next, nil)
	}
	require.Equal(t, controller.GroupLoad{BytesPerSecond: 200, StoredBytes: 30}, current.GroupLoad)
}

func TestChangedPlacementStartsACooldown(t *testing.T) {
	current := average{voters: []ids.Node{1, 2, 3}}
	for roundIndex := range cooldownRoundCount + 1 {
		current.addRound(sample{}, []ids.Node{1, 2, 4})
		require.Equal(t, roundIndex < cooldownRoundCount, current.HasMovedRecently)
	}
}
