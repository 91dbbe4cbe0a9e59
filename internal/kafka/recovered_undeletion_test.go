package kafka

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
)

// A member that is removed, and finds no offset, resets to the log end.
func TestUndeletionAfterARecoveryLeavesNoRemovedMemberWithoutAnOffset(t *testing.T) {
	for _, variant := range []string{"no commit", "commit", "new coordinator", "earlier creation"} {
		t.Run(variant, func(t *testing.T) {
			h := startHarness(t)
			c := h.newConsumer()
			c.joinWithTestTopic()
			expected := int64(3)
			h.node.logStart.Store(expected)
			if variant == "commit" {
				expected = 7
				requireCode(t, nil, c.commit(expected))
			}
			h.execute(undoableTestTopicDeletion)
			h.node.metadataGeneration.Store(1)
			if variant == "earlier creation" {
				h.createTopic("other", 1, nil)
			}
			h.execute(testTopicUndeletion)
			requireCode(t, kerr.UnknownMemberID, c.sendHeartbeat()) // It may hold a position in a forgotten successor.
			c.joinWithTestTopic()
			if variant == "new coordinator" {
				h.node.electLeader(1)
			}
			c.requireOffset(expected)
		})
	}
}

func TestRecoveryBeforeADeletionRemovesNoMemberAtTheUndeletion(t *testing.T) {
	h := startHarness(t)
	c := h.newConsumer()
	c.joinWithTestTopic()
	h.node.metadataGeneration.Store(1)
	h.execute(undoableTestTopicDeletion)
	h.execute(testTopicUndeletion)
	requireCode(t, nil, c.sendHeartbeat())
}
