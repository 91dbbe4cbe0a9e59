package test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

// sendAdminRequest takes a line such as "GET /version". It sends no If-Match header if entityTag is empty.
func sendAdminRequest(t *testing.T, serverURL, line, body, entityTag string) (status int, responseTag, responseBody string) {
	method, path, _ := strings.Cut(line, " ")
	request, err := http.NewRequestWithContext(t.Context(), method, serverURL+api.PathPrefix+path, strings.NewReader(body))
	require.NoError(t, err)
	request.Close = true
	if entityTag != "" {
		request.Header.Set("If-Match", entityTag)
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, response.Header.Get("ETag"), string(content)
}

func TestChangesHonourIfMatchAndRequireItToDeleteRecords(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "events", Config: map[string]string{"cleanup.policy": "compact,delete"}})
	for _, test := range []struct {
		read, change, body string
		needsVersion       bool
		// later names the same entity, and has no effect.
		later, laterBody string
	}{
		{"/topics/events", "PATCH /topics/events", `{"set_config": {"retention.ms": "-1"}}`, false, "PATCH /topics/events", "{}"},
		{"/topics/events", "PATCH /topics/events", `{"set_config": {"retention.ms": "1000"}}`, true, "PATCH /topics/events", "{}"},
		{"/topics", "POST /topics/events/compact", `{"retain_bytes": 0}`, true, "PATCH /topics/events", "{}"},
		{"/version", "DELETE /topics/events", "", true, "PATCH /topics/events", "{}"},
		{"/version", "PUT /topics/events", `{"config": {"cleanup.policy": "delete"}}`, false, "DELETE /topics/events", ""},
		{"/cluster/config", "PATCH /cluster/config", `{"set": {"maintenance": "true"}}`, false, "PATCH /cluster/config", "{}"},
		{"/nodes", "POST /nodes/drain", `{"nodes": [3]}`, false, "POST /nodes/undrain", `{"nodes": [3]}`},
	} {
		sendChange := func(entityTag string) (int, string) {
			status, _, body := sendAdminRequest(t, cluster.GetURL(1), test.change, test.body, entityTag)
			return status, body
		}
		_, outdatedTag, _ := sendAdminRequest(t, cluster.GetURL(2), "GET "+test.read, "", "")
		status, _, body := sendAdminRequest(t, cluster.GetURL(2), test.later, test.laterBody, "")
		require.Contains(t, []int{http.StatusOK, http.StatusNotFound}, status, body)
		status, body = sendChange(outdatedTag)
		require.Equal(t, http.StatusPreconditionFailed, status, "%s: %s", test.change, body)
		status, body = sendChange("1")
		require.Equal(t, http.StatusBadRequest, status, "%s: %s", test.change, body)
		if status, body = sendChange(""); test.needsVersion {
			require.Equal(t, http.StatusPreconditionRequired, status, "%s: %s", test.change, body)
			require.Contains(t, body, "If-Match")
			_, currentTag, _ := sendAdminRequest(t, cluster.GetURL(2), "GET "+test.read, "", "")
			status, body = sendChange(currentTag)
		}
		require.Equal(t, http.StatusOK, status, "%s: %s", test.change, body)
	}
}

// To a node, a lost close and a stream reset that it parses late both look like this open connection.
func TestDelayedCommandOnAnOpenConnectionKeepsARecreatedTopic(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "events"})
	_, entityTag, _ := sendAdminRequest(t, cluster.GetURL(1), "GET /topics/events", "", "")
	for header, expectedStatus := range map[string]int{
		"If-Match: " + entityTag + "\r\n": http.StatusPreconditionFailed, "": http.StatusPreconditionRequired,
	} {
		conn, err := net.Dial("tcp", strings.TrimPrefix(cluster.GetURL(1), "http://"))
		require.NoError(t, err)
		cluster.MustRun("", "topic", "delete", "events", "--force")
		cluster.CreateTopic(api.CreateTopicRequest{Name: "events"})
		_, err = fmt.Fprintf(conn, "DELETE /v1/admin/topics/events HTTP/1.1\r\nHost: localhost\r\n%s\r\n", header)
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err)
		response.Body.Close()
		conn.Close()
		require.Equal(t, expectedStatus, response.StatusCode)
		cluster.MustRun("", "topic", "describe", "events")
	}
}

func TestConcurrentGrantsForOneUserAllSucceed(t *testing.T) {
	t.Parallel()
	const grantCount = 32
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.MustRun("", "user", "create", "pipeline")
	var grants sync.WaitGroup
	for index := range grantCount {
		grants.Go(func() {
			result := cluster.Run("", "acl", "add", "pipeline", "consume", fmt.Sprint("topic-", index))
			assert.Zero(t, result.ExitCode, result.Stderr)
		})
	}
	grants.Wait()
	list, err := cluster.GetClient().ListACLs(t.Context())
	require.NoError(t, err)
	require.Len(t, list.ACLs, grantCount)
}

func TestAdminOfOneTopicGetsAVersion(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{UseTLS: true})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "events"})
	require.NoError(t, cluster.GetClient().CreateUser(t.Context(), api.Login{Name: "owner", Password: "secret"}))
	cluster.MustRun("", "acl", "add", "owner", "admin", "events")
	require.NoError(t, cluster.GetClient().WithBasicAuth("owner", "secret").DeleteTopic(t.Context(), "events"))
}
