package process_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/componenttest"
)

func TestPeriodicWorkKeepsItsRateOnAnIdleNode(t *testing.T) {
	visitCounts := map[bool]int{}
	for _, isActive := range []bool{false, true} {
		f := componenttest.NewFixture(t)
		c, dueCount := f.Context, 0
		tick := func() {
			c.BeginTick(isActive)
			if !c.IsVisitDue(0) {
				return
			}
			visitCounts[isActive]++
			if c.IsDue(time.Second, 7) {
				dueCount++
			}
			c.EndVisit()
		}
		c.StartTicker(tick)
		c.Loop.Post(tick)
		f.RunFor(time.Minute + 500*time.Millisecond)
		require.Equal(t, 60, dueCount)
	}
	require.Less(t, visitCounts[false], visitCounts[true]/5)
}
