package test

import (
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/api"
	"pacelog/internal/kafka/kafkatest"
	"pacelog/test/testcluster"
)

func TestRepeatedCompactionRefusesADelayedCopy(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "events", Config: map[string]string{"cleanup.policy": "compact"}})
	_, entityTag, _ := sendAdminRequest(t, cluster.GetURL(1), "GET /topics/events", "", "")
	cluster.MustRun("", "topic", "compact", "events", "--retain", "0", "--force")
	status, _, body := sendAdminRequest(t, cluster.GetURL(1), "POST /topics/events/compact", `{"retain_bytes": 0}`, entityTag)
	require.Equal(t, http.StatusPreconditionFailed, status, body)
}

func TestCompactionThatWaitsForALeaderDoesNotRunAfterALaterCommand(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "events", GroupCount: 1, ReplicaCount: 1, Config: map[string]string{"cleanup.policy": "compact"}})
	holder := cluster.WaitForLeader("events:0")
	other := holder%3 + 1
	cluster.Terminate(holder)
	sendLaterCommand := func() {
		_, err := cluster.GetNodeClient(other).AlterTopic(t.Context(), api.AlterTopicRequest{Name: "events"})
		require.NoError(t, err)
	}
	sendLaterCommand() // awaits a metadata leader
	getVersion := func() string {
		_, entityTag, _ := sendAdminRequest(t, cluster.GetURL(other), "GET /version", "", "")
		return entityTag
	}
	entityTag, responseBodies := getVersion(), make(chan string, 1)
	go func() {
		defer close(responseBodies)
		_, _, body := sendAdminRequest(t, cluster.GetURL(other), "POST /topics/events/compact", `{"retain_bytes": 0}`, entityTag)
		responseBodies <- body
	}()
	require.Eventually(t, func() bool { return getVersion() != entityTag }, time.Minute, 10*time.Millisecond)
	sendLaterCommand()
	cluster.Restart(holder)
	// On a slow host, the wait for the leader may time out instead.
	require.Regexp(t, "is outdated|outcome_unknown", <-responseBodies)
}

func TestDelayedDeletionUpToTheLogEndKeepsRecordsAfterItsRepetition(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "events", GroupCount: 1})
	leader := cluster.WaitForLeader("events:0")
	exchange := func(client *kafkatest.Client, request kmsg.Request) (kmsg.Response, error) {
		require.NoError(t, client.SendRequests(request))
		return client.ReceiveResponse(request)
	}
	connect := func() *kafkatest.Client {
		conn, err := net.Dial("tcp", cluster.GetNode(leader).KafkaAddress)
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		client := kafkatest.NewClient(conn)
		_, err = exchange(client, &kmsg.ApiVersionsRequest{})
		require.NoError(t, err)
		return client
	}
	newDeletion := func(offset int64) kmsg.Request {
		return &kmsg.DeleteRecordsRequest{Topics: []kmsg.DeleteRecordsRequestTopic{
			{Topic: "events", Partitions: []kmsg.DeleteRecordsRequestTopicPartition{{Offset: offset}}},
		}}
	}
	requireLogStart := func(client *kafkatest.Client, offset, expectedLogStart int64) {
		response, err := exchange(client, newDeletion(offset))
		require.NoError(t, err)
		result := response.(*kmsg.DeleteRecordsResponse).Topics[0].Partitions[0]
		require.Zero(t, result.ErrorCode)
		require.Equal(t, expectedLogStart, result.LowWatermark)
	}
	delayed, repeating := connect(), connect()
	for logEnd := range int64(2) { // the first deletion has no effect
		requireLogStart(repeating, -1, logEnd)
		cluster.MustRun("value\n", "produce", "events")
	}
	// A named offset is never refused, but does not show that the requests behind it are recent.
	requireLogStart(delayed, 0, 1)
	_, err := exchange(delayed, newDeletion(-1))
	require.Error(t, err, "the node must close the connection")
	current := connect()
	requireLogStart(current, 0, 1)

	// Another leader may have served the repetition.
	cluster.MustRun("", "group", "transfer-leader", "events:0", "--to", fmt.Sprint(leader%3+1), "--force")
	cluster.MustRun("", "group", "transfer-leader", "events:0", "--to", fmt.Sprint(leader), "--force")
	_, err = exchange(current, newDeletion(-1))
	require.Error(t, err, "the node must close the connection")
	requireLogStart(connect(), -1, 2)
}
