package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/transactions"
	"pacelog/internal/version"
)

// fakeCoordinator serves the topics "a" and "b", with the groups 2 and 3.
type fakeCoordinator struct {
	*fakeNode
	term      uint64
	markers   []ids.Group
	isHolding bool
	holdCount int
	// heldSnapshots are the groups of the snapshots during the last hold.
	heldSnapshots []string
	afterHold     func()
}

func startFakeCoordinator(t *testing.T) *fakeCoordinator {
	c := &fakeCoordinator{fakeNode: startFakeNode(t), term: 1, afterHold: func() {}}
	c.catalog.ClusterVersion = version.Cluster6
	c.catalog.Topics = []controller.Topic{newTopic(controller.TransactionsTopic, 9), newTopic("a", 2), newTopic("b", 3)}
	c.otherGroups = []api.Group{{ID: 2}, {ID: 3}, {ID: 9}}
	c.beforeSnapshot = func(id string) error {
		if c.isHolding {
			c.heldSnapshots = append(c.heldSnapshots, id)
		}
		return nil
	}
	c.listCommits = func(query transactions.CommitQuery) any {
		commits := transactions.Commits{Position: transactions.CommitPosition{Term: c.term, MarkerCount: uint64(len(c.markers))}}
		if query.Since.Term == c.term {
			commits.Groups = c.markers[query.Since.MarkerCount:]
		}
		if query.HoldMillis > 0 {
			c.isHolding, c.heldSnapshots, c.holdCount = true, nil, c.holdCount+1
		} else if query.EndsHold {
			c.isHolding = false
			c.afterHold()
		}
		return commits
	}
	return c
}

func (c *fakeCoordinator) commitDuringCopy(id ids.Group) {
	c.runAtOffset(0, func() error {
		c.markers, c.offsets.End = append(c.markers, id), c.offsets.End+blockLength
		return nil
	})
}

func TestBackupWithoutACommitHoldsNone(t *testing.T) {
	c := startFakeCoordinator(t)
	c.markers = []ids.Group{2}
	require.NoError(t, c.createBackup())
	require.Zero(t, c.holdCount)
}

func TestCutHasOnlyTheTopicsWithCommits(t *testing.T) {
	c := startFakeCoordinator(t)
	c.commitDuringCopy(2)
	c.afterHold = func() { c.markers = append(c.markers, 2) }
	require.NoError(t, c.createBackup())
	require.Equal(t, 1, c.holdCount)
	require.Equal(t, []string{"2"}, c.heldSnapshots)
	require.False(t, c.isHolding)
}

func TestCutIsRepeatedUntilNoCopyCanHaveALaterCommit(t *testing.T) {
	for name, test := range map[string]struct {
		afterHold         func(*fakeCoordinator)
		expectedSnapshots []string
	}{
		"commit in another topic": {func(c *fakeCoordinator) { c.markers = append(c.markers, 3) }, []string{"2", "3"}},
		"coordinators change":     {func(c *fakeCoordinator) { c.term++ }, []string{"2", "3"}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startFakeCoordinator(t)
			c.commitDuringCopy(2)
			c.afterHold = func() { test.afterHold(c) }
			require.NoError(t, c.createBackup())
			require.ElementsMatch(t, test.expectedSnapshots, c.heldSnapshots)
		})
	}
}

func TestCutIsRepeatedAfterACommitDuringTheHold(t *testing.T) {
	t.Parallel()
	c := startFakeCoordinator(t)
	c.commitDuringCopy(2)
	c.beforeSnapshot = func(string) error {
		if c.isHolding && c.holdCount == 1 {
			c.markers = append(c.markers, 2)
		}
		return nil
	}
	require.NoError(t, c.createBackup())
	require.Equal(t, 2, c.holdCount)
}

func TestCutIsRepeatedIfItsSnapshotCannotBeCopied(t *testing.T) {
	c := startFakeCoordinator(t)
	c.catalog.Topics = c.catalog.Topics[:2]
	c.commitDuringCopy(2)
	c.afterHold = func() {
		if c.markers = append(c.markers, 2); c.holdCount == 1 {
			c.runAtOffset(30, func() error { return newTransientError("the leader has changed") })
		}
	}
	require.NoError(t, c.createBackup())
	require.Equal(t, 2, c.holdCount)
}

func TestBackupWithoutACutIsNotRestorableWhole(t *testing.T) {
	c := startFakeCoordinator(t)
	c.catalog.ClusterVersion = version.Cluster5
	c.listCommits = func(transactions.CommitQuery) any {
		return &api.Error{Code: string(controller.CodeNotFound), Message: "no admin endpoint"}
	}
	require.NoError(t, c.createBackup(), "no transaction ends")
	c.offsets.End += blockLength
	c.runAtOffset(30, func() error {
		c.transactions = []transactions.Description{{ID: "billing", EndedSerial: 1}}
		return nil
	})
	require.ErrorContains(t, c.createBackup(), `"billing"`)
	opened, err := Open(c.path)
	require.NoError(t, err)
	defer opened.Close()
	require.ErrorContains(t, opened.CheckRestorable(), `"billing"`)
}

func TestHoldTakesOneSnapshotRequestPerLeader(t *testing.T) {
	for name, test := range map[string]struct{ maxBatchLength, expectedRequestCount int }{
		"whole batch":          {0, 1},
		"partial responses":    {2, 3},
		"node without batches": {-1, 1 + 5},
	} {
		t.Run(name, func(t *testing.T) {
			c := startFakeCoordinator(t)
			c.maxBatchLength = test.maxBatchLength
			c.catalog.Topics[1] = newTopic("a", 2, 4, 5, 6, 7)
			c.otherGroups = append(c.otherGroups, api.Group{ID: 4}, api.Group{ID: 5}, api.Group{ID: 6}, api.Group{ID: 7})
			c.commitDuringCopy(2)
			listCommits, heldRequestCount := c.listCommits, 0
			c.listCommits = func(query transactions.CommitQuery) any {
				if query.HoldMillis > 0 {
					c.snapshotRequestCount = 0
				} else if query.EndsHold {
					heldRequestCount = c.snapshotRequestCount
				}
				return listCommits(query)
			}
			require.NoError(t, c.createBackup())
			require.Equal(t, 1, c.holdCount)
			require.ElementsMatch(t, []string{"2", "4", "5", "6", "7"}, c.heldSnapshots)
			require.Equal(t, test.expectedRequestCount, heldRequestCount)
		})
	}
}
