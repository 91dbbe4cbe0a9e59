package group

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/process"
)

func TestLittleWorkWakesNoThread(t *testing.T) {
	t.Parallel()
	for workCount, expected := range map[int]int{0: 1, minParallelWork - 1: 1, minParallelWork: 2, 10 * workPerThread: 10} {
		table := Table{Context: &process.Context{}, workCount: workCount}
		require.Equal(t, expected, table.getThreadCount(), "workCount %d", workCount)
	}
}
