package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"pacelog/internal/expectedtest"
	"pacelog/internal/ids"
)

func TestEveryStallingLeaderLeavesWithinTenSeconds(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		fault   grayFault
		period  time.Duration // precedes the first stall
		prepare func(s *scenario, groups []ids.Group)
	}{
		// Ten seconds hold two stalls, as in TestTwoStallsMoveNoLeader.
		"rare stalls": {grayFaults["rare stalls"].start, 6 * time.Second, func(*scenario, []ids.Group) {}},
		"after a leader change": {longStallFault, 1500 * time.Millisecond, func(s *scenario, _ []ids.Group) {
			s.transferLeader(s.followers[0])
			s.leader = s.followers[0]
		}},
		"after an overload of all nodes": {longStallFault, 1500 * time.Millisecond, func(s *scenario, groups []ids.Group) {
			for _, target := range s.servers {
				target.extraDiskDelay = 120 * time.Millisecond
			}
			s.runGrayLoad(3*time.Second, groups)
			for _, target := range s.servers {
				target.extraDiskDelay = 0
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runGrayScenario(t, func(s *scenario, groups []ids.Group) {
				test.prepare(s, groups)
				defer test.fault(s, s.leader, rand.New(rand.NewPCG(1, 0)))()
				s.runGrayLoad(test.period+10*time.Second, groups)
				var err error
				if groupCount := countLedGroups(s.leader, groups); groupCount > 0 {
					err = fmt.Errorf("the stalling node still leads %d groups", groupCount)
				}
				expectedtest.RequireFailure(t, err, "still leads")
			})
		})
	}
}
