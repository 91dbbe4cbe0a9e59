package metadata

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
)

func TestEvictedDecisionsSupersedeOnlyOldTickets(t *testing.T) {
	const lastTicketTime time.Duration = maxOrderedEntityCount + 1
	var order commandOrder
	for ticketTime := time.Duration(1); ticketTime <= lastTicketTime; ticketTime++ {
		order.recordDecision([]decisionKey{{entity: fmt.Sprintf("user/%d", ticketTime)}}, decision{ticketTime: ticketTime})
	}
	require.LessOrEqual(t, len(order.decisions), maxOrderedEntityCount)
	require.True(t, order.isSuperseded(nil, &controller.Precondition{TicketTime: 1}, []string{"user/2"}, nil))
	require.False(t, order.isSuperseded(nil, &controller.Precondition{TicketTime: lastTicketTime - maxQueuedCommands}, []string{"user/2"}, nil))
}
