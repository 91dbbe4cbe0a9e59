package transactions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/node/componenttest"
	"pacelog/internal/replica"
)

// A later coordinator takes stored markers that are pending for proof that no group has opened the ongoing transaction.
func TestNextTransactionOpensOnlyAfterTheCompletionOfTheMarkersIsStored(t *testing.T) {
	for _, hasNextTransaction := range []bool{false, true} {
		service := &Service{}
		service.Init(componenttest.NewFixture(t).Context, Dependencies{})
		p := &partition{service: service, entries: map[string]*entry{}}
		p.writer.partition, p.writer.isScheduled = p, true // No write starts.
		e := p.addEntry("id")
		e.ended = transaction{Transaction: replica.Transaction{Serial: 1}, groups: []ids.Group{2}}
		if hasNextTransaction {
			e.ongoing = transaction{Transaction: replica.Transaction{Serial: 2}, groups: []ids.Group{2}}
		}
		p.finishMarker(e, 2)
		isAnswered := false
		p.writer.waitForEntry(e, 0, func(error) { isAnswered = true })
		require.Equal(t, !hasNextTransaction, isAnswered)
		require.Equal(t, hasNextTransaction, e.isDirty)
	}
}
