package recovery

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

const (
	verifyJobBytes = 1 << 20
	// The store drops a range after several read errors in a row. Only errors that outlast that end the recovery.
	maxReadErrorCount = 32
	readRetryDelay    = 250 * time.Millisecond
)

// AssignFills returns the parts of offers that cover gaps, preferring earlier offers, and what none covers.
func AssignFills(gaps []segment.Range, offers []Fill) (fills []Fill, lost []segment.Range) {
	for _, offer := range offers {
		var remaining []segment.Range
		for _, gap := range gaps {
			missing := gap.Subtract([]segment.Range{offer.Offsets})
			for _, found := range gap.Subtract(missing) {
				fills = append(fills, Fill{offer.Node, offer.StoreID, found})
			}
			remaining = append(remaining, missing...)
		}
		gaps = remaining
	}
	return fills, gaps
}

// completeRecords fills the gaps of the replica being recovered. If other copies will be deleted, it then reads all
// its segments, and takes the damaged ranges from those copies.
func (s *Service) completeRecords(g *group.Group, request Request, done func(error)) {
	_, confirmedLoss := AssignFills(g.GetGaps(), slices.Concat(request.Fills, request.Offers))
	s.fillGaps(g, request.Fills, func(err error) {
		if err != nil || !request.hasOtherCopies() {
			done(err)
			return
		}
		s.verifyStore(g, &segment.Verification{}, 0, func(err error) {
			if err != nil {
				done(fmt.Errorf("verify the segments: %w", err))
				return
			}
			fills, lost := AssignFills(g.GetGaps(), request.Offers)
			for _, gap := range lost {
				if damaged := gap.Subtract(confirmedLoss); len(damaged) > 0 {
					done(fmt.Errorf("offsets %d to %d are damaged; repeat the command to see what is lost",
						damaged[0].Start, damaged[0].End-1))
					return
				}
			}
			s.fillGaps(g, fills, done)
		})
	})
}

// locateReadError runs the verification that completeRecords omits for a sole copy, if a media error has ended its
// recovery. It passes recoveryErr on to done.
func (s *Service) locateReadError(g *group.Group, request Request, recoveryErr error, done func(error)) {
	if request.hasOtherCopies() || !vfs.IsMediaError(recoveryErr) {
		done(recoveryErr)
		return
	}
	s.verifyStore(g, &segment.Verification{}, 0, func(err error) {
		done(errors.Join(fmt.Errorf("%w; repeat the command to see what is lost", recoveryErr), err))
	})
}

// verifyStore turns all damage into durable gaps, and suspends the ranges whose reads keep failing.
func (s *Service) verifyStore(g *group.Group, verification *segment.Verification, errorCount int, done func(error)) {
	if g.IsClosed || s.IsStopped() {
		done(nodeerr.ErrUnavailable)
		return
	}
	isDone := false
	s.Stores.RunStoreJob(g, iosched.BackfillRead, verifyJobBytes, func(store *segment.Store) (usage vfs.Usage, err error) {
		isDone, usage, err = verification.VerifyNext(store, verifyJobBytes)
		return usage, saveDamage(store, err)
	}, func(err error) {
		switch {
		case isDone || errorCount == maxReadErrorCount && err != nil:
			done(err)
		case err == nil || errors.Is(err, vfs.ErrDamaged):
			s.verifyStore(g, verification, 0, done)
		default:
			s.Loop.After(readRetryDelay, func() { s.verifyStore(g, verification, errorCount+1, done) })
		}
	})
}
