package kafka

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestRebalanceExceedsRequestBudget(t *testing.T) {
	const memberCount, paddingBytes = 8, 8 << 10 // two such requests fill the budget's small pool
	h, _ := startHarnessWithMemory(t, 8<<20)
	leader := h.newConsumer()
	leader.formGroup()
	sendLargeJoin := func(c *consumer) {
		request := c.newJoin()
		request.Protocols[0].Metadata = make([]byte, paddingBytes)
		c.send(request)
	}
	var members []*consumer
	for range memberCount - 1 {
		c := h.newConsumer()
		requireCode(t, kerr.MemberIDRequired, c.join().ErrorCode)
		sendLargeJoin(c)
		members = append(members, c)
	}
	require.Eventually(t, func() bool { return len(leader.describeGroup().Members) == memberCount }, testTimeout/2, pollInterval)
	sendLargeJoin(leader)

	members = append(members, leader)
	request := &kmsg.SyncGroupRequest{Version: 5, Group: testGroup}
	request.GroupAssignment = []kmsg.SyncGroupRequestGroupAssignment{{MemberID: leader.memberID, MemberAssignment: make([]byte, paddingBytes)}}
	for _, c := range members {
		requireCode(t, nil, c.finishJoin().ErrorCode)
		request.MemberID, request.Generation = c.memberID, c.generation
		c.send(request)
	}
	for _, c := range members {
		requireCode(t, nil, receive[*kmsg.SyncGroupResponse](c.client, request).ErrorCode)
	}
}
