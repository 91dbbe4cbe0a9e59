package test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/test/testcluster"
)

// httpReply holds the members of every response of the data API.
type httpReply struct {
	Status int `json:"-"`

	Code, Message, Outcome string
	Partition              int32
	Offset                 int64
	Epoch, Sequence        int64
	IsDuplicate            bool `json:"is_duplicate"`

	Node         ids.Node
	IsCompacted  bool   `json:"is_compacted"`
	AppliedIndex uint64 `json:"applied_index"`
	NextOffset   int64  `json:"next_offset"`
	LogEnd       int64  `json:"log_end"`
	Records      []struct {
		Offset      int64
		Key, Value  string
		ValueBase64 []byte `json:"value_base64"`
	}
}

// httpCaller calls the data API of a cluster as one user.
type httpCaller struct {
	t              *testing.T
	cluster        *testcluster.Cluster
	client         *http.Client
	user, password string
}

func newHTTPCaller(t *testing.T, cluster *testcluster.Cluster) httpCaller {
	return httpCaller{t: t, cluster: cluster, client: cluster.HTTPClient}
}

// openResponse takes a request such as "GET events/partitions/0/records".
func (c httpCaller) openResponse(ctx context.Context, node ids.Node, line, body string) (*http.Response, error) {
	method, path, _ := strings.Cut(line, " ")
	request, err := http.NewRequestWithContext(ctx, method, c.cluster.GetURL(node)+"/v1/topics/"+path, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	if c.user != "" {
		request.SetBasicAuth(c.user, c.password)
	}
	return c.client.Do(request)
}

func (c httpCaller) send(node ids.Node, line, body string) httpReply {
	c.t.Helper()
	response, err := c.openResponse(c.t.Context(), node, line, body)
	require.NoError(c.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	reply := httpReply{Status: response.StatusCode}
	require.NoError(c.t, json.Unmarshal(content, &reply), "%s", content)
	return reply
}

// sendUntilAnswered repeats a request that is safe to repeat while it gets status 429 or 503, as a client
// should. It requires the error code, which is empty for success.
func (c httpCaller) sendUntilAnswered(node ids.Node, line, body, expectedCode string) (reply httpReply) {
	c.t.Helper()
	c.cluster.WaitUntil(line+" is answered", func(context.Context) error {
		if reply = c.send(node, line, body); reply.Status == http.StatusTooManyRequests || reply.Status == http.StatusServiceUnavailable {
			return fmt.Errorf("%+v", reply)
		}
		return nil
	})
	require.Equal(c.t, expectedCode, reply.Code, "%s: %s", line, reply.Message)
	return reply
}

// waitForCode repeats a request that changes nothing until it gets the error code.
func (c httpCaller) waitForCode(node ids.Node, line, expectedCode string) {
	c.t.Helper()
	c.cluster.WaitUntil(fmt.Sprintf("%s gets code %q", line, expectedCode), func(context.Context) error {
		if reply := c.send(node, line, ""); reply.Code != expectedCode {
			return fmt.Errorf("%+v", reply)
		}
		return nil
	})
}
