package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScrubberReplacesAFileWithABadHeaderSlot(t *testing.T) {
	t.Parallel()
	s, isFailing := newScenarioWithFullSegments(t), false
	badPath := s.third.listFullSegments()[0]
	s.restartWithBadPage(s.third, badPath, 0, &isFailing)
	s.runFor(3 * time.Second)
	isFailing, *accessField[bool](&s.third.node.scrubber, "isBusy") = true, false
	s.runFor(2 * time.Minute)
	require.EqualValues(t, 1, s.third.getGroup().GetCoverage().DamageCount)
	require.Empty(t, s.third.getGroup().GetGaps())
	require.NotContains(t, s.third.listFullSegments(), badPath)
}
