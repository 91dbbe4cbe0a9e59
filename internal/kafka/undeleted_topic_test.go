package kafka

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"pacelog/internal/controller"
)

var (
	undoableTestTopicDeletion = controller.Command{DeleteTopic: &controller.DeleteTopic{Name: testTopic, IsUndoable: true}}
	testTopicUndeletion       = controller.Command{UndeleteTopic: &controller.DeletedTopic{Name: testTopic}}
)

func TestUndeletionRemovesOnlyAMemberThatMayLackItsOffsets(t *testing.T) {
	for name, variant := range map[string]struct {
		runWhileDeleted func(*harness, *consumer)
		expected        error
	}{
		"heartbeat":       {func(h *harness, c *consumer) { requireCode(c.t, nil, c.sendHeartbeat()) }, nil},
		"new coordinator": {func(h *harness, c *consumer) { h.node.electLeader(1); c.sendHeartbeat() }, nil},
		"own OffsetFetch": {func(_ *harness, c *consumer) { c.requireOffset(-1) }, kerr.UnknownMemberID},
		"assignment and new coordinator": {func(h *harness, c *consumer) {
			requireCode(c.t, nil, c.join().ErrorCode)
			c.assignTopics(testTopic)
			h.node.electLeader(1)
			requireCode(c.t, nil, c.sendHeartbeat())
		}, kerr.UnknownMemberID},
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t)
			c := h.newConsumer()
			c.joinWithTestTopic()
			requireCode(t, nil, c.commit(7))
			h.execute(undoableTestTopicDeletion)
			variant.runWhileDeleted(h, c)
			h.execute(testTopicUndeletion)
			requireCode(t, variant.expected, c.sendHeartbeat())
			c.requireOffset(7)
		})
	}
}

func TestSecondUndeletionDoesNotHideASuccessorFromItsMember(t *testing.T) {
	h := startHarness(t)
	c := h.newConsumer()
	h.execute(undoableTestTopicDeletion)
	h.createTopic(testTopic, 1, nil)
	c.joinWithTestTopic()
	for _, command := range []controller.Command{testTopicDeletion, testTopicUndeletion, undoableTestTopicDeletion, testTopicUndeletion} {
		h.execute(command)
	}
	requireCode(t, kerr.UnknownMemberID, c.sendHeartbeat())
}
