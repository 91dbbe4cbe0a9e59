package node

import (
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/node/scrub"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

// appendIncompressible appends batchCount batches of 30 KiB through m, 20 ms apart.
func (s *scenario) appendIncompressible(m *testMember, batchCount int) {
	s.t.Helper()
	source := rand.NewChaCha8([32]byte{})
	for range batchCount {
		value := make([]byte, 30<<10)
		_, _ = source.Read(value)
		s.awaitCall(func(done func(error)) {
			m.node.Append(&AppendRequest{
				Group: testGroup, Batch: batch.Build([]batch.Record{{Key: value[:8], Value: value}}),
				Timeout: 5 * time.Second, Done: func(result AppendResult) { done(result.Err) },
			})
		})
		s.runFor(20 * time.Millisecond)
	}
}

// newScenarioWithUnreadDamage flips a bit on the third node that the scrubber reaches after 6 s.
func newScenarioWithUnreadDamage(t *testing.T) *scenario {
	s := newScenarioWithMemory(t, 64<<20)
	*accessField[bool](&s.third.node.scrubber, "isBusy") = true
	s.appendIncompressible(s.leader, 250)
	s.runFor(35 * time.Second)
	directory := s.third.node.stores.GetStoreDirectory(s.third.getGroup())
	names, err := s.third.fs.List(directory)
	require.NoError(t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return path.Ext(name) != ".seg" })
	// Without the confirmation of its last sync, Open would verify the file and take the damage for a torn write.
	require.NoError(t, vfs.SyncTree(s.third.fs, directory))
	require.NoError(t, s.third.fs.FlipBit(path.Join(directory, slices.Max(names)), 8*(6<<20+1000)))
	return s
}

func TestScrubResumesAfterShortBoots(t *testing.T) {
	t.Parallel()
	s := newScenarioWithUnreadDamage(t)
	var damageCounts []int64
	for range 4 {
		s.cutPower(s.third)
		s.start(s.third)
		s.runFor(3 * time.Second)
		damageCounts = append(damageCounts, s.third.node.process.Counters.DamagedRangeCount)
	}
	require.Zero(t, damageCounts[0], "one boot must be too short to reach the damage")
	require.Positive(t, slices.Max(damageCounts))
}

func TestUnreadableStoreAndDamagedCursorDoNotStopTheScrubber(t *testing.T) {
	t.Parallel()
	s := newScenarioWithUnreadDamage(t)
	s.cutPower(s.third)
	s.start(s.third)
	s.runFor(3 * time.Second)
	unreadable := s.third.node.stores.GetStoreDirectory(s.third.node.groups.FindGroup(ids.MetadataGroup))
	require.NoError(t, s.third.fs.FlipBit(s.third.node.scrubber.GetScrubPath(), 200))
	s.cutPower(s.third)
	s.start(s.third)
	s.runFor(100 * time.Millisecond)
	errorCount := 0
	s.third.fs.SetFaultHook(func(operation memfs.Operation, name string) error {
		if operation == memfs.Read && strings.HasPrefix(name, unreadable) {
			errorCount++
			return syscall.EIO
		}
		return nil
	})
	s.runFor(30 * time.Second)
	require.GreaterOrEqual(t, errorCount, scrub.MaxScrubErrorCount)
	require.Positive(t, *accessGroupField[int64](s.third.getGroup(), "stores", "damageCount"))
}

func TestNewScrubPassFollowsAResumedOneAtOnce(t *testing.T) {
	t.Parallel()
	s := newScenarioWithUnreadDamage(t)
	end := s.third.getGroup().GetState().NextOffset
	cursor := fmt.Appendf(nil, `{"group":%d,"offset":%d,"end_offset":%d}`, testGroup, end-5, end)
	require.NoError(t, vfs.WriteSmallFile(s.third.fs, s.third.node.scrubber.GetScrubPath(), cursor))
	s.cutPower(s.third)
	s.start(s.third)
	s.runFor(15 * time.Second)
	require.Positive(t, s.third.node.process.Counters.DamagedRangeCount)
}
