package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdleNodeChecksItsCatalogAfterAPause(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	catalog := &delayedCatalog{Metadata: s.third.node.access.Metadata}
	s.third.node.access.Metadata = catalog
	s.third.loop.Pause()
	s.appendKeys("key") // its frame precedes the overdue tick
	s.isBlocked = func(a, _ *testMember) bool { return a == s.third }
	s.runFor(2 * time.Second)
	s.third.loop.Resume()
	s.runFor(50 * time.Millisecond)
	require.NotNil(t, catalog.done)
}
