package kafka

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestDeposedCoordinatorRefusesNoMemberOfItsSuccessor(t *testing.T) {
	h := startHarness(t)
	known, static, dynamic := h.newStaticConsumer(0), h.newStaticConsumer(0), h.newConsumer()
	known.formGroup()
	known.generation++
	static.memberID, dynamic.memberID = "static-of-successor", "dynamic-of-successor"
	otherProtocol := known.newJoin()
	otherProtocol.ProtocolType = "connect"
	for _, isDeposed := range []bool{false, true} {
		h.node.isDeposed.Store(isDeposed)
		assertRefusal := func(expected *kerr.Error, code int16) {
			t.Helper()
			if isDeposed {
				expected = kerr.NotCoordinator
			}
			assert.Equal(t, expected.Code, code)
		}
		assertRefusal(kerr.FencedInstanceID, static.sendHeartbeat())
		assertRefusal(kerr.FencedInstanceID, static.commit(1))
		assertRefusal(kerr.FencedInstanceID, static.sync().ErrorCode)
		assertRefusal(kerr.FencedInstanceID, exchange[*kmsg.JoinGroupResponse](static.client, static.newJoin()).ErrorCode)
		assertRefusal(kerr.UnknownMemberID, dynamic.sendHeartbeat())
		assertRefusal(kerr.UnknownMemberID, dynamic.leave())
		assertRefusal(kerr.IllegalGeneration, known.commit(1))
		assertRefusal(kerr.InconsistentGroupProtocol, exchange[*kmsg.JoinGroupResponse](known.client, otherProtocol).ErrorCode)
	}
}
