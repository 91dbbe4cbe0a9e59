package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
	"pacelog/internal/ids"
	"pacelog/internal/leadership"
)

var starvationFault = newStallFault(80*time.Millisecond, 85*time.Millisecond, 120*time.Millisecond)

// The group's minute ends 4 s after an overload of 7 s.
func TestOverloadThatHasEndedMovesNoLeader(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		groups := []ids.Group{dataGroup}
		s.transferLeader(s.followers[0])
		s.runGrayLoad(49*time.Second, groups)
		repair := starvationFault(s, s.followers[0], rand.New(rand.NewPCG(1, 0)))
		s.runGrayLoad(7*time.Second, groups)
		repair()
		s.runGrayLoad(20*time.Second, groups)
		require.Equal(t, []string{leadership.ReasonOperator}, s.listChangeReasons(dataGroup))
	})
}

func TestRecurringOverloadMovesTheGroups(t *testing.T) {
	t.Parallel()
	runGrayScenario(t, func(s *scenario, groups []ids.Group) {
		for range 2 {
			repair := starvationFault(s, s.leader, rand.New(rand.NewPCG(1, 0)))
			s.runGrayLoad(2*time.Second, groups)
			repair()
			s.runGrayLoad(3*time.Second, groups)
		}
		require.Zero(t, countLedGroups(s.leader, groups))
	})
}

func TestOverloadOfFiveSecondsMovesNoLeader(t *testing.T) {
	t.Parallel()
	runGrayScenario(t, func(s *scenario, groups []ids.Group) {
		repair := starvationFault(s, s.leader, rand.New(rand.NewPCG(1, 0)))
		s.runGrayLoad(5*time.Second, groups)
		repair()
		var err error
		if reasons := s.listChangeReasons(dataGroup); len(reasons) > 0 {
			err = fmt.Errorf("the leader changed for %v", reasons)
		}
		expectedtest.RequireFailure(t, err, "the leader changed")
	})
}
