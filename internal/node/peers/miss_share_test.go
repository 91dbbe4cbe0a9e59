package peers

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/leadership"
	"pacelog/internal/wire"
)

func TestMissReportEndsWithTheMessageOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	share := leadership.MissShare{Total: 0.5, Ongoing: 0.25}
	report := encodeMissShare(share, 0.125)
	r := wire.Reader{Buffer: report[1:]}
	decoded, clientMissBound := decodeMissShare(&r)
	require.Equal(t, share, decoded)
	require.InDelta(t, 0.125, clientMissBound, 0)
	require.Empty(t, r.Buffer)

	previous := wire.Writer{Buffer: []byte{messageMissShare}}
	previous.PutUint(500_000)
	previous.PutUint(125_000)
	require.Equal(t, previous.Buffer, report[len(report)/2:])
	decoded, _ = decodeMissShare(&wire.Reader{Buffer: previous.Buffer[1:]})
	require.Equal(t, leadership.MissShare{Total: 0.5, Ongoing: 0.5}, decoded)
}
