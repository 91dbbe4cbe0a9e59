package node

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/transport"
	"pacelog/internal/version"
)

func TestLeaderAtItsCompactionBoundYieldsOnlyToAFollowerThatCompacts(t *testing.T) {
	t.Parallel()
	for _, areAllStuck := range []bool{false, true} {
		s := newScenarioWithMemory(t, 8<<20)
		s.setCompactionAllowance(512 << 10)
		id := s.createCompactedTopic(1, 256<<10)[0]
		leader := s.members[s.leader.node.GetGroupView(id).Leader-1]
		if areAllStuck {
			suspendCompaction(s.members)
		} else {
			suspendCompaction([]*testMember{leader})
		}
		load := s.startOpenLoop(&openLoop{
			groups: []ids.Group{id}, bytesPerSecond: 200e3, batchBytes: 2000, randomBytes: 1, maxPendingBytes: 64 << 10, timeout: time.Minute,
		})
		s.runFor(20 * time.Second)
		acknowledgedBytes := load.acknowledgedBytes
		s.runFor(5 * time.Second)
		g := s.members[s.leader.node.GetGroupView(id).Leader-1].node.groups.FindGroup(id)
		if areAllStuck {
			require.Equal(t, acknowledgedBytes, load.acknowledgedBytes)
			require.Len(t, g.GetState().LeaderChanges, 1)
		} else {
			require.Equal(t, leadership.ReasonFailing, g.GetElectionCause().Reason)
			require.InEpsilon(t, 1e6, load.acknowledgedBytes-acknowledgedBytes, 0.01)
		}
	}
}

func TestLeaderWithoutALinkToTheMetadataLeaderKnowsItsTopic(t *testing.T) {
	t.Parallel()
	for _, clusterVersion := range []version.Cluster{version.Cluster3, version.NewestCluster} {
		for _, isRestarted := range []bool{false, true} {
			t.Run(fmt.Sprintf("version %d, restarted %t", clusterVersion, isRestarted), func(t *testing.T) {
				c := newTestCluster()
				for _, m := range c.members {
					m.maxClusterVersion = clusterVersion
				}
				s := newScenarioOn(t, c)
				for _, m := range s.members { // an upgrade that is not finalized
					s.cutPower(m)
					m.maxClusterVersion = version.NewestCluster
					s.start(m)
				}
				s.runFor(5 * time.Second)
				leader, cut, other := s.cutMetadataLink()
				leader.createTopic(t, "added", 3, 3)
				s.runFor(10 * time.Second)
				if isRestarted {
					s.cutPower(cut)
					s.start(cut)
					s.runFor(5 * time.Second)
				}
				ledCount := 0
				for _, id := range leader.node.GetCatalog().Topics["added"].Groups {
					if other.node.GetGroupView(id).Leader != other.id {
						continue
					}
					s.awaitCall(func(done func(error)) { other.node.TransferLeader(id, cut.id, true, done) })
					require.NotNil(t, cut.node.GetCatalog().Topics["added"], "front ends resolve topics in this catalog")
					require.NotNil(t, cut.node.groups.FindGroup(id).Config)
					ledCount++
				}
				require.Positive(t, ledCount)
			})
		}
	}
}

// transferDropper loses the request to campaign, which names the transfer's reason.
type transferDropper struct {
	transport.Handler
	dropCount *int
}

func (d transferDropper) HandleFrame(peer ids.Node, lane transport.Lane, payload []byte) {
	if lane == transport.Control && bytes.Contains(payload, []byte(leadership.ReasonBalance)) {
		*d.dropCount++
		return
	}
	d.Handler.HandleFrame(peer, lane, payload)
}

func TestFailedTransfersBackOff(t *testing.T) {
	t.Parallel()
	s, dropCount := newScenario(t), 0
	for _, m := range s.members {
		m.handler = transferDropper{m.handler, &dropCount}
	}
	s.addGroups(s.leader, "unbalanced", 6)
	s.runFor(4 * time.Minute)
	require.Positive(t, dropCount)
	require.LessOrEqual(t, dropCount, 6)
}
