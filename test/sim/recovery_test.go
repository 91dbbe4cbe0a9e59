package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/storage/vfs"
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
	isDone, err := s.tryRecovery(dataGroup, fromQuarantine, nil)
	require.NoError(s.t, err)
	return isDone
}

// tryRecovery takes the known term from the source, as a plan does.
func (s *scenario) tryRecovery(id ids.Group, fromQuarantine bool, participants []ids.Node) (isDone bool, result error) {
	// A recovery changes the membership without an entry.
	m, p := s.getModel(id), s.leader.process
	clear(m.commits)
	defer clear(m.commits)
	p.node.GetGroupCopies(id, func(copies *node.GroupCopies) {
		request := node.RecoveryRequest{Group: id, FromQuarantine: fromQuarantine, KnownTerm: copies.KnownTerm, Participants: participants}
		p.node.RecoverGroup(request, func(err error) { isDone, result = err == nil, err })
	})
	require.True(s.t, s.scheduler.RunUntil(func() bool { return isDone || result != nil || p.isEnded }, 2*time.Minute))
	return isDone, result
}

// One follower has lost its disk and takes part, and the other is absent and returns. Only that one may be fenced.
func TestMetadataRecoverySurvivesACrashAtAnyStorageOperation(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"source", "participant", "absent node"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			step := 1
			if testing.Short() {
				step = 7
			}
			for operationNumber, hasCrashed := 1, true; hasCrashed; operationNumber += step {
				runScenario(t, 3, 3, func(s *scenario) { hasCrashed = s.crashDuringMetadataRecovery(role, operationNumber) })
			}
		})
	}
}

func (s *scenario) crashDuringMetadataRecovery(role string, operationNumber int) (hasCrashed bool) {
	source, participant, absent := s.leader, s.followers[0], s.followers[1]
	s.appendKeys(source, "a", "b")
	s.scheduler.RunFor(2 * tailExpiry)
	absent.cutPower()
	participant.cutPower()
	participant.replaceDisk(memfs.New(0))
	participant.start()
	s.scheduler.RunFor(3 * time.Second)
	crashDuring := func(crashing *server, step func()) {
		s.logEvent("power fails at operation %d", operationNumber)
		crashing.disk.FailPowerAt(operationNumber)
		step()
		hasCrashed = crashing.disk.IsPowerLost() || s.counts["crash inside a storage call"]+s.counts["crash during recovery"] > 0
		crashing.disk.FailPowerAt(0)
		s.scheduler.RunFor(3 * time.Second)
	}
	participants := []ids.Node{source.config.ID, participant.config.ID}
	isDone := false
	recoverMetadata := func() { isDone, _ = s.tryRecovery(ids.MetadataGroup, false, participants) }
	if crashing := map[string]*server{"source": source, "participant": participant}[role]; crashing != nil {
		crashDuring(crashing, recoverMetadata)
	}
	if source.process.node.GetGroupView(ids.MetadataGroup).Leader == ids.NoNode {
		require.False(s.t, isDone, "a confirmed recovery was lost")
		recoverMetadata()
		require.True(s.t, isDone)
	}
	require.True(s.t, s.recoverGroup(false))
	s.appendKeys(s.awaitLeader(), "after")

	isFenced := func(tested *server) bool {
		return tested.process != nil && tested.process.node != nil && len(tested.process.node.ListFencedDirectories()) > 0
	}
	rejoin := func() {
		absent.recordDiskLoss()
		clear(s.getModel(ids.MetadataGroup).commits) // its replica has the membership from before the recovery
		absent.start()
		s.waitUntil("the absent node is fenced", time.Minute, func() bool { return isFenced(absent) })
	}
	if role == "absent node" {
		crashDuring(absent, rejoin)
	} else {
		rejoin()
	}
	require.False(s.t, isFenced(source) || isFenced(participant))
	for _, directory := range absent.process.node.ListFencedDirectories() { // as the operator does
		for isGone := false; !isGone; {
			var err error
			isGone, err = vfs.RemoveOneFile(absent.disk, directory)
			require.NoError(s.t, err)
		}
	}
	return hasCrashed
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
