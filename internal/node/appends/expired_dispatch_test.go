package appends

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/node/admission"
	"pacelog/internal/node/group"
)

func (*dispatchFixture) GetDrainRate() float64 { return 1 }

func TestReturnedAppendThatHasExpiredIsAnswered(t *testing.T) {
	t.Parallel()
	f := newDispatchFixture(t)
	f.startAppend(7, 0)
	f.runCycle()
	f.results, f.decision = nil, admission.Overloaded
	f.startAppend(7, 1)
	f.startAppend(7, 2)
	f.RunFor(time.Minute)
	f.service.retries.endTime = time.Hour
	f.runCycle()
	require.Len(t, f.results, 2)
	for _, result := range f.results {
		require.Error(t, result.Err)
	}
	require.Zero(t, f.ticketCount)
	require.NoError(t, f.service.CheckInvariants(f.Groups.ListGroups()))
}

// sizeBound blocks the appends above maxBytes.
type sizeBound struct {
	*dispatchFixture
	maxBytes int
}

func (b sizeBound) CheckBounds(_ *group.Group, size int) admission.Decision {
	if size > b.maxBytes {
		return admission.Overloaded
	}
	return admission.Granted
}

func TestTurnEndsWithTheAppendThatExpiresInIt(t *testing.T) {
	t.Parallel()
	f, stream := newDispatchFixture(t), &Stream{}
	startAppend := func(valueBytes int) {
		f.service.StartAppend(&Request{
			Group: f.group.ID, Batch: batch.Build([]batch.Record{{Value: make([]byte, valueBytes)}}), Stream: stream, Timeout: time.Minute,
			Done: func(result Result) { f.results = append(f.results, result) },
		})
	}
	f.isFull = true
	startAppend(100_000)
	f.RunFor(time.Minute)
	startAppend(1)
	f.isFull, f.service.Admission, f.service.retries.endTime = false, sizeBound{f, 10_000}, time.Hour
	f.service.advanceFlow(f.service.queue.GetFirst().Value, true) // as if more flows were due than one cycle checks
	f.runCycle()
	require.Len(t, f.results, 2)
	require.Error(t, f.results[0].Err)
	require.NoError(t, f.results[1].Err)
	require.Zero(t, f.service.GetQueuedGroupCount())
}
