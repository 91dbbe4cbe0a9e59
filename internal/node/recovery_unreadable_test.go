package node

import (
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs/memfs"
)

func TestOnlyAConfirmedRecoveryDropsAnUnreadableRange(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ hasOtherCopy, isTransient, hasWAL bool }{
		"sole copy":        {},
		"other copy":       {hasOtherCopy: true},
		"transient error":  {hasOtherCopy: true, isTransient: true},
		"range in the WAL": {hasOtherCopy: true, hasWAL: true},
	} {
		t.Run(name, func(t *testing.T) {
			s, isFailing := newScenarioWithFullSegments(t), false
			source, recordCount := s.second, s.second.getGroup().GetState().NextOffset
			badPath := source.listFullSegments()[0]
			walDirectory := path.Join(source.node.directory.GetCurrentDirectory(), datadir.WALDirectoryName)
			s.runFor(time.Minute) // the catalog reaches its segments
			if s.cutPower(s.members...); !c.hasWAL {
				removeFiles(t, source.fs, walDirectory)
			}
			s.leader.fs, s.third.fs = memfs.New(2), memfs.New(3)
			s.start(s.members...)
			s.quarantine(source)
			s.runFor(5 * time.Second)
			s.restartWithBadPage(source, badPath, 50, &isFailing)
			s.runFor(5 * time.Second)
			request := RecoveryRequest{Group: testGroup, FromQuarantine: true, MinOffsetCount: recordCount}
			if c.hasOtherCopy {
				request.Offers = []Fill{{Node: s.third.id, Offsets: segment.Range{Start: recordCount - 1, End: recordCount}}}
			}
			recoverGroup := func() error {
				return s.awaitError(t, func(done func(error)) { source.node.RecoverGroup(request, done) })
			}

			isFailing = true
			require.Error(t, recoverGroup())
			planned := getCopyReport(source.node, s.awaitCall)
			require.Equal(t, c.hasWAL, len(planned.Gaps) == 0, "the next plan has the gaps %v", planned.Gaps)
			if !c.hasWAL {
				require.ErrorContains(t, recoverGroup(), "are unreadable", "the first plan did not confirm that loss")
			}

			request.MinOffsetCount = planned.CountHeldOffsets()
			if isFailing = !c.isTransient; isFailing {
				recordCount = request.MinOffsetCount
			}
			s.recoverGroup(source, RecoveryRequest{Group: ids.MetadataGroup, FromQuarantine: true})
			require.NoError(t, recoverGroup())
			s.runFor(5 * time.Second)
			require.Len(t, readValues(t, source.node, Local, s.awaitCall), int(recordCount))
		})
	}
}
