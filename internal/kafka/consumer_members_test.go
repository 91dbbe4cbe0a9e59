package kafka

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
	"pacelog/internal/kafka/coordinator"
)

func TestStaticMemberRestartedInARebalanceSurvivesACoordinatorChange(t *testing.T) {
	h := startHarness(t)
	old, restarted, added := h.newConsumer(), h.newConsumer(), h.newConsumer()
	old.instanceID, restarted.instanceID = new("worker-1"), new("worker-1")
	old.formGroup()
	added.startFirstJoin()
	old.waitForRebalance()
	requireCode(t, nil, restarted.join().ErrorCode)
	requireCode(t, nil, added.finishJoin().ErrorCode)

	h.node.electLeader(1)
	requireCode(t, kerr.IllegalGeneration, restarted.sync(restarted, added).ErrorCode)
	requireCode(t, kerr.FencedInstanceID, old.sendHeartbeat())
	requireCode(t, nil, restarted.join().ErrorCode)
	requireCode(t, nil, restarted.sync(restarted).ErrorCode)
}

func TestSecondAssignorIsAcceptedAfterACoordinatorChange(t *testing.T) {
	h := startHarness(t)
	first, second := h.newConsumer(), h.newConsumer()
	sendJoin := func(c *consumer, protocols ...string) *consumer {
		request := c.newJoin()
		request.Protocols = nil
		for _, name := range protocols {
			request.Protocols = append(request.Protocols, kmsg.JoinGroupRequestProtocol{Name: name})
		}
		c.send(request)
		return c
	}
	requireCode(t, kerr.MemberIDRequired, first.join().ErrorCode)
	requireCode(t, nil, sendJoin(first, "range", "sticky").finishJoin().ErrorCode)
	requireCode(t, nil, first.sync(first).ErrorCode)

	h.node.electLeader(1)
	requireCode(t, kerr.CoordinatorLoadInProgress, sendJoin(second, "sticky").finishJoin().ErrorCode)
	requireCode(t, kerr.RebalanceInProgress, first.sendHeartbeat())
	requireCode(t, nil, sendJoin(first, "range", "sticky").finishJoin().ErrorCode)
	requireCode(t, kerr.InconsistentGroupProtocol, sendJoin(second, "roundrobin").finishJoin().ErrorCode)
	requireCode(t, kerr.MemberIDRequired, sendJoin(second, "sticky").finishJoin().ErrorCode)
	sendJoin(second, "sticky")
	first.waitForRebalance()
	requireCode(t, nil, sendJoin(first, "range", "sticky").finishJoin().ErrorCode)
	require.Equal(t, "sticky", *second.finishJoin().Protocol)
}

func TestGroupWithoutMembersOrOffsetsIsDeleted(t *testing.T) {
	h := startHarness(t)
	c := h.newConsumer()
	c.formGroup()
	held := h.node.holdAppends()
	requireCode(t, nil, c.leave())
	h.node.setAppendHandler(nil)
	h.node.commit(<-held)
	h.node.clockError.Store(-int64(2 * time.Minute))
	h.requireDeletionBySweep(c)
}

func TestFullShardAdmitsMembersOfExistingGroups(t *testing.T) {
	h := startHarness(t)
	h.execute(controller.Command{CreateTopic: &controller.CreateTopic{Name: controller.OffsetsTopic, GroupCount: 1, ReplicaCount: 3, IsInternal: true}})
	c := h.newConsumer()
	requireCode(t, nil, c.commit(1))
	request, code := c.newJoin(), kerr.MemberIDRequired.Code
	for index := 0; code == kerr.MemberIDRequired.Code; index++ {
		request.Group = strconv.Itoa(index % 8)
		code = h.server.coordinator.JoinGroup(t.Context(), request, coordinator.Client{}, func() bool { return false }, func() {}).ErrorCode
	}
	requireCode(t, kerr.GroupMaxSizeReached, code)
	h.newConsumer().formGroup()
}

func TestStaticMemberWithoutAMemberIDIsNotFenced(t *testing.T) {
	consumer := startHarness(t).newConsumer()
	consumer.instanceID = new("worker-1")
	consumer.formGroup()
	consumer.memberID = ""
	requireCode(t, kerr.UnknownMemberID, consumer.commit(1))
	requireCode(t, kerr.UnknownMemberID, consumer.sendHeartbeat())
	requireCode(t, nil, consumer.join().ErrorCode)
	requireCode(t, nil, consumer.commit(1))
}
