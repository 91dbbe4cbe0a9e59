package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/node"
	"pacelog/internal/storage/vfs/memfs"
)

// The survivor holds every record, so the usual checks apply to the recovered group too. An operator repeats
// a recovery that a crash has interrupted.
func TestRecoverySurvivesACrashAtAnyStorageOperation(t *testing.T) {
	t.Parallel()
	for _, fromQuarantine := range []bool{false, true} {
		t.Run(fmt.Sprintf("fromQuarantine=%v", fromQuarantine), func(t *testing.T) {
			t.Parallel()
			step := 1
			if testing.Short() {
				step = 10
			}
			for operationNumber, hasCrashed := 1, true; hasCrashed; operationNumber += step {
				runScenario(t, 5, 3, func(s *scenario) {
					s.loseMajority(fromQuarantine)
					s.logEvent("power fails at operation %d", operationNumber)
					s.leader.disk.FailPowerAt(operationNumber)
					hasCrashed = !s.recoverGroup(fromQuarantine)
					s.leader.disk.FailPowerAt(0)
					if !hasCrashed {
						s.leader.cutPower()
						s.leader.start()
					}
					s.scheduler.RunFor(3 * time.Second)
					if r := s.leader.getReplica(dataGroup); r == nil || !s.isLeader(s.leader) {
						require.True(t, hasCrashed, "a confirmed recovery was lost")
						require.True(t, s.recoverGroup(fromQuarantine && r == nil))
					}
					s.appendKeys(s.awaitLeader(), "after")
				})
			}
		})
	}
}

// loseMajority leaves only the leader's replica, with records in both its segments and its WAL.
func (s *scenario) loseMajority(quarantinesSurvivor bool) {
	s.appendKeys(s.leader, "a", "b")
	s.compactEverything()
	s.appendKeys(s.leader, "c")
	s.scheduler.RunFor(2 * tailExpiry)
	for _, lost := range s.followers {
		lost.cutPower()
		lost.replaceDisk(memfs.New(0))
		lost.start()
	}
	s.scheduler.RunFor(3 * time.Second)
	if quarantinesSurvivor {
		s.leader.recordFileDamage("/identity")
		s.leader.kill()
		require.NoError(s.t, s.leader.disk.FlipBit("/identity", 200))
		s.leader.start()
		s.scheduler.RunFor(3 * time.Second)
	}
}

// recoverGroup returns false if the process ends first.
func (s *scenario) recoverGroup(fromQuarantine bool) (isDone bool) {
	// A recovery changes the membership without an entry.
	m, p := s.getDataModel(), s.leader.process
	clear(m.commits)
	defer clear(m.commits)
	p.node.RecoverGroup(node.RecoveryRequest{Group: dataGroup, FromQuarantine: fromQuarantine}, func(err error) {
		require.NoError(s.t, err)
		isDone = true
	})
	require.True(s.t, s.scheduler.RunUntil(func() bool { return isDone || p.isEnded }, time.Minute))
	return isDone
}

func TestProducerExpiresOnAllReplicasAndResumes(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		s.execute(controller.Command{AlterSettings: &controller.AlterSettings{Set: map[string]string{"producer.expiry": "5s"}}})
		p := s.addProducer(kafkaProducer, dataGroup)
		s.awaitAcknowledgement(p.produce(s.drawRecords()))
		s.followers[0].cutPower()
		s.waitUntil("the expiry", time.Minute, func() bool { return s.leader.getReplica(dataGroup).GetProducerCount() == 0 })
		require.Zero(t, s.restartAndRejoin(s.followers[0]).GetProducerCount())
		s.awaitAcknowledgement(p.produce(s.drawRecords()))
	})
}
