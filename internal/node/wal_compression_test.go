package node

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCompressedWALPayloadSurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	random := make([]byte, 100_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	for name, value := range map[string]string{"text": strings.Repeat("telemetry ", 10_000), "random": string(random)} {
		t.Run(name, func(t *testing.T) {
			s := newSoleNode(t)
			s.appendValues("first")
			freeBytes := *accessField[int64](&s.wal, "freeBytes")
			s.appendValues(value)
			require.Equal(t, name == "text", freeBytes-*accessField[int64](&s.wal, "freeBytes") < int64(len(value)/4), "is stored compressed")
			require.Equal(t, name == "random", *accessField[int](&s.wal, "compressor.skipBytes") > 0, "pauses compression")
			s.appendValues("last")
			s.cutPower()
			s.startProcess()
			require.Equal(t, []string{"first", value, "last"}, s.readValues())
		})
	}
}
