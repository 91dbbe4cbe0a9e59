package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/storage/segment"
)

func TestCreateKeepsARangeThatARecoveryGaveUp(t *testing.T) {
	for name, loseRange := range map[string]func(*fakeNode){
		"reported":            func(f *fakeNode) { f.lostRanges = []segment.Range{{Start: 10, End: 20}} },
		"before finalization": func(f *fakeNode) { f.blockRawBytes, f.offsets.Start = 0, 10 },
	} {
		t.Run(name, func(t *testing.T) {
			f := startFakeNode(t)
			f.blockRawBytes = 1000
			previous := f.requireBackup("2@0", "2@10", "2@20")
			loseRange(f)
			for range 2 {
				require.ErrorIs(t, f.createBackup(), ErrLostRecords)
				f.requireUnchangedBackup(previous)
			}
			f.options.DiscardsLostRecords = true
			require.NoError(t, f.createBackup())
			f.options.DiscardsLostRecords, f.offsets.Start = false, f.offsets.Start+10
			require.NoError(t, f.createBackup(), "the option is needed once")
		})
	}
}

func TestCreateAcceptsALostRangeThatItNeverHeld(t *testing.T) {
	f := startFakeNode(t)
	f.blockRawBytes = 1000
	f.requireBackup("2@0", "2@10", "2@20")
	f.blockRawBytes, f.offsets.End, f.lostRanges = 0, 40, []segment.Range{{Start: 30, End: 40}}
	f.requireBackup("2@30")
}

// The new snapshot's state no longer lists the aborted transactions of a lost range, so a restore would serve their records.
func TestCreateKeepsNoChunkWithDiscardedRecords(t *testing.T) {
	f := startFakeNode(t)
	f.blockRawBytes = 1000
	f.requireBackup("2@0", "2@10", "2@20")
	f.lostRanges, f.options.DiscardsLostRecords = []segment.Range{{Start: 10, End: 20}}, true
	f.requireBackup("2@0", "2@10", "2@20")
	f.offsets.End, f.options.DiscardsLostRecords = 40, false
	f.requireBackup("2@30")
}

func TestResumedCreateKeepsNoChunkWithRecordsLostMeanwhile(t *testing.T) {
	f := startFakeNode(t)
	f.blockRawBytes = 1000
	f.runAtOffset(20, func() error { return &api.Error{Message: "injected"} })
	require.ErrorContains(t, f.createBackup(), "injected")
	f.lostRanges = []segment.Range{{Start: 10, End: 20}}
	f.requireBackup("2@0", "2@10", "2@20")
}

func TestLostRangeBehindAnOpenTransactionIsNoCompaction(t *testing.T) {
	f := startFakeNode(t)
	f.unstableOffsetCount, f.lostRanges = 25, []segment.Range{{End: 30}}
	f.requireBackup("2@0", "2@10", "2@20")
	f.requireBackup()
}

func TestCompactionBeyondAnOpenTransactionFailsTheCopy(t *testing.T) {
	f := startFakeNode(t)
	f.unstableOffsetCount, f.compactedThrough = 25, 30
	require.ErrorIs(t, f.createBackup(), errOvertaken)
}
