package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLongPollEndsWhenItsMemoryIsNeeded(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	isNeeded, isDone := false, false
	s.leader.node.Read(&ReadRequest{
		Groups: []GroupRead{{Group: testGroup, Offset: 1, Term: NoTerm}}, MinBytes: 1 << 20, MaxWait: time.Minute,
		ShouldEndWait: func() bool { return isNeeded }, Done: func() { isDone = true },
	})
	s.runFor(time.Second)
	require.False(t, isDone)
	isNeeded = true
	s.runFor(time.Second)
	require.True(t, isDone)
}
