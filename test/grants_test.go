package test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/api"
	"pacelog/internal/auth"
	"pacelog/internal/ids"
	"pacelog/test/testcluster"
)

func TestGrantOpensOnlyItsResource(t *testing.T) {
	t.Parallel()
	cluster := startSecuredCluster(t, testcluster.Options{NodeCount: 1})
	for _, topic := range []string{"shipments", "shipments-pii", "invoicing", "invoicing-salaries"} {
		cluster.CreateTopic(api.CreateTopicRequest{Name: topic, GroupCount: 1})
		cluster.MustRun("v\n", "produce", topic)
	}
	clerk := cluster.createUser("clerk")
	cluster.MustRun("", "acl", "add", "clerk", "consume", "shipments")
	cluster.MustRun("", "acl", "add", "clerk", "consume", "invoicing", "--type", "consumer-group")
	requireRead := func(topic, expectedCode string) {
		t.Helper()
		clerk.sendUntilAnswered(1, "GET "+topic+"/partitions/0/records", "", expectedCode)
	}
	pollAs := func(group, topic string) error {
		client := cluster.newUserClient(newSCRAMMechanism("clerk"), kgo.ConsumerGroup(group), kgo.ConsumeTopics(topic))
		defer client.Close()
		return cluster.pollError(client)
	}
	requireRead("shipments", "")
	for _, topic := range []string{"shipments-pii", "invoicing", "invoicing-salaries"} {
		requireRead(topic, "forbidden")
	}
	require.NoError(t, pollAs("invoicing", "shipments"))
	require.ErrorIs(t, pollAs("shipments", "shipments"), kerr.GroupAuthorizationFailed)
	require.ErrorIs(t, pollAs("invoicing-2", "shipments"), kerr.GroupAuthorizationFailed)

	// An ACL of an earlier release has only topic_prefix.
	require.NoError(t, cluster.GetClient().AddACL(t.Context(), api.ACL{User: "clerk", Right: auth.Consume, TopicPrefix: "ship"}))
	requireRead("shipments-pii", "")
	require.NoError(t, pollAs("shipments", "shipments"))
	require.Regexp(t, `(?s)consumer-group +literal +"invoicing".*any +prefix +"ship".*topic +literal +"shipments"`, cluster.MustRun("", "acl", "list"))
	requireCommandError(t, cluster.Run("", "acl", "remove", "clerk", "consume", "ship"), "remains")
	cluster.MustRun("", "acl", "remove", "clerk", "consume", "ship", "--type", "any", "--prefix")
	requireRead("shipments-pii", "forbidden")
}

// Each request starts before the removal, and would carry a record from after it.
func TestRemovedGrantEndsWaitingRequests(t *testing.T) {
	t.Parallel()
	cluster := startSecuredCluster(t, testcluster.Options{NodeCount: 1})
	clerk := cluster.createUser("clerk", auth.Produce, auth.Consume)
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	cluster.MustRun("before\n", "produce", "telemetry")
	consumer := cluster.newUserClient(newSCRAMMechanism("clerk"), kgo.ConsumeTopics("telemetry"), kgo.FetchMaxWait(time.Minute))
	require.NoError(t, cluster.pollError(consumer))

	statusCodes := make(chan int, 2)
	startRequest := func(method, path string, body io.Reader) {
		request, err := http.NewRequestWithContext(ctx, method, cluster.GetURL(1)+"/v1/topics/telemetry/"+path, body)
		require.NoError(t, err)
		request.SetBasicAuth(clerk.user, clerk.password)
		go func() {
			response, err := clerk.client.Do(request)
			if err != nil {
				statusCodes <- 0
				return
			}
			defer response.Body.Close()
			statusCodes <- response.StatusCode
		}()
	}
	body, bodyWriter := io.Pipe()
	startRequest(http.MethodPost, "records?timeout_ms=30000", body)
	startRequest(http.MethodGet, "partitions/0/records?offset=1&wait_ms=30000", nil)
	_, err := bodyWriter.Write([]byte("v"))
	require.NoError(t, err)
	for _, right := range []string{"produce", "consume"} {
		cluster.MustRun("", "acl", "remove", "clerk", right, "tele", "--prefix")
	}
	require.NoError(t, bodyWriter.Close())
	cluster.MustRun("after\n", "produce", "telemetry")
	require.Equal(t, [2]int{http.StatusForbidden, http.StatusForbidden}, [2]int{<-statusCodes, <-statusCodes})
	require.ErrorIs(t, cluster.pollError(consumer), kerr.TopicAuthorizationFailed)
}

func TestRevocationBesideAStoppedAndAKilledNode(t *testing.T) {
	t.Parallel()
	cluster := startSecuredCluster(t, testcluster.Options{})
	for _, node := range []ids.Node{1, 2, 3} { // One of them leads the metadata group.
		user := fmt.Sprint("stopped-", node)
		caller := cluster.createUser(user, auth.Consume)
		cluster.Terminate(node)
		cluster.WaitUntil("the revocation succeeds", func(ctx context.Context) error {
			return cluster.GetClient().RotateUser(ctx, api.Login{Name: user, Password: "another-password"})
		})
		cluster.Restart(node)
		caller.sendUntilAnswered(node, "GET telemetry", "", "unauthenticated")
		cluster.WaitUntilHealthy()
	}

	// The import has two pages, and the second replaces the password of the last user.
	last := cluster.createUser("truck-500", auth.Consume)
	cluster.createUser("truck-0")
	file := "name,password\n"
	for index := range 501 {
		file += fmt.Sprintf("truck-%d,another-password\n", index)
	}
	cluster.Kill(3)
	cluster.WaitForLeader("metadata")
	requireCommandError(t, cluster.Run(file, "user", "import", "-"), "nodes [3] have not confirmed")
	cluster.newCaller(last.user).sendUntilAnswered(1, "GET telemetry", "", "unauthenticated")
	for range 2 {
		requireCommandError(t, cluster.Run("", "user", "revoke", "truck-0", "--force"), "nodes [3] have not confirmed")
	}
	cluster.Restart(3)
	cluster.WaitUntilHealthy()
	requireCommandError(t, cluster.Run("", "user", "revoke", "truck-0", "--force"), "does not exist")
}
