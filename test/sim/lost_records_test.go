package sim

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/node"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

// damageText flips a bit in each file of target that has suffix and holds text.
func (s *scenario) damageText(target *server, suffix, text string) {
	isFound := false
	for _, info := range target.disk.ListFiles() {
		if !strings.HasSuffix(info.Path, suffix) {
			continue
		}
		file, err := target.disk.Open(info.Path, vfs.Existing)
		require.NoError(s.t, err)
		content := vfs.NewBuffer(int(info.Size))
		_, err = file.ReadAt(content, 0)
		require.NoError(s.t, err)
		require.NoError(s.t, file.Close())
		if index := bytes.Index(content, []byte(text)); index >= 0 {
			isFound = true
			target.recordFileDamage(info.Path)
			require.NoError(s.t, target.disk.FlipBit(info.Path, 8*int64(index)))
		}
	}
	require.True(s.t, isFound, "no %s file holds %q", suffix, text)
}

func (s *scenario) getCopies(target *server) (copies *node.GroupCopies) {
	s.awaitCall("a report of copies", func(done func(error)) {
		target.process.node.GetGroupCopies(dataGroup, func(result *node.GroupCopies) { copies = result; done(nil) })
	})
	return copies
}

// The model fails if a retry commits again.
func TestRetryAfterRecoveryFromADamagedWALIsWrittenOnce(t *testing.T) {
	t.Parallel()
	for _, kind := range []producerKind{kafkaProducer, namedProducer} {
		runScenario(t, 5, 3, func(s *scenario) {
			donor, lost := s.followers[0], s.followers[1]
			retrying := s.addProducer(kind, dataGroup)
			sent := retrying.produce([]batch.Record{{Key: []byte("retried-key"), Value: []byte("value")}})
			s.awaitAcknowledgement(sent)
			s.scheduler.RunFor(50 * time.Millisecond)
			donor.cutPower()
			s.appendKeys(s.leader, "later")
			s.leader.cutPower()
			lost.cutPower()
			lost.replaceDisk(memfs.New(0))
			s.damageText(s.leader, ".wal", "retried-key")
			for _, stopped := range []*server{s.leader, donor, lost} {
				stopped.start()
			}
			s.scheduler.RunFor(3 * time.Second)

			gaps, storeID := s.getCopies(s.leader).Quarantined[0].Gaps, s.getCopies(donor).Current[0].StoreID
			require.Len(t, gaps, 1)
			// A recovery changes the membership without an entry, and the digest after a lost entry is unknown.
			m := s.getDataModel()
			clear(m.commits)
			m.digest, m.digests[m.getNextOffset()] = 0, 0
			s.awaitCall("the recovery", func(done func(error)) {
				s.leader.process.node.RecoverGroup(node.RecoveryRequest{
					Group: dataGroup, FromQuarantine: true, Donors: []node.Donor{{Node: donor.config.ID, StoreID: storeID}},
					Fills: []node.Fill{{Node: donor.config.ID, StoreID: storeID, Offsets: gaps[0]}},
				}, done)
			})
			clear(m.commits)
			sent.isFinished, retrying.window = false, []*appendModel{sent}
			retrying.fillWindow()
		})
	}
}

// A later record replaces the lost one, so the usual checks of the content apply once compaction has resumed.
func TestGapWithoutAnyCopyIsReportedAndAbandoned(t *testing.T) {
	t.Parallel()
	runScenario(t, 5, 3, func(s *scenario) {
		s.blockBackfill()
		s.createGap(s.followers[0], "lost-key")
		s.scheduler.RunFor(time.Minute) // the record leaves the WAL
		s.followers[1].cutPower()
		s.followers[1].replaceDisk(memfs.New(0))
		s.followers[1].start()
		s.leader.cutPower()
		s.damageText(s.leader, ".seg", "lost-key")
		s.leader.start()
		s.network.shouldDrop = nil
		s.scheduler.RunFor(10 * time.Second)

		s.leader = s.awaitLeader()
		s.appendKeys(s.leader, "lost-key")
		require.Contains(t, fmt.Sprint(s.leader.process.report.Problems), "pacelog group recover")
		request := node.RecoveryRequest{Group: dataGroup, KeepsMembership: true, LostRanges: s.leader.getReplica(dataGroup).GetGaps()}
		s.awaitCall("the recovery", func(done func(error)) { s.leader.process.node.RecoverGroup(request, done) })
		s.compactEverything()
	})
}
