package kafka

import (
	"errors"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"pacelog/internal/expectedtest"
)

// Only its connection tells aiokafka's last commit from a tool's.
func TestRemovedMemberCannotCommitItsOldPositionOnANewConnection(t *testing.T) {
	h := startHarness(t)
	c := h.newConsumer()
	c.joinWithTestTopic()
	h.execute(testTopicDeletion)
	h.createTopic(testTopic, 1, nil)
	requireCode(t, kerr.UnknownMemberID, c.sendHeartbeat())
	var err error
	if reconnected := h.newConsumer(); reconnected.commit(7) == 0 {
		err = errors.New("the position in the deleted topic is committed for its successor")
	}
	expectedtest.RequireFailure(t, err, "is committed for its successor")
}
