package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/loop"
)

// busyLoop adds the time that tasks have spent to its clock.
type busyLoop struct {
	loop.Loop
	busyTime time.Duration
}

func (l *busyLoop) Now() time.Duration { return l.Loop.Now() + l.busyTime }

// slowDownVisits makes each step take stepDuration, on a node with many active replicas, and calls afterStep after it.
func (s *soleNode) slowDownVisits(stepDuration time.Duration, afterStep func(index int)) {
	busy := &busyLoop{Loop: s.process.Loop}
	s.process.Loop = busy
	s.process.StartTicker(func() {
		if s.process.BeginTick(true); s.process.IsVisitDue(1000) {
			s.process.RunVisit(len(visitSteps), func(index int) {
				visitSteps[index](s.Node)
				busy.busyTime += stepDuration
				afterStep(index)
			})
		}
	})
}

func TestReplicaThatIsActivatedInASuspendedVisitGetsAllStepsOfTheNext(t *testing.T) {
	t.Parallel()
	s := newSparseNode(t, 100)
	s.scheduler.RunFor(2 * time.Second)
	g, visitCount := s.groups.FindGroup(dataGroup+1), 0
	var idleStates []bool // at the end of each visit
	s.slowDownVisits(12*time.Millisecond, func(index int) {
		switch {
		case index == 4 && visitCount == 0:
			require.True(t, g.IsIdle())
			s.process.Loop.Post(g.Activate)
		case index == len(visitSteps)-1:
			visitCount, idleStates = visitCount+1, append(idleStates, g.IsIdle())
		}
	})
	s.scheduler.RunFor(3 * time.Second)
	require.False(t, idleStates[0], "the replica has missed the first steps")
	require.Contains(t, idleStates[1:], true)
}

func TestSuspendedVisitsMissNoDeadlineOfIdleReplicas(t *testing.T) {
	t.Parallel()
	s := newSparseNode(t, 100)
	s.slowDownVisits(12*time.Millisecond, func(int) {})
	s.scheduler.RunFor(2 * time.Minute)
	require.Equal(t, sparseGroupCount, s.countSyncedSparseGroups())
}
