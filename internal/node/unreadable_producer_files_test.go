package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProducerFilesOfAStoreWithoutAReadablePageAreReplaced(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	s := newScenarioWithFullSegments(t)
	s.appendFromProducers(10000, 0)
	s.moveToSegments(s.third)
	require.NotEmpty(t, s.third.getGroup().GetProducerStore().ListRunFiles())
	s.restartWithUnreadableStore(s.third, new(true))
	s.runFor(3 * time.Second)
	require.NoError(t, s.checkOffsetIsRepaired(s.third, 2))
	s.waitUntil("the node is ready", func() bool { return s.third.node.status.BuildReport(nil).IsReady })
}
