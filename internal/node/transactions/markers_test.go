package transactions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/node/componenttest"
	"pacelog/internal/replica"
	"pacelog/internal/version"
)

type newestDirectory struct{}

func (newestDirectory) GetClusterVersion() version.Cluster { return version.NewestCluster }

func TestLateMarkersHoldTheNextTransactionUntilTheirCompletionIsStored(t *testing.T) {
	for name, test := range map[string]struct{ isLate, mayBeWritten, expectsHold bool }{
		"prompt":                     {},
		"late":                       {isLate: true, expectsHold: true},
		"late, but perhaps a repeat": {isLate: true, mayBeWritten: true},
	} {
		t.Run(name, func(t *testing.T) {
			fixture, service := componenttest.NewFixture(t), &Service{}
			service.Init(fixture.Context, Dependencies{Directory: newestDirectory{}})
			p := &partition{service: service, entries: map[string]*entry{}}
			p.writer.partition, p.writer.isScheduled = p, true // No write starts.
			e := p.addEntry("id")
			e.ended = transaction{Transaction: replica.Transaction{Serial: 1}, groups: []ids.Group{2}}
			e.ongoing = transaction{Transaction: replica.Transaction{Serial: 2}, groups: []ids.Group{2}}
			if e.markerStartTime, e.mayMarkersBeWritten = service.Now(), test.mayBeWritten; test.isLate {
				e.markerStartTime -= lateMarkerDelay
			}
			p.holdOngoingIfMarkersAreLate(e)
			stored, err := decodeState(e.id, e.encode())
			require.NoError(t, err)
			require.Equal(t, test.expectsHold, stored.isOngoingHeld)

			p.writer.lastNumber, p.writer.committedNumber, p.writer.dirty, e.isDirty = 1, 1, nil, false
			p.finishMarker(e, 2)
			isAnswered := false
			p.writer.waitForEntry(e, 0, func(error) { isAnswered = true })
			require.Equal(t, !test.expectsHold, isAnswered)
			require.False(t, e.isOngoingHeld)
		})
	}
}

func TestInheritedMarkersVouchForNoRecordOfTheNextTransaction(t *testing.T) {
	s := newTestState(t)
	require.NoError(t, s.runEnd(s.begin(), true, false))
	require.NoError(t, s.reload(s.addGroups(s, "id", s.producer, []ids.Group{4})))
	require.Equal(t, outcomeCommit, s.getOutcome(s.ended.Transaction))
	s.mayMarkersBeWritten = true
	require.Equal(t, outcomeCommitBeforeNext, s.getOutcome(s.ended.Transaction))
}
