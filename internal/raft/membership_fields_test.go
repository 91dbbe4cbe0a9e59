package raft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/wire"
)

func TestAbandonedCountSurvivesTheEncoding(t *testing.T) {
	for _, wasVoter := range []bool{false, true} {
		for _, abandonedCount := range []uint64{0, 300} {
			expected := &Membership{Index: 7, NextID: 4, AbandonedCount: abandonedCount, Members: []Member{{ID: 1, IsVoter: true}, {ID: 3, WasVoter: wasVoter}}}
			var w wire.Writer
			expected.Encode(&w)
			w.PutString("the rest of the message")
			r := wire.Reader{Buffer: w.Buffer}
			require.Equal(t, expected, DecodeMembership(&r))
			require.Equal(t, "the rest of the message", r.GetString())
		}
	}
}

func TestEitherEncodingShowsAnAbandonedMember(t *testing.T) {
	earlier := &Membership{NextID: 4, AbandonedCount: 1}
	require.False(t, (&Membership{NextID: 9, AbandonedCount: 1}).MayHaveAbandonedSince(earlier))
	require.True(t, (&Membership{NextID: 4, AbandonedCount: 2}).MayHaveAbandonedSince(earlier))
	require.True(t, (&Membership{NextID: 4 + abandonedIDCount, AbandonedCount: 1}).MayHaveAbandonedSince(earlier))
	require.False(t, earlier.MayHaveAbandonedSince(&Membership{NextID: 5 + generationLength}), "it is of an earlier generation")
}
