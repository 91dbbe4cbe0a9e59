package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/componenttest"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
)

func TestRemovalOfAMemberSucceedsOnlyOnceItCommits(t *testing.T) {
	for isSynced, expected := range map[bool]error{true: nil, false: nodeerr.ErrOutcomeUnknown} {
		f := componenttest.NewFixture(t)
		var service Service
		service.Init(f.Context, Dependencies{})
		membership := componenttest.NewMembership(2)
		membership.Members[1].IsVoter = false
		g := f.AddReplica(replica.NewFirstCheckpoint(membership))
		f.ElectReplica(g)
		var results []error
		service.removeMembers(g, func(member raft.Member) bool { return member.Node == 2 }, func(err error) { results = append(results, err) })
		require.Empty(t, results)
		if isSynced {
			f.SyncReplica(g)
		}
		f.RunFor(group.ControlEntryTimeout + time.Second)
		require.Len(t, results, 1)
		require.ErrorIs(t, results[0], expected)
	}
}
