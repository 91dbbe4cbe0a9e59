package retention

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/componenttest"
	"pacelog/internal/node/group"
)

func TestDeleteRecordsWaitsForABackupForABoundedTime(t *testing.T) {
	for name, test := range map[string]struct{ holdExtension, expectedWait time.Duration }{
		"released hold": {0, deletionHoldPollInterval},
		"renewed hold":  {time.Hour, group.MaxDeletionHold},
	} {
		t.Run(name, func(t *testing.T) {
			f := componenttest.NewFixture(t)
			g := f.AddLeader(5)
			var planner Planner
			planner.Init(f.Context, Dependencies{Access: confirmedLeader{leader: g}})
			g.DeletionHoldEnd = planner.Now() + group.MaxDeletionHold
			var results []error
			planner.DeleteRecords(g.ID, 3, 0, nil, func(err error) { results = append(results, err) })
			f.RunFor(time.Second)
			f.SyncReplica(g)
			require.Empty(t, results)
			require.Zero(t, g.GetState().LogStart)

			g.DeletionHoldEnd = planner.Now() + test.holdExtension
			f.RunFor(test.expectedWait)
			f.SyncReplica(g)
			require.Equal(t, []error{nil}, results)
			require.EqualValues(t, 3, g.GetState().LogStart)
		})
	}
}
