package kafka

import (
	"cmp"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"pacelog/internal/kafka/coordinator"
)

// A consumer group without members takes commits without a generation from anyone. aiokafka sends such a commit after it has
// lost its membership, with positions that may be from a deleted topic. Its connection tells it from a tool's. On a new
// connection, only the trait mayCommitAfterRemoval does.

// lostMembershipTimeout lets a client that never joins again, but assigns its partitions, commit after all.
const lostMembershipTimeout = time.Minute

// lostMembership is the consumer group that last told a connection's member that it is none, until its next JoinGroup.
type lostMembership struct {
	groupID string
	endTime time.Time
}

// noteMemberCode takes the error code of a member's request.
func (c *connection) noteMemberCode(groupID string, code int16) {
	if code == kerr.UnknownMemberID.Code || code == kerr.IllegalGeneration.Code {
		c.lostMembership = &lostMembership{groupID, time.Now().Add(lostMembershipTimeout)}
	}
}

func (c *connection) hasLostMembership(groupID string) bool {
	return c.lostMembership != nil && c.lostMembership.groupID == groupID && time.Now().Before(c.lostMembership.endTime)
}

// refuseReusedNames returns a check that also refuses the topics whose name another topic has had. Once the catalog has
// evicted that release, the coordinator decides; see coordinator.Client.MayCommitAfterRemoval.
func (c *connection) refuseReusedNames(checkTopic coordinator.TopicCheck) coordinator.TopicCheck {
	return func(name string) int16 {
		if c.server.node.GetCatalog().IsNameReleaseRecorded(name) {
			return cmp.Or(checkTopic(name), kerr.UnknownMemberID.Code)
		}
		return checkTopic(name)
	}
}
