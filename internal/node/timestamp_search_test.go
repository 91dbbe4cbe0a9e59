package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/group"
	"pacelog/internal/node/reads"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

type storeJobCounter struct {
	reads.Stores
	openCount, maxOpenCount int
}

func (c *storeJobCounter) RunStoreJob(
	g *group.Group, class iosched.Class, estimatedBytes int, run func(*segment.Store) (vfs.Usage, error), done func(error),
) {
	c.openCount++
	c.maxOpenCount = max(c.maxOpenCount, c.openCount)
	c.Stores.RunStoreJob(g, class, estimatedBytes, run, func(err error) {
		c.openCount--
		done(err)
	})
}

func TestConcurrentTimestampSearchesAreQueued(t *testing.T) {
	t.Parallel()
	const searchCount = 50
	s := newScenario(t)
	s.appendKeys("key")
	counter := &storeJobCounter{Stores: s.leader.node.reads.Stores}
	s.leader.node.reads.Stores = counter
	var errs []error
	for range searchCount {
		s.leader.node.StartLookup(&Lookup{
			Group: testGroup, Kind: LookupMaxTimestamp, Term: NoTerm, Done: func(result LookupResult) { errs = append(errs, result.Err) },
		})
	}
	s.runFor(10 * time.Second)
	require.Equal(t, make([]error, searchCount), errs)
	require.Equal(t, 2, counter.maxOpenCount)
}
