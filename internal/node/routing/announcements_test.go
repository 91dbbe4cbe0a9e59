package routing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/componenttest"
	"pacelog/internal/node/process"
	"pacelog/internal/raft"
	"pacelog/internal/version"
)

type emptyCluster struct{}

func (emptyCluster) GetCluster() ids.Cluster                                  { return 0 }
func (emptyCluster) GetClusterVersion() version.Cluster                       { return version.Cluster3 }
func (emptyCluster) GetCatalog() *controller.Catalog                          { return controller.NewCatalog() }
func (emptyCluster) HandleMembershipAnnouncement(ids.Group, *raft.Membership) {}
func (emptyCluster) HandleRouteChange(ids.Group)                              {}

func TestViewNamesTheLiveLeaderOfTheHighestTerm(t *testing.T) {
	const id = ids.Group(2)
	f := componenttest.NewFixture(t)
	newTable := func(context *process.Context) *Table {
		var table Table
		table.Init(context, Dependencies{Directory: emptyCluster{}, Peers: f.Peers, Metadata: emptyCluster{}, Events: emptyCluster{}})
		return &table
	}
	receiver := newTable(f.Context)
	announceLeader := func(leader ids.Node, term uint64) ids.Node {
		sender, p := newTable(&process.Context{Config: process.Config{ID: leader}}), f.Peers.FindPeer(leader)
		sender.setRoute(id, newRoute(leader, term, 1, componenttest.NewMembership(3), nil))
		sender.sendMessages(f.Peers.FindPeer(1), sender.encodeAnnouncements([]ids.Group{id}))
		receiver.PublishLiveness(p)
		receiver.HandleAnnouncement(p, f.Peers.TakeMessage())
		return receiver.GetGroupView(id).Leader
	}
	require.EqualValues(t, 2, announceLeader(2, 5))
	require.EqualValues(t, 2, announceLeader(3, 4))
	receiver.ForgetLeader(2)
	require.Equal(t, ids.NoNode, announceLeader(3, 4))
	require.EqualValues(t, 3, announceLeader(3, 6))
	f.Peers.FindPeer(3).Link.IsAlive = false
	require.Equal(t, ids.NoNode, announceLeader(3, 7))
}
