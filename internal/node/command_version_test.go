package node

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/transport"
	"pacelog/internal/version"
)

func TestVersionsHoldBeforeAndAfterFinalization(t *testing.T) {
	t.Parallel()
	for _, clusterVersion := range []version.Cluster{version.Cluster4, version.Cluster5} {
		s := newScenarioAtVersion(t, clusterVersion)
		_, origin, other := s.getMetadataRoles()
		other.executeCommand(t, controller.Command{AlterTopic: &controller.AlterTopic{Name: "topic", SetConfig: map[string]string{controller.CleanupPolicySetting: "delete"}}})
		delayed := other.addVersion(newRetentionChange("1000"))
		other.executeCommand(t, controller.Command{AlterTopic: &controller.AlterTopic{Name: "topic"}})
		requireVersionMismatch(t, origin.tryCommand(t, delayed))
		delayed.Version, delayed.KeepsRecords = nil, true
		require.ErrorContains(t, origin.tryCommand(t, delayed), "needs a version")

		var results []error
		for _, m := range s.members {
			m.node.Execute(origin.addVersion(newRetentionChange("1000")), time.Minute, func(err error) { results = append(results, err) })
		}
		s.waitUntil("the commands return", func() bool { return len(results) == len(s.members) })
		successCount := 0
		for _, err := range results {
			if err == nil {
				successCount++
			} else {
				requireVersionMismatch(t, err)
			}
		}
		require.Equal(t, 1, successCount)
	}
}

func TestConcurrentCommandsWithoutAVersionSucceedAcrossALeaderChange(t *testing.T) {
	t.Parallel()
	const commandCount = 30
	s := newScenario(t)
	leader, origin, other := s.getMetadataRoles()
	s.cutPower(leader)
	var results []error
	for index := range commandCount {
		command := controller.Command{AlterTopic: &controller.AlterTopic{Name: "topic", SetConfig: map[string]string{"max.message.bytes": fmt.Sprint(100_000 + index)}}}
		[]*testMember{origin, other}[index%2].node.Execute(command, time.Minute, func(err error) { results = append(results, err) })
		if index == 0 {
			s.runFor(time.Second) // the first command has found that the leader is down
		}
	}
	s.waitUntil("the commands return", func() bool { return len(results) == commandCount })
	require.Equal(t, make([]error, commandCount), results)
}

// The payloads are those of a node of release 0.4.0.
func TestMetadataLeaderHonoursTheTicketsOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	s := newScenarioAtVersion(t, version.Cluster4)
	leader, origin, other := s.getMetadataRoles()
	type leaderReply struct {
		Refusal    *controller.Error `json:"refusal"`
		Term       uint64            `json:"term"`
		Offset     int64             `json:"offset"`
		TicketTime int64             `json:"ticket_time"`
	}
	callLeader := func(method, payload string) (reply leaderReply) {
		s.awaitCall(func(done func(error)) {
			origin.node.Call(leader.id, transport.Control, method, []byte(payload), time.Minute, func(result CallResult) {
				done(json.Unmarshal(result.Payload, &reply))
			})
		})
		return reply
	}
	sendCommand := func(term uint64, ticketTime, catalogOffset int64) *controller.Error {
		return callLeader("node.relay-checked", fmt.Sprintf(`{"precondition": {"term": %d, "ticket_time": %d, "catalog_offset": %d},
			"alter_topic": {"name": "topic", "set_config": {"retention.ms": "1000"}}}`, term, ticketTime, catalogOffset)).Refusal
	}
	first := callLeader("node.relay", "{}")
	other.executeCommand(t, controller.Command{AlterTopic: &controller.AlterTopic{Name: "topic"}})
	second := callLeader("node.relay", "{}")
	require.EqualValues(t, "superseded", sendCommand(first.Term, first.TicketTime, 0).Code)
	require.EqualValues(t, "superseded", sendCommand(second.Term, second.TicketTime, first.Offset).Code)
	require.EqualValues(t, "ticket_expired", sendCommand(second.Term-1, second.TicketTime, 0).Code)
	require.Nil(t, sendCommand(second.Term, second.TicketTime, 0))
}
