package loop

import (
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
)

func TestRunParallelReturnsAfterEachTaskHasRunOnce(t *testing.T) {
	defer goleak.VerifyNone(t)
	l, err := NewRealtime()
	require.NoError(t, err)
	defer l.Close()
	for taskCount := range 300 {
		runCounts := make([]int, taskCount)
		l.RunParallel(taskCount, 1+taskCount%8, func(index int) { runCounts[index]++ })
		for _, runCount := range runCounts {
			require.Equal(t, 1, runCount)
		}
	}
}

func TestRunParallelRunsTasksAtTheSameTime(t *testing.T) {
	const threadCount = 3
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(threadCount))
	l, err := NewRealtime()
	require.NoError(t, err)
	defer l.Close()
	var started sync.WaitGroup
	started.Add(threadCount)
	l.RunParallel(threadCount, threadCount, func(int) {
		started.Done()
		started.Wait()
	})
	require.Equal(t, threadCount-1, l.helpers.startedCount)
}

func TestHelpLoopTakesTasksOfRunParallel(t *testing.T) {
	t.Parallel()
	l, err := NewRealtime()
	require.NoError(t, err)
	defer l.Close()
	l.HelpLoop()
	var helper sync.WaitGroup
	secondEnded := make(chan struct{})
	l.RunParallel(2, 1, func(index int) {
		if index == 0 {
			helper.Go(l.HelpLoop)
			<-secondEnded
		} else {
			close(secondEnded)
		}
	})
	helper.Wait()
	require.Nil(t, l.helpers.current.Load())
}
