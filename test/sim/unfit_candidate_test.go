package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

// Both candidates are in their election backoff, one of them only because it has restarted.
func TestUnfitNodeWinsNoElectionAgainstARestartedOne(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]grayFault{
		"disk with 60 ms":  newSlowDiskFault(60 * time.Millisecond),
		"disk with 300 ms": newSlowDiskFault(300 * time.Millisecond),
		"5% packet loss":   newLossFault(0.05),
	} {
		for unfitIndex := range 2 {
			t.Run(fmt.Sprint(name, ", follower ", unfitIndex), func(t *testing.T) {
				t.Parallel()
				runGrayScenario(t, func(s *scenario, groups []ids.Group) {
					unfit, restarted := s.followers[unfitIndex], s.followers[1-unfitIndex]
					restarted.cutPower()
					s.runGrayLoad(3*time.Second, groups)
					restarted.start()
					s.runGrayLoad(5*time.Second, groups)
					defer fault(s, unfit, rand.New(rand.NewPCG(1, 0)))()
					s.runGrayLoad(8*time.Second, groups)
					ledGroups := slices.DeleteFunc(slices.Clone(groups), func(id ids.Group) bool { return !s.leader.getReplica(id).IsEstablishedLeader() })
					require.NotEmpty(t, ledGroups)
					s.leader.cutPower()
					s.scheduler.RunFor(4 * time.Second)
					require.Equal(t, len(ledGroups), countLedGroups(restarted, ledGroups))
					s.leader.start()
				})
			})
		}
	}
}
