package loop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPipelinedCommandsShareTheWaitForAClose(t *testing.T) {
	const roundTripTime = 100 * time.Millisecond
	fullDelay := minCloseDelay + 2*roundTripTime
	require.Equal(t, fullDelay, getCloseDelay(roundTripTime, 0))
	require.Equal(t, fullDelay, getCloseDelay(roundTripTime, maxACKDelay), "the ACK may have been pending until now")
	var totalDelay time.Duration
	for range 1000 {
		totalDelay += getCloseDelay(roundTripTime, totalDelay)
	}
	require.LessOrEqual(t, totalDelay, maxACKDelay+fullDelay)
}
