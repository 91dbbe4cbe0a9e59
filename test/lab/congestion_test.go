package lab

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/loadgen"
)

func TestFindCongestions(t *testing.T) {
	var samples []progressSample
	for index, pendingBytes := range []int64{1, 200, 400, 300, 2, 1} {
		progress := loadgen.Progress{PendingBytes: pendingBytes, AcknowledgedBytes: int64(100 * index)}
		samples = append(samples, progressSample{float64(index), progress})
	}
	expected := Congestion{
		StartSeconds: 1, EndSeconds: 4, PeakPendingBytes: 400, GoodputBytesPerSecond: 100, DiskShare: 0.5, IdealWaitSeconds: 4,
	}
	require.Equal(t, []Congestion{expected}, findCongestions(samples, 200))
}
