package memory

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestDefaultLimitFollowsTheCgroupOrTheMachine(t *testing.T) {
	t.Parallel()
	const mebibyte, gibibyte = 1 << 20, 1 << 30
	for name, testCase := range map[string]struct {
		machineBytes, cgroupBytes uint64
		nodeCount                 int
		expectedBytes             int64
	}{
		"cgroup":                   {128 * gibibyte, 2 * gibibyte, 1, 1536 * mebibyte},
		"small cgroup":             {128 * gibibyte, 256 * mebibyte, 1, 192 * mebibyte},
		"cgroup below the minimum": {128 * gibibyte, 32 * mebibyte, 1, MinLimitBytes},
		"cgroup above the machine": {8 * gibibyte, 16 * gibibyte, 1, 2 * gibibyte},
		"large machine":            {128 * gibibyte, 0, 1, 4 * gibibyte},
		"small machine":            {gibibyte, 0, 1, BaseLimitBytes},
		"smallest machine":         {512 * mebibyte, 0, 1, 384 * mebibyte},
		"nodes share a machine":    {16 * gibibyte, 0, 4, gibibyte},
		"nodes share a cgroup":     {16 * gibibyte, 2 * gibibyte, 3, 512 * mebibyte},
	} {
		assert.Equal(t, testCase.expectedBytes, computeDefaultLimit(testCase.machineBytes, testCase.cgroupBytes, testCase.nodeCount), name)
	}
}
