package httpapi

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
)

const eventStreamType = "text/event-stream"

// recreateTopic replaces the topic "events" by one with three records.
func recreateTopic(cluster *fakeCluster, server testServer) {
	cluster.Execute(controller.Command{DeleteTopic: &controller.DeleteTopic{Name: "events"}})
	cluster.Execute(controller.Command{CreateTopic: &controller.CreateTopic{Name: "events", GroupCount: 1, ReplicaCount: 3}})
	server.sendPost(batchPath, `{"records":[{"value":"a"},{"value":"b"},{"value":"c"}]}`).requireOK()
}

func (s testServer) getTopicID(path string) string {
	return decodeResponse[struct {
		TopicID string `json:"topic_id"`
	}](s.sendGet(path)).TopicID
}

func TestEventSourceDoesNotResumeInARecreatedTopic(t *testing.T) {
	cluster := newFakeCluster(t)
	leader, follower := cluster.startLeaderAndFollower()
	leader.sendPost(batchPath, `{"records":[{"value":"first"},{"value":"second"}]}`).requireOK()
	stream := leader.openTail("?offset=start", "Accept", eventStreamType)
	var eventIDs []string // of two records and a position
	for len(eventIDs) < 3 {
		line, err := stream.reader.ReadString('\n')
		require.NoError(t, err)
		if match := regexp.MustCompile(`^id: (.*)`).FindStringSubmatch(line); match != nil {
			eventIDs = append(eventIDs, match[1])
		}
	}
	follower.openTail("?offset=start", "Accept", eventStreamType, "Last-Event-ID", eventIDs[0]).requireEvent(`^id: ` + eventIDs[1] + `\ndata: .*"second"`)

	recreateTopic(cluster, leader)
	for _, eventID := range eventIDs {
		response := follower.openRequest("GET", tailPath, "", "Accept", eventStreamType, "Last-Event-ID", eventID)
		require.NotEqual(t, eventStreamType, response.Header.Get("Content-Type"), "the tail resumed after %s", eventID)
		readResponse(t, response).requireError(errUnknownTopic, "deleted and created again")
	}
}

func TestCursorWithATopicIDReadsOnlyThatTopic(t *testing.T) {
	cluster := newFakeCluster(t)
	server := cluster.startServer(1, Config{})
	deletedID := server.getTopicID(readPath)
	require.Equal(t, deletedID, server.getTopicID("/v1/topics/events"))
	server.sendGet(readPath + "?topic_id=" + deletedID).requireOK()

	recreateTopic(cluster, server)
	currentID := server.getTopicID(readPath)
	server.sendGet(readPath + "?topic_id=" + currentID).requireOK()
	for _, path := range []string{readPath, tailPath, "/v1/topics/events/partitions/5/records"} {
		server.sendGet(path+"?offset=1&topic_id="+deletedID).requireError(errUnknownTopic, "deleted and created again")
		server.sendGet(path+"?topic_id="+currentID[2:]).requireError(errInvalid, "32 hexadecimal digits")
	}
	server.sendGet(tailPath, "Last-Event-ID", "1@").requireError(errInvalid, "32 hexadecimal digits")
	server.sendGet(tailPath+"?topic_id="+currentID, "Last-Event-ID", "1@"+deletedID).requireError(errInvalid, "differs")

	// The ID may be newer than this node's catalog.
	cluster.confirmCatalog.Store(new(func() bool { return false }))
	server.sendGet(readPath+"?topic_id="+deletedID).requireError(errUnavailable, "current topics")
}
