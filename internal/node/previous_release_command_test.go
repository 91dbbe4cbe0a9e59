package node

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/expectedtest"
	"pacelog/internal/ids"
	"pacelog/internal/transport"
)

// ticketRemovingHandler makes the metadata leader look like one of release 0.3.0, which issues no tickets.
type ticketRemovingHandler struct{ transport.Handler }

func (h ticketRemovingHandler) HandleFrame(from ids.Node, lane transport.Lane, frame []byte) {
	h.Handler.HandleFrame(from, lane, bytes.ReplaceAll(frame, []byte("ticket_time"), []byte("unknown_key")))
}

// changeRetentionWithoutATicket returns the result of a command that waits through later on a cut-off node.
func (s *scenario) changeRetentionWithoutATicket(later ...controller.Command) error {
	_, origin, other := s.getMetadataRoles()
	other.executeCommand(s.t, newRetentionChange("-1"))
	s.runFor(time.Second)
	origin.handler = ticketRemovingHandler{origin.handler}
	s.isBlocked = func(a, b *testMember) bool { return a == origin || b == origin }
	result := ErrOutcomeUnknown
	origin.node.Execute(newRetentionChange("1000"), time.Minute, func(err error) { result = err })
	s.runFor(2 * time.Second)
	for _, command := range later {
		other.executeCommand(s.t, command)
	}
	s.isBlocked = nil
	s.runFor(15 * time.Second)
	return result
}

func TestRevertedChangeSupersedesUnderThePreviousRelease(t *testing.T) {
	t.Parallel()
	err := newScenario(t).changeRetentionWithoutATicket(newRetentionChange("5000"), newRetentionChange("-1"))
	require.ErrorContains(t, err, "a later one may have changed")
}

func TestUnrelatedCommandSupersedesNothingUnderThePreviousRelease(t *testing.T) {
	t.Parallel()
	require.NoError(t, newScenario(t).changeRetentionWithoutATicket(unrelatedCreation))
}

func TestCommandWithoutEffectSupersedesUnderThePreviousRelease(t *testing.T) {
	t.Parallel()
	noChange := newRetentionChange("-1")
	noChange.ValidateOnly = true // leaves no record, like every command without an effect in release 0.3.0
	s := newScenario(t)
	_ = s.changeRetentionWithoutATicket(noChange)
	var err error
	if retentionMillis := s.members[0].node.GetCatalog().Topics["topic"].Config.RetentionMillis; retentionMillis != -1 {
		err = fmt.Errorf("the delayed command set retention.ms to %d", retentionMillis)
	}
	expectedtest.RequireFailure(t, err, "set retention.ms to 1000")
}
