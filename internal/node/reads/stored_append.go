package reads

import (
	"errors"
	"slices"
	"time"

	"pacelog/internal/node/group"
	"pacelog/internal/replica"
)

// maxLateResultCount bounds groupState.lateResults.
const maxLateResultCount = 64

// lateResult is a result of FindStoredAppend that missed its deadline. Only a loss can invalidate it, and each starts with damage.
type lateResult struct {
	offset, damageCount int64
	err                 error
}

// FindStoredAppend checks that the log has the batch at offset, and gives done a replica.Comparison.Result. It reads
// segments only if their coverage cannot decide, and keeps a result that misses deadline for the next call.
func (s *Service) FindStoredAppend(g *group.Group, offset int64, deadline time.Duration, done func(error)) {
	state, coverage := getState(g), g.GetCoverage()
	lateIndex := slices.IndexFunc(state.lateResults, func(late lateResult) bool {
		return late.offset == offset && late.damageCount == coverage.DamageCount
	})
	switch {
	case offset < max(g.GetState().LogStart, g.GetRemovalEnd()) && !g.MayBeLost(offset):
		done(replica.ErrBatchRemoved) // whether the batch is still there changes no answer
	case coverage.HasUncompactedOffset(offset):
		done(replica.ErrDuplicate)
	case lateIndex >= 0:
		done(state.lateResults[lateIndex].err)
	default:
		s.CompareStoredBatch(g, nil, false, offset, deadline, func(err error) {
			if s.Now() >= deadline && !errors.Is(err, replica.ErrProducerUnavailable) {
				kept := state.lateResults[max(0, len(state.lateResults)+1-maxLateResultCount):]
				state.lateResults = append(kept, lateResult{offset, coverage.DamageCount, err})
			}
			done(err)
		})
	}
}
