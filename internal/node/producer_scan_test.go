package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/storage/vfs/memfs"
)

func TestScanOfTheLogKeepsEveryProducer(t *testing.T) {
	t.Parallel()
	const scannedProducerCount = 4
	startMembers := func(s *scenario, members ...*testMember) {
		s.start(members...)
		for _, m := range members {
			m.node.process.Limits.ScannedProducerCount = scannedProducerCount
		}
		s.runFor(10 * time.Second)
	}
	loseFiles := func(c *kafkaConnection) {
		c.setClusterSetting("producer.expiry", "1s")
		c.waitUntil("the producers are evicted", func() bool { return c.leader.getGroup().GetProducerCount() == 0 })
		c.removeProducerFiles()
	}
	for name, recoverGroup := range map[string]func(c *kafkaConnection){
		"leader without producer files": func(c *kafkaConnection) {
			loseFiles(c)
			startMembers(c.scenario, c.members...)
			request := RecoveryRequest{Group: testGroup, KeepsMembership: true, AbandonsProducers: true}
			c.awaitCall(func(done func(error)) { c.findLeader().node.RecoverGroup(request, done) })
		},
		"survivor without producer files": func(c *kafkaConnection) {
			loseFiles(c)
			startMembers(c.scenario, c.second)
			c.recoverGroups(c.second, ids.MetadataGroup, testGroup)
			c.start(c.leader, c.third)
		},
		"survivor without a WAL": func(c *kafkaConnection) {
			source := c.third
			for _, g := range source.node.groups.ListGroups() {
				source.loop.Post(func() { source.node.flusher.SyncEverything(g) })
			}
			c.runFor(time.Second)
			directory := source.node.directory.GetCurrentDirectory()
			c.cutPower(c.members...)
			c.leader.fs, c.second.fs = memfs.New(2), memfs.New(2)
			removeFiles(c.t, source.fs, directory+"/wal")
			startMembers(c.scenario, c.members...)
			for _, id := range []ids.Group{ids.MetadataGroup, testGroup} {
				c.recoverGroup(source, RecoveryRequest{Group: id, FromQuarantine: true})
				c.runFor(2 * time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			connections := make([]*kafkaConnection, 7*scannedProducerCount)
			for index := range connections {
				connections[index] = s.connectProducer()
				connections[index].requireResult(nil, 0, "first")
			}
			s.runFor(time.Second)
			recoverGroup(connections[0])
			requireRetries := func(sequence uint32, value string) {
				endOffset := s.findLeader().getGroup().GetState().NextOffset
				for _, c := range connections {
					require.NoError(t, c.sendRequest(s.findLeader(), c.buildRequest(sequence, value)))
				}
				require.Equal(t, endOffset, s.findLeader().getGroup().GetState().NextOffset, "retries were written again")
			}
			s.runFor(time.Minute)
			requireRetries(0, "first")
			s.cutPower(s.members...)
			startMembers(s, s.members...)
			requireRetries(0, "first")
			require.NoError(t, connections[0].sendRequest(s.findLeader(), connections[0].buildRequest(1, "second")))
		})
	}
}
