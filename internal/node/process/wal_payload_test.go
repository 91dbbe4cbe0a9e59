package process

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/wal"
)

func TestLargestBaseFitsAWALPayload(t *testing.T) {
	limits := NewLimits(1 << 40)
	batchBytes := limits.UnsyncedBytes + limits.WALLimitBytes - limits.WALTargetBytes
	require.Less(t, batchBytes+int64(limits.UncommittedBytes+2*limits.WALQueueBytes), int64(wal.MaxPayloadBytes))
}
