package catchup

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

func TestManyGapsAreSelectedFromAShortlistInPriorityOrder(t *testing.T) {
	const groupCount, urgent, endangered = 3 * maxShortlistCount, 500, 600
	cluster := newTestCluster(t, 3, Options{})
	cluster.receiver.isDiskFull = true // until every gap has its plan
	for group := range ids.Group(groupCount) {
		replica := cluster.addGroup(group, recordBytes)
		if replica.isUrgent = group == urgent; group == endangered {
			replica.redundancy = 1
		}
	}
	cluster.clock.RunFor(4 * refreshInterval)
	r := cluster.receiver.engine.receiver
	require.Zero(t, r.getBytesAhead(r.backfillsByGroup[urgent]))
	require.Equal(t, r.backfillsByGroup[urgent].getRemainingBytes(), r.getBytesAhead(r.backfillsByGroup[endangered]))

	cluster.receiver.isDiskFull = false
	require.True(t, cluster.clock.RunUntil(func() bool { return len(r.running) > 0 }, refreshInterval))
	require.Len(t, r.listStartCandidates(), maxShortlistCount)
	for _, group := range []ids.Group{urgent, endangered} {
		require.True(t, slices.Contains(r.running, r.backfillsByGroup[group]), "group %d is not among the first streams", group)
	}
	cluster.runUntilIdle()
	cluster.requireComplete()
}
