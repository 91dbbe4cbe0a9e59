package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCommitsLeaveAPartOfTheDiskReserveToMembers(t *testing.T) {
	var allowance reserveAllowance
	now, committedBytes := time.Now(), 0
	for allowance.takeBytes(now, 1024, commitReserveBytes) {
		committedBytes += 1024
	}
	require.Equal(t, commitReserveBytes, committedBytes)
	require.True(t, allowance.takeBytes(now, reserveBurstBytes-commitReserveBytes, reserveBurstBytes))
	require.False(t, allowance.takeBytes(now, 1, reserveBurstBytes))
	require.True(t, allowance.takeBytes(now.Add(time.Second), reserveBytesPerSecond, reserveBurstBytes))
	require.False(t, allowance.takeBytes(now.Add(time.Second), 1, reserveBurstBytes))
}
