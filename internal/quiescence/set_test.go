package quiescence

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDetachedMemberAffectsNoComparison(t *testing.T) {
	var set, expected Set
	var detached, current, counterpart Member
	detached.Join(&set, State{1}, 0)
	set.DetachMembers()
	current.Join(&set, State{1, 2}, 0)
	counterpart.Join(&expected, State{1, 2}, 0)
	set.RecordContact(AllBuckets, time.Second)

	require.Equal(t, expected.GetDigests(), set.GetDigests())
	require.False(t, detached.IsIn(&set, AllBuckets))
	require.Zero(t, detached.GetContactTime())
	require.Equal(t, time.Second, current.GetContactTime())

	detached.Leave()
	require.Equal(t, expected.GetDigests(), set.GetDigests())
	require.Equal(t, 1, set.GetMemberCount())
}
