package reuse

import (
	"math"
	"time"

	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

const (
	minJobBytes = 128 << 10 // a smaller read would still cost a whole span of the store
	maxJobBytes = 1 << 20
	noDeadline  = time.Duration(math.MaxInt64)
)

// getJobBytes returns a size of which the disk's window holds two.
func (s *Service) getJobBytes(class iosched.Class) int {
	return int(min(max(s.Scheduler.GetWindowBytes(class)/2, minJobBytes), maxJobBytes))
}

// scanBlocks reads offsets of store in paced jobs, while g is open. It calls visit for each block, off the loop and
// outside the jobs, so that decoding takes no share of the disk.
func (s *Service) scanBlocks(g *group.Group, store *segment.Store, offsets segment.Range, deadline time.Duration,
	visit func(*segment.Block) (shouldContinue bool, err error), done func(error),
) {
	if g.IsClosed || s.Now() > deadline {
		done(nodeerr.ErrUnavailable)
		return
	}
	var blocks []segment.Block
	maxBytes := s.getJobBytes(iosched.BackfillRead)
	s.Stores.RunStoreJob(g, iosched.BackfillRead, maxBytes, func(*segment.Store) (usage vfs.Usage, err error) {
		blocks, usage, err = store.ReadBlocks(offsets, maxBytes)
		return usage, err
	}, func(err error) {
		shouldContinue := true
		s.Loop.Go(func() {
			for index := 0; index < len(blocks) && shouldContinue && err == nil; index++ {
				shouldContinue, err = visit(&blocks[index])
				offsets.Start = blocks[index].End
			}
		}, func() {
			if err != nil || !shouldContinue || offsets.Start == offsets.End {
				done(err)
			} else {
				s.scanBlocks(g, store, offsets, deadline, visit, done)
			}
		})
	})
}
