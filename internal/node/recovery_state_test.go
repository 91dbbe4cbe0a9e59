package node

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/node/flush"
	"pacelog/internal/replica"
	"pacelog/internal/storage/vfs/memfs"
)

// appendIdempotently appends one record as the named or the Kafka producer of the test.
func (s *scenario) appendIdempotently(isNamed bool, sequence int, value string) (result AppendResult) {
	s.t.Helper()
	request := &AppendRequest{Group: testGroup, Timeout: time.Minute}
	request.Batch = batch.Build([]batch.Record{{Key: []byte(value), Value: []byte(value)}})
	if isNamed {
		request.Producer = &replica.NamedProducer{Name: "truck", Sequence: int64(sequence)}
	} else {
		binary.BigEndian.PutUint64(request.Batch[43:], 7) // the producer's ID
		binary.BigEndian.PutUint16(request.Batch[51:], 0) // its epoch
		binary.BigEndian.PutUint32(request.Batch[53:], uint32(sequence))
		binary.BigEndian.PutUint32(request.Batch[17:], crc32.Checksum(request.Batch[21:], crc32.MakeTable(crc32.Castagnoli)))
	}
	s.waitUntil("the group has a leader", func() bool { return s.findLeader() != nil })
	s.awaitCall(func(done func(error)) {
		request.Done = func(outcome AppendResult) { result = outcome; done(outcome.Err) }
		s.findLeader().node.Append(request)
	})
	return result
}

// recoverFromDamagedWAL wipes the leader, damages the write of damagedText on the third node, and recovers the
// groups there, with the second node as the donor.
func (s *scenario) recoverFromDamagedWAL(damagedText string, isDonorQuarantined bool) {
	source, donor := s.third, s.second
	s.cutPower(s.leader, source)
	s.leader.fs = memfs.New(2)
	damageWAL(s.t, source.fs, damagedText)
	s.start(s.members...)
	if isDonorQuarantined {
		s.quarantine(donor)
	}
	s.runFor(2 * time.Second)
	recovered, other := getCopyReport(source.node, s.awaitCall), getCopyReport(donor.node, s.awaitCall)
	request := RecoveryRequest{Group: testGroup, FromQuarantine: true, Donors: []Donor{{Node: donor.id, StoreID: other.StoreID}}}
	for _, gap := range recovered.Gaps {
		if gap.End = min(gap.End, recovered.History.FindSharedEnd(other.History, other.CommitOffset)); gap.Start < gap.End {
			request.Fills = append(request.Fills, Fill{Node: donor.id, StoreID: other.StoreID, Offsets: gap})
		}
	}
	for _, request := range []RecoveryRequest{{Group: ids.MetadataGroup, FromQuarantine: true}, request} {
		s.recoverGroup(source, request)
	}
}

func TestRecoveryTakesLostSequencesFromAnotherSurvivor(t *testing.T) {
	t.Parallel()
	values := []string{"value-0", "value-1", "value-2"}
	for variant := range 8 {
		isNamed, isDonorQuarantined, damagedText := variant&1 != 0, variant&2 != 0, values[variant/4]
		t.Run(fmt.Sprintf("named=%t quarantined=%t %s", isNamed, isDonorQuarantined, damagedText), func(t *testing.T) {
			s := newScenarioWithMemory(t, 128<<20) // so that no base follows the damage
			for sequence, value := range values {
				if sequence == 2 {
					s.cutPower(s.second) // its last entry is uncommitted
				}
				s.appendIdempotently(isNamed, sequence, value)
			}
			s.recoverFromDamagedWAL(damagedText, isDonorQuarantined)
			for sequence, value := range values {
				retry := s.appendIdempotently(isNamed, sequence, value)
				require.True(t, retry.IsDuplicate, value)
				require.EqualValues(t, 1+sequence, retry.BaseOffset)
			}
			s.appendIdempotently(isNamed, len(values), "new")
			s.requireConvergence("value-0", "value-1", "value-2", "new")
		})
	}
}

func TestRecoveryTakesNoSequenceFromReplacedEntries(t *testing.T) {
	t.Parallel()
	s := newScenarioWithMemory(t, 128<<20)
	deposed := s.leader
	s.isBlocked = func(a, _ *testMember) bool { return a == deposed }
	deposed.node.Append(&AppendRequest{
		Group: testGroup, Batch: batch.Build([]batch.Record{{Key: []byte("replaced")}}),
		Producer: &replica.NamedProducer{Name: "truck"}, Timeout: time.Second, Done: func(AppendResult) {},
	})
	s.waitUntil("another node leads", func() bool { return deposed.getGroup().LedTerm == 0 && s.findLeader() != nil })
	s.cutPower(deposed)
	s.appendKeys("damaged", "late")
	s.leader, s.second, s.isBlocked = s.second, deposed, nil
	s.recoverFromDamagedWAL("damaged", false)
	require.False(t, s.appendIdempotently(true, 0, "replaced").IsDuplicate)
	s.requireConvergence("late", "replaced")
}

func TestRecoveryTakesKafkaSequencesFromSegments(t *testing.T) {
	t.Parallel()
	s := newScenarioWithMemory(t, 128<<20)
	source := s.third
	s.appendIdempotently(false, 0, "value-0")
	s.runFor(time.Second)
	source.loop.Post(func() { source.node.flusher.SyncEverything(source.getGroup()) })
	s.runFor(time.Second)
	s.cutPower(s.members...)
	s.leader.fs, s.second.fs = memfs.New(2), memfs.New(2)
	damageWAL(t, source.fs, "value-0")
	s.start(s.members...)
	for _, id := range []ids.Group{ids.MetadataGroup, testGroup} {
		s.recoverGroup(source, RecoveryRequest{Group: id, FromQuarantine: true})
		s.runFor(2 * time.Second)
	}
	require.True(t, s.appendIdempotently(false, 0, "value-0").IsDuplicate)
	s.appendIdempotently(false, 1, "value-1")
	s.requireConvergence("value-0", "value-1")
}

func TestRecoveryWithoutAWALTakesKafkaSequencesFromTheWholeLog(t *testing.T) {
	t.Parallel()
	s := newScenarioWithMemory(t, 128<<20)
	source := s.third
	s.appendIdempotently(false, 0, "value-0")
	s.appendKeys(slices.Repeat([]string{strings.Repeat("x", 256<<10)}, 140)...) // 70 MiB
	s.runFor(2 * flush.MaxUnsyncedAge)
	walDirectory := source.node.directory.GetWALDirectory(int64(source.node.directory.GetIncarnation()))
	s.cutPower(s.members...)
	s.leader.fs, s.second.fs = memfs.New(2), memfs.New(2)
	removeFiles(t, source.fs, walDirectory)
	s.start(s.members...)
	for _, id := range []ids.Group{ids.MetadataGroup, testGroup} {
		s.recoverGroup(source, RecoveryRequest{Group: id, FromQuarantine: true})
		s.runFor(2 * time.Second)
	}
	require.True(t, s.appendIdempotently(false, 0, "value-0").IsDuplicate)
}
