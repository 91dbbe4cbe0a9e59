package status

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/raft"
)

func TestGroupLacksASpareVoterUntilItsJointChangeHasEnded(t *testing.T) {
	voter, learner := raft.Member{IsVoter: true}, raft.Member{}
	staying, leaving := raft.Member{IsVoter: true, WasVoter: true}, raft.Member{WasVoter: true}
	for name, test := range map[string]struct {
		members     []raft.Member
		placedCount int
		expected    bool
	}{
		"recovered, with learners":  {[]raft.Member{voter, learner, learner}, 3, true},
		"recovered, joint":          {[]raft.Member{staying, voter, voter}, 3, true},
		"two of three voters":       {[]raft.Member{voter, voter, learner}, 3, true},
		"complete":                  {[]raft.Member{voter, voter, voter}, 3, false},
		"move":                      {[]raft.Member{staying, staying, leaving, voter}, 3, false},
		"move of a sole replica":    {[]raft.Member{leaving, voter}, 1, false},
		"growth from three to five": {[]raft.Member{staying, staying, staying, voter, voter}, 5, false},
	} {
		placement := &controller.Group{Voters: make([]ids.Node, test.placedCount)}
		require.Equal(t, test.expected, lacksSpareVoter(&raft.Membership{Members: test.members}, placement), name)
	}
}
