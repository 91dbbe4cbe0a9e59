package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

func TestCatalogThatEndsBelowItsCompactionPointIsNotRecovered(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	source := s.second
	s.cutPower(s.leader, s.third)
	s.runFor(5 * time.Second)
	g := source.node.groups.FindGroup(ids.MetadataGroup)
	stored := segment.Range{Start: g.GetState().NextOffset, End: g.GetState().NextOffset + 1}
	expectedGap := segment.Range{Start: stored.End, End: stored.End + 5}
	block := segment.EncodeEmptyBlock(stored, 0)
	blocks := []segment.Block{block.WithCompactionPoint(expectedGap.End)}
	writeBlocks := func(store *segment.Store) (vfs.Usage, error) { return store.WriteAndSync(blocks) }
	s.awaitCall(func(done func(error)) {
		source.loop.Post(func() { source.node.stores.RunStoreJob(g, iosched.Flush, vfs.Alignment, writeBlocks, done) })
	})

	var gaps []segment.Range
	s.awaitCall(func(done func(error)) {
		source.node.GetGroupCopies(g.ID, func(copies *GroupCopies) { gaps = copies.Current[0].Gaps; done(nil) })
	})
	require.Equal(t, []segment.Range{expectedGap}, gaps)
	err := s.awaitError(t, func(done func(error)) { source.node.RecoverGroup(RecoveryRequest{Group: g.ID}, done) })
	require.ErrorContains(t, err, "lacks offsets")
}
