package admin

import (
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/localcluster"
	"pacelog/internal/node"
	"pacelog/internal/storage/segment"
)

func TestRecoveryWaitsForEveryRunningNode(t *testing.T) {
	report := newCopyReport(1, 10)
	report.Members = []node.MemberReport{{Node: 8}}
	copies := map[ids.Node]*node.GroupCopies{1: {Quarantined: []node.CopyReport{report}}, 2: {HasUnreadStore: true}}
	live, abandoned := []ids.Node{1, 2, 3}, []ids.Node{7}
	addresses := node.PeerAddresses{ByNode: map[ids.Node]string{1: "open-1", 4: "open-4", 5: "closed", 6: "open-1", 7: "open-7"}}
	probe := func(address string) bool { return strings.HasPrefix(address, "open") }
	require.Equal(t, []ids.Node{2, 3, 4}, findPendingNodes(copies, live, abandoned, addresses, probe))
	addresses.UnidentifiedSeeds = []string{"closed", "open-seed"}
	require.Equal(t, []ids.Node{2, 3, 4, 8}, findPendingNodes(copies, live, abandoned, addresses, probe))
}

func TestProbeFindsAListenerThatNeverAccepts(t *testing.T) {
	address, reservation, err := localcluster.ReserveAddress(0)
	require.NoError(t, err)
	defer reservation.Close()
	require.False(t, isListening(t.Context(), address))
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", address)
	require.NoError(t, err)
	defer listener.Close()
	require.True(t, isListening(t.Context(), address))
}

func TestGapOfALeaderIsGivenUpOnlyIfNoVoterCanHoldIt(t *testing.T) {
	group := &controller.Group{ID: 2, Topic: "t", Voters: []ids.Node{1, 2, 3}}
	leader := newCopyReport(1, 100, segment.Range{Start: 10, End: 30})
	leader.Role = leaderRole
	for _, id := range group.Voters {
		leader.Members = append(leader.Members, node.MemberReport{Node: id, IsVoter: true})
	}
	copies := map[ids.Node]*node.GroupCopies{
		1: {Current: []node.CopyReport{leader}},
		2: {Current: []node.CopyReport{newCopyReport(1, 100, segment.Range{Start: 20, End: 40})}},
	}
	_, _, err := planRecovery(group, copies, noChoices)
	require.ErrorContains(t, err, "unreachable voters (3)")
	withoutThird, _, err := planRecovery(group, copies, noChoices, 3)
	require.NoError(t, err)

	copies[3] = &node.GroupCopies{}
	recovery, request, err := planRecovery(group, copies, noChoices)
	require.NoError(t, err)
	require.NotEqual(t, withoutThird.Confirmation, recovery.Confirmation)
	require.True(t, request.KeepsMembership)
	require.Equal(t, []node.Fill{{Node: 2, Offsets: segment.Range{Start: 10, End: 20}}}, request.Fills)
	require.Equal(t, []segment.Range{{Start: 20, End: 30}}, request.LostRanges)
}

func TestCopyFromBeforeAPurgeIsTheLastChoice(t *testing.T) {
	// Only a fill that reaches the purge point includes the tombstones of its own records.
	for oldFillEnd, expectsWarning := range map[int64]bool{49: true, 50: false} {
		source := newCopyReport(1, 100, segment.Range{End: 60})
		compacted := newCopyReport(1, 70, segment.Range{Start: 40, End: 70}.Subtract([]segment.Range{{Start: oldFillEnd, End: 50}})...)
		source.PurgePoint, compacted.CompactedThrough = 50, 50
		recovery, request, err := planRecovery(&controller.Group{ID: 2, Voters: []ids.Node{1, 2, 3}}, map[ids.Node]*node.GroupCopies{
			1: {Current: []node.CopyReport{source}},
			2: {Quarantined: []node.CopyReport{newCopyReport(1, 90)}},
			3: {Quarantined: []node.CopyReport{compacted}},
		}, noChoices)
		require.NoError(t, err)
		expectedFills := []node.Fill{{Node: 2, Offsets: segment.Range{Start: 50, End: 60}}, {Node: 3, Offsets: segment.Range{End: 40}}}
		if warnings := strings.Join(recovery.MayBeLost, " "); expectsWarning {
			expectedFills = append(expectedFills, node.Fill{Node: 3, Offsets: segment.Range{Start: oldFillEnd, End: 50}})
			require.Contains(t, warnings, "Deleted keys may return in offsets 40 to 48")
			require.Len(t, recovery.Refusals, 1)
		} else {
			require.NotContains(t, warnings, "Deleted keys may return")
			require.Empty(t, recovery.Refusals)
		}
		require.Equal(t, append(expectedFills, node.Fill{Node: 2, Offsets: segment.Range{Start: 40, End: oldFillEnd}}), request.Fills)
		require.Equal(t, []node.Donor{{Node: 2}, {Node: 3}}, request.Donors)
	}
}
