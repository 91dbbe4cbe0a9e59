package walwriter_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/componenttest"
	"pacelog/internal/node/walwriter"
)

type idleCatchUp struct{}

func (idleCatchUp) IsReceiving() bool { return false }

// A target that fell with each sync would make the syncs of all other replicas due.
func TestTargetFallsSlowlyAfterSyncs(t *testing.T) {
	f := componenttest.NewFixture(t)
	var w walwriter.Writer
	w.Init(f.Context, walwriter.Dependencies{CatchUp: idleCatchUp{}})
	minBytes := w.GetTargetBytes()
	w.SetRebaseBytes(2 * minBytes)
	peakBytes := w.GetTargetBytes()
	runWithoutBatches := func(duration time.Duration) {
		for range duration / time.Second {
			f.RunFor(time.Second)
			w.SetRebaseBytes(0)
		}
	}
	runWithoutBatches(10 * time.Second)
	require.Greater(t, w.GetTargetBytes(), peakBytes*9/10)
	runWithoutBatches(5 * time.Minute)
	require.Equal(t, minBytes, w.GetTargetBytes())
}
