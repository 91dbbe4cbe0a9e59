package retention

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSavedAgesContinueOnlyInTheirGeneration(t *testing.T) {
	var previous groupState
	previous.lagLogEnds.due.samples = []logEndSample{{5, time.Minute}}
	encoded := previous.encodeAges(1, time.Hour)
	for generation, expected := range map[uint64][]logEndSample{
		1: {{5, time.Second - 59*time.Minute}, {7, 0}},
		2: {{5, 0}, {7, 0}},
	} {
		var next groupState
		next.lagLogEnds.due.samples = []logEndSample{{5, 0}, {7, 0}}
		next.loadAges(encoded, generation, time.Second)
		require.Equal(t, expected, next.lagLogEnds.due.samples)
		require.Empty(t, next.logEnds.samples)
	}
}
