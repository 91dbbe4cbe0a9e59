package backup

import (
	"testing"

	"pacelog/internal/expectedtest"
	"pacelog/internal/storage/segment"
)

// The cluster retains nothing for a backup, because a slow command would then fill its disks.
func TestBackupOutlastsARetentionThatPassesEverySnapshot(t *testing.T) {
	f := startFakeNode(t)
	f.beforeRead = func(offset int64) error {
		if offset == f.offsets.Start {
			return nil
		}
		f.offsets = segment.Range{Start: f.offsets.End + blockLength, End: f.offsets.End + 4*blockLength}
		return newTransientError("the offset is below the log start")
	}
	expectedtest.RequireFailure(t, f.createBackup(), errOutrun.Error())
}

// A coordinator ends its hold after transactions.MaxCommitHold. Here that precedes each snapshot, and a transaction then commits.
func TestBackupOutlastsTheLongestHoldOfCommits(t *testing.T) {
	c := startFakeCoordinator(t)
	c.cluster.Timeout = 0 // every attempt fails alike
	c.commitDuringCopy(2)
	c.beforeSnapshot = func(string) error {
		if c.isHolding {
			c.markers = append(c.markers, 2)
		}
		return nil
	}
	expectedtest.RequireFailure(t, c.createBackup(), "stopped holding commits")
}
