package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/node/transactions"
	"pacelog/internal/version"
)

func TestPassIsRepeatedOnlyForALateDeletion(t *testing.T) {
	const everyPass = 1000
	for name, test := range map[string]struct {
		deletionAge                    time.Duration
		removalCount                   int // of the first snapshots of the topic, each of which has a higher log start
		lacksOffsets, isCutUnsupported bool
		expectedPassCount              int
		expectedError                  error
	}{
		"retention":              {deletionAge: 24 * time.Hour, removalCount: everyPass, expectedPassCount: 1},
		"new leader":             {expectedPassCount: 1},
		"no consumer offsets":    {removalCount: everyPass, lacksOffsets: true, expectedPassCount: 1},
		"one deletion":           {removalCount: 1, expectedPassCount: 2},
		"deletion up to a hold":  {removalCount: 2, expectedPassCount: 2},
		"deletion after a hold":  {removalCount: 3, expectedPassCount: 3},
		"coordinator of 0.5.0":   {removalCount: 3, isCutUnsupported: true, expectedPassCount: 3},
		"holds that always fail": {removalCount: everyPass, expectedPassCount: maxPassCount, expectedError: errNoCut},
	} {
		t.Run(name, func(t *testing.T) {
			c := startFakeCoordinator(t)
			c.catalog.Topics = c.catalog.Topics[:2]
			if !test.lacksOffsets {
				c.catalog.Topics = append(c.catalog.Topics, newTopic(controller.OffsetsTopic, 3))
			}
			if test.isCutUnsupported {
				c.catalog.ClusterVersion = version.Cluster5
				c.listCommits = func(transactions.CommitQuery) any { return &api.Error{Code: string(controller.CodeNotFound)} }
			}
			c.minDeletionAgeMillis = new(test.deletionAge.Milliseconds())
			removalCount, passCount := 0, 0
			c.beforeSnapshot = func(id string) error {
				if id == "2" && removalCount < test.removalCount {
					removalCount++
					c.offsets.Start, c.offsets.End = c.offsets.End, c.offsets.End+blockLength
				}
				if id == "3" || test.lacksOffsets {
					passCount++
				}
				return nil
			}
			require.ErrorIs(t, c.createBackup(), test.expectedError)
			require.Equal(t, test.expectedPassCount, passCount)
		})
	}
}

// The hold of DeleteRecords expires, however long the other topics take.
func TestTopicWithALateDeletionIsCopiedFirstInTheNextPass(t *testing.T) {
	c := startFakeCoordinator(t)
	c.catalog.Topics = append(c.catalog.Topics, newTopic(controller.OffsetsTopic, 4))
	c.otherGroups = append(c.otherGroups, api.Group{ID: 4})
	c.offsets.End = blockLength
	c.beforeSnapshot = func(id string) error {
		c.minDeletionAgeMillis, c.offsets.Start = nil, 0
		if id == "3" {
			c.minDeletionAgeMillis, c.offsets.Start = new(int64), blockLength
		}
		return nil
	}
	c.commitDuringCopy(2)
	listCommits := c.listCommits
	c.listCommits = func(query transactions.CommitQuery) any {
		if query.HoldMillis > 0 {
			c.reads, c.offsets.End = nil, c.offsets.End+blockLength
		}
		return listCommits(query)
	}
	require.NoError(t, c.createBackup())
	require.Equal(t, []string{"3@20", "4@10", "4@20", "2@20"}, c.reads)
}
