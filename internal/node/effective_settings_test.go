package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

// separateLeaders returns the leaders of the data group and of the metadata group, which differ, and the third node.
func (s *scenario) separateLeaders() (leader, metadataLeader, other *testMember) {
	metadataLeader = s.members[s.leader.node.GetGroupView(ids.MetadataGroup).Leader-1]
	if metadataLeader == s.leader {
		s.awaitCall(func(done func(error)) { s.leader.node.TransferLeader(testGroup, s.second.id, true, done) })
		s.runFor(time.Second)
	}
	leader = s.findLeader()
	return leader, metadataLeader, s.members[5-leader.id-metadataLeader.id]
}

func TestReplicaWithAStaleCatalogUsesTheSettingsInItsLog(t *testing.T) {
	t.Parallel()
	for name, value := range map[string]string{controller.CompactionRetainBytesSetting: "1073741824", controller.CleanupPolicySetting: "delete"} {
		for _, role := range []string{"leader", "follower"} {
			t.Run(name+" on the "+role, func(t *testing.T) {
				s := newScenarioWithMemory(t, 64<<20)
				leader, metadataLeader, follower := s.separateLeaders()
				stale, connected := leader, follower
				if role == "follower" {
					stale, connected = follower, leader
				}
				alterTopic := func(config map[string]string) {
					command := controller.Command{AlterTopic: &controller.AlterTopic{Name: "topic", SetConfig: config}}
					s.awaitCall(func(done func(error)) { connected.node.Execute(command, time.Minute, done) })
					s.runFor(time.Second)
				}
				for _, m := range s.members {
					m.node.process.Limits.CompactionAllowanceBytes = 1 << 20
				}
				alterTopic(map[string]string{controller.CompactionRetainBytesSetting: "1048576", "max.message.bytes": "1000"})
				connected.refuseCatalogTransfers()
				s.isBlocked = func(a, b *testMember) bool { return a == stale && b == metadataLeader }
				alterTopic(map[string]string{name: value, "max.message.bytes": "100000"})
				s.appendIncompressible(leader, 150)

				staleTopic, expected := stale.node.GetCatalog().Topics["topic"], connected.node.GetCatalog().Topics["topic"].Config
				require.NotEqual(t, expected, staleTopic.Config)
				require.Equal(t, expected, *stale.getGroup().Config)
				require.Equal(t, expected, *stale.node.GetGroupConfig(staleTopic, testGroup))

				s.isBlocked = nil
				s.runFor(3 * time.Second)
				topic := stale.node.GetCatalog().Topics["topic"]
				require.Same(t, &topic.Config, stale.node.GetGroupConfig(topic, testGroup))
			})
		}
	}
}
