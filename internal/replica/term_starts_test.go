package replica

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTermStartsBelowTheLogStartAreForgottenWithEvictedProducers(t *testing.T) {
	const electionCount = 10
	leader := newEvictingLeader(t)
	leader.appendKafka(7, 0, 0, 1)
	leader.EvictProducers(0, 0)
	leader.commit()
	for range electionCount {
		next := &testHost{wallTime: leader.wallTime}
		clock := &clockHost{testHost: next}
		var err error
		next.Replica, err = New(clock, leader.GetSelf(), leader.buildCheckpoint())
		require.NoError(t, err)
		for leader = next; clock.now < time.Minute; clock.now += time.Second {
			leader.Tick(math.MaxInt)
			leader.commit()
		}
	}
	leader.appendKafka(8, 0, 0, 2)
	leader.ProposeRetention(Retention{LogStart: 3}, 2*time.Hour, CompleterFunc(func(Outcome) {}))
	leader.commit()
	leader.RefreshGaps(nil)
	require.EqualValues(t, 3, leader.GetState().LogStart)
	require.Len(t, leader.GetTermStarts(), 1)
}
