package server

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestConnectionLimitsFollowMemoryAndOpenFiles(t *testing.T) {
	t.Parallel()
	assert.GreaterOrEqual(t, computeConnectionLimits(1536<<20, 1<<20, true).kafkaCount, 25_000)
	assert.Equal(t, connectionLimits{5461, 5461}, computeConnectionLimits(256<<20, 1<<20, true))
	assert.Equal(t, connectionLimits{896, 896}, computeConnectionLimits(4<<30, 1024, false))
	assert.Equal(t, connectionLimits{100_000, 10_000}, computeConnectionLimits(4<<30, math.MaxUint64, false))
}
