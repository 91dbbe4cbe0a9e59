package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/node"
	"pacelog/internal/storage/vfs/memfs"
)

// evictNewProducers returns producers of both kinds that have appended once and have left the leader's memory.
func (s *scenario) evictNewProducers() (producers []*producer) {
	s.execute(controller.Command{AlterSettings: &controller.AlterSettings{Set: map[string]string{"producer.expiry": "1s"}}})
	for _, kind := range []producerKind{namedProducer, namedProducer, kafkaProducer, kafkaProducer} {
		p := s.addProducer(kind, dataGroup)
		s.awaitAcknowledgement(p.produce(s.drawRecords()))
		producers = append(producers, p)
	}
	s.waitUntil("the eviction", time.Minute, func() bool {
		r := s.leader.getReplica(dataGroup)
		return r.GetProducerCount() == 0 && r.GetProducerStore().GetStatus().UnwrittenCount == 0
	})
	return producers
}

// requireDeduplication relies on the model, which fails the run if a retry is written or gets another offset.
func (s *scenario) requireDeduplication(producers []*producer) {
	for _, p := range producers {
		p.retryLastAppend()
		s.waitUntil("the retry", time.Minute, func() bool { return len(p.window) == 0 })
		evicted := p.lastCommitted
		s.awaitAcknowledgement(p.produce(s.drawRecords()))
		duplicateCount := s.counts["retry deduplicated"]
		p.retryAppend(evicted)
		s.waitUntil("the retry after the restore", time.Minute, func() bool { return len(p.window) == 0 })
		require.Greater(s.t, s.counts["retry deduplicated"], duplicateCount)
	}
}

func (s *server) listProducerFiles() []memfs.FileInfo {
	return slices.DeleteFunc(s.disk.ListFiles(), func(file memfs.FileInfo) bool { return !strings.HasSuffix(file.Path, ".run") })
}

func (s *scenario) removeProducerFiles(target *server) {
	target.cutPower()
	for _, file := range target.listProducerFiles() {
		target.recordFileDamage(file.Path)
		require.NoError(s.t, target.disk.Remove(file.Path))
	}
	target.start()
}

// releaseWAL appends until no replay can repeat the earlier evictions.
func (s *scenario) releaseWAL() {
	for range 300 {
		s.appendKeys(s.leader, "filler")
	}
	s.scheduler.RunFor(tailExpiry)
}

func TestLeaderWithoutProducerStateRefusesOnlyWhatItCannotCheck(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		returning, other := s.followers[0], s.followers[1]
		returning.cutPower()
		producers := s.evictNewProducers()
		s.blockBackfill()
		r := s.restartAndRejoin(returning)
		require.True(t, r.GetProducerStore().HasGaps())

		other.cutPower()
		s.appendKeys(s.leader, "counts for quorum")
		s.leader.cutPower()
		other.start()
		require.Equal(t, returning, s.awaitLeader())
		s.awaitAcknowledgement(s.addProducer(kafkaProducer, dataGroup).produce(s.drawRecords()))
		for _, p := range producers {
			p.retryLastAppend()
		}
		s.scheduler.RunFor(3 * time.Second)
		for _, p := range producers {
			require.Len(t, p.window, 1)
		}
		s.network.shouldDrop = nil
		s.requireDeduplication(producers)
		s.leader.start()
	})
}

func TestReplicaIsNotInStepUntilItsLostProducerFileIsReplaced(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		s.evictNewProducers()
		s.releaseWAL()
		s.blockBackfill()
		damaged := s.followers[0]
		s.removeProducerFiles(damaged)
		s.scheduler.RunFor(5 * time.Second)
		r := damaged.getReplica(dataGroup)
		require.Empty(t, r.GetGaps())
		require.False(t, r.IsInStep())
		require.False(t, damaged.process.report.IsReady)
		s.network.shouldDrop = nil
		s.waitUntil("the transfer", time.Minute, r.IsInStep)
		require.NotEmpty(t, damaged.listProducerFiles())
	})
}

func TestEvictedProducersSurviveTheRebuildOfEveryReplica(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		producers := s.evictNewProducers()
		for _, wiped := range s.servers {
			wiped.cutPower()
			wiped.replaceDisk(memfs.New(0))
			wiped.start()
			s.awaitConvergence()
		}
		s.requireDeduplication(producers)
	})
}

func TestRecoveryKeepsEvictedProducers(t *testing.T) {
	t.Parallel()
	for _, fromQuarantine := range []bool{false, true} {
		t.Run(fmt.Sprintf("fromQuarantine=%v", fromQuarantine), func(t *testing.T) {
			runScenario(t, 5, 3, func(s *scenario) {
				producers := s.evictNewProducers()
				s.releaseWAL()
				s.loseMajority(fromQuarantine)
				require.True(t, s.recoverGroup(fromQuarantine))
				s.requireDeduplication(producers)
			})
		})
	}
}

func TestRecoveryTakesEvictedProducersFromAQuarantinedDonor(t *testing.T) {
	t.Parallel()
	runScenario(t, 5, 3, func(s *scenario) {
		producers := s.evictNewProducers()
		s.releaseWAL()
		request := node.RecoveryRequest{Group: dataGroup}
		for _, follower := range s.followers {
			donor := node.Donor{Node: follower.config.ID}
			_, err := fmt.Sscanf(follower.listProducerFiles()[0].Path, "/data-%x/groups/2-%x/", new(uint64), &donor.StoreID)
			require.NoError(t, err)
			request.Donors = append(request.Donors, donor)
			follower.recordFileDamage("/identity")
			follower.kill()
			require.NoError(t, follower.disk.FlipBit("/identity", 200))
			follower.start()
		}
		s.scheduler.RunFor(5 * time.Second)
		s.removeProducerFiles(s.leader)
		s.scheduler.RunFor(3 * time.Second)
		require.True(t, s.leader.getReplica(dataGroup).GetProducerStore().HasGaps())
		clear(s.getDataModel().commits) // A recovery changes the membership without an entry.
		s.awaitCall("the recovery", func(done func(error)) {
			s.leader.process.node.RecoverGroup(request, done)
		})
		s.requireDeduplication(producers)
	})
}

func TestProducersResumeOnceTheOnlyCopyOfTheirStateIsAbandoned(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 1, func(s *scenario) {
		producers := s.evictNewProducers()
		s.releaseWAL()
		s.removeProducerFiles(s.leader)
		var refused []*appendModel
		for _, p := range producers {
			refused = append(refused, p.produce(s.drawRecords()))
		}
		s.scheduler.RunFor(10 * time.Second)
		require.False(t, slices.ContainsFunc(refused, func(a *appendModel) bool { return a.offset >= 0 }))
		require.Contains(t, strings.Join(s.leader.process.report.Problems, "\n"), "pacelog group recover")
		s.awaitCall("the repair", func(done func(error)) {
			s.leader.process.node.RecoverGroup(node.RecoveryRequest{Group: dataGroup, KeepsMembership: true, AbandonsProducers: true}, done)
		})
		s.leader.cutPower()
		s.leader.start()
		for _, a := range refused {
			s.awaitAcknowledgement(a)
		}
	})
}
