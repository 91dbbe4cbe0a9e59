package appends

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/node/nodeerr"
)

type fakePermit struct{ err error }

func (p *fakePermit) Check() error { return p.err }

func TestQueuedAppendIsNotWrittenOnceItsAccessHasEnded(t *testing.T) {
	t.Parallel()
	for _, usesShards := range []bool{false, true} {
		f := newDispatchFixture(t)
		f.Context.UsesShards, f.isFull = usesShards, true
		var permits [2]fakePermit
		var results [2]Result
		for index := range permits {
			f.service.StartAppend(&Request{
				Group: f.group.ID, Batch: batch.Build(make([]batch.Record, 1)), Permit: &permits[index], Stream: &Stream{}, Timeout: time.Minute,
				Done: func(result Result) { results[index] = result },
			})
		}
		f.runCycle()
		permits[1].err, f.isFull = errors.New("revoked"), false
		f.runCycle()
		f.RunFor(time.Millisecond)
		require.NoError(t, results[0].Err)
		require.ErrorIs(t, results[1].Err, nodeerr.ErrUnavailable)
		require.EqualValues(t, 1, f.group.GetProposedOffset())
		require.Zero(t, f.ticketCount)
	}
}
