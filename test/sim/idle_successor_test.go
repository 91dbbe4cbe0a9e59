package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

// The stalls miss the target for about 2.5% of the time, as a busy process on a saturated host does and an idle one does not.
func TestFewMissesMoveGroupsOnlyToPeersWithSimilarTraffic(t *testing.T) {
	t.Parallel()
	fault := newStallFault(60*time.Millisecond, 70*time.Millisecond, 1200*time.Millisecond)
	t.Run("idle peers", func(t *testing.T) {
		t.Parallel()
		runGrayScenario(t, func(s *scenario, _ []ids.Group) {
			groups := []ids.Group{dataGroup}
			s.runGrayLoad(10*time.Second, groups)
			defer fault(s, s.leader, rand.New(rand.NewPCG(1, 0)))()
			s.runGrayLoad(40*time.Second, groups)
			s.requireNoLeaderChange(groups)
		})
	})
	t.Run("loaded peers", func(t *testing.T) {
		t.Parallel()
		runGrayScenario(t, func(s *scenario, groups []ids.Group) {
			defer fault(s, s.leader, rand.New(rand.NewPCG(1, 0)))()
			s.runGrayLoad(15*time.Second, groups)
			require.Zero(t, countLedGroups(s.leader, groups))
		})
	})
}
