package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/transport"
)

func newRetentionCommand(retentionMillis string) controller.Command {
	return controller.Command{AlterTopic: &controller.AlterTopic{
		Name: topicName, SetConfig: map[string]string{"cleanup.policy": "delete", "retention.ms": retentionMillis},
	}}
}

func (s *scenario) executeOn(target *server, command controller.Command) (result error) {
	s.awaitCall("a command", func(done func(error)) {
		target.process.node.Execute(command, 5*time.Second, func(err error) { result = err; done(nil) })
	})
	return result
}

// moveMetadataLeaderFromReplicas returns a metadata leader that holds no replica of the data group.
func (s *scenario) moveMetadataLeaderFromReplicas() (leader *server) {
	s.waitUntil("a metadata leader without a replica of the data group", 5*time.Minute, func() bool {
		leader = s.getServer(max(1, s.leader.process.node.GetGroupView(ids.MetadataGroup).Leader))
		if leader.getReplica(dataGroup) == nil {
			return true
		}
		heal := s.isolateServers(leader)
		s.scheduler.RunFor(3 * time.Second)
		heal()
		s.scheduler.RunFor(3 * time.Second)
		return false
	})
	s.leader = s.awaitLeader()
	s.followers = slices.DeleteFunc(slices.Clone(s.servers), func(other *server) bool { return other == s.leader || other.getReplica(dataGroup) == nil })
	return leader
}

func (s *scenario) getLogStart() int64 { return s.getDataModel().retention.LogStart }

func TestLeaderWithAnOldCatalogAppliesTheNewSettings(t *testing.T) {
	t.Parallel()
	runScenario(t, 7, 3, func(s *scenario) {
		metadataLeader := s.moveMetadataLeaderFromReplicas()
		s.execute(newRetentionCommand("20000"))
		s.execute(controller.Command{AlterSettings: &controller.AlterSettings{Set: map[string]string{"named.producer.expiry": "20s"}}})
		s.awaitAcknowledgement(s.addProducer(namedProducer, dataGroup).produce(s.drawRecords()))
		s.network.shouldDrop = func(path route, _ transport.Lane) bool {
			from, to := s.getServer(path.from), s.getServer(path.to)
			return slices.Contains(s.followers, from) && to.getReplica(dataGroup) == nil || slices.Contains(s.followers, to) && from.getReplica(dataGroup) == nil
		}
		s.scheduler.RunFor(3 * time.Second)
		require.NoError(t, s.executeOn(metadataLeader, newRetentionCommand("90000")))
		require.NoError(t, s.executeOn(metadataLeader, controller.Command{AlterSettings: &controller.AlterSettings{Unset: []string{"named.producer.expiry"}}}))
		heal := s.isolateServers(s.leader)
		for _, follower := range s.followers {
			follower.cutPower()
			follower.start()
		}
		s.scheduler.RunFor(time.Minute)
		successor := s.awaitLeader()
		require.EqualValues(t, 20000, successor.process.node.GetCatalog().Topics[topicName].Config.RetentionMillis)
		require.Zero(t, s.getLogStart())
		require.Equal(t, 1, successor.getReplica(dataGroup).GetProducerCount())
		s.waitUntil("retention without the metadata group", time.Minute, func() bool { return s.getLogStart() > 0 })
		heal()
	})
}

func TestNewSettingsAreNotConfirmedWhileAGroupIsUnreachable(t *testing.T) {
	t.Parallel()
	runScenario(t, 7, 3, func(s *scenario) {
		metadataLeader := s.moveMetadataLeaderFromReplicas()
		heal := s.isolateServers(s.leader, s.followers[0])
		s.scheduler.RunFor(3 * time.Second)
		for range 2 { // The second command changes nothing in the catalog.
			err := s.executeOn(metadataLeader, newRetentionCommand("-1"))
			require.ErrorIs(t, err, node.ErrOutcomeUnknown)
			require.ErrorContains(t, err, "events:0")
		}
		heal()
		require.NoError(t, s.executeOn(metadataLeader, newRetentionCommand("-1")))
	})
}

func (s *server) setClockError(offset time.Duration) {
	s.wallOffset = offset
	s.process.loop.SetWallOffset(offset)
}

func TestOneWrongClockDeletesNothingEarly(t *testing.T) {
	t.Parallel()
	const clockError = 30 * 24 * time.Hour
	appendAndAdvanceClock := func(s *scenario) {
		s.appendKeys(s.leader, "key")
		s.leader.setClockError(clockError)
	}
	for name, test := range map[string]struct {
		replicaCount int
		script       func(*scenario)
	}{
		"leader is ahead": {3, appendAndAdvanceClock},
		"leader is ahead and has one follower": {3, func(s *scenario) {
			appendAndAdvanceClock(s)
			s.isolateServers(s.followers[0])
		}},
		"leader was behind": {3, func(s *scenario) {
			s.leader.setClockError(-clockError)
			s.scheduler.RunFor(time.Second)
			s.appendKeys(s.leader, "key")
			s.leader.setClockError(0)
		}},
		"sole replica is ahead and isolated": {1, func(s *scenario) {
			appendAndAdvanceClock(s)
			s.isolateServers(s.leader)
		}},
		"sole replica is ahead and restarts isolated": {1, func(s *scenario) {
			appendAndAdvanceClock(s)
			s.isolateServers(s.leader)
			s.leader.cutPower()
			s.leader.start()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, test.replicaCount, func(s *scenario) {
				s.execute(newRetentionCommand("60000"))
				test.script(s)
				s.scheduler.RunFor(50 * time.Second)
				require.Zero(t, s.getLogStart())
				clear(s.network.blockCounts)
				s.waitUntil("retention by age", time.Minute, func() bool { return s.getLogStart() > 0 })
			})
		})
	}
}
