package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/controller"
)

// startAdminStub serves a node that reaches the nodes with a true isAlive, and takes changes only with a majority.
func startAdminStub(t *testing.T, isAlive map[string]bool, hasMajority bool) string {
	var list api.Nodes
	for address, value := range isAlive {
		list.Nodes = append(list.Nodes, api.Node{Node: controller.Node{KafkaAddress: address}, IsAlive: value})
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var body any = api.Empty{}
		if r.Method == http.MethodGet {
			body = list
		} else if !hasMajority {
			w.WriteHeader(http.StatusServiceUnavailable)
			body = api.Error{Code: api.CodeUnavailable, Message: "no leader"}
		}
		assert.NoError(t, json.NewEncoder(w).Encode(body))
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestServerListSkipsAnIsolatedNode(t *testing.T) {
	isolated := startAdminStub(t, map[string]bool{"a:1": true, "b:1": false, "c:1": false}, false)
	healthy := startAdminStub(t, map[string]bool{"a:1": false, "b:1": true, "c:1": true}, true)
	connection := newConnectionFlags()
	require.NoError(t, connection.flags.Set("server", isolated+","+healthy))
	require.NoError(t, connection.loadBrokers(t.Context()))
	assert.ElementsMatch(t, []string{"b:1", "c:1"}, connection.brokers)

	client, err := connection.newAdminClient()
	require.NoError(t, err)
	require.NoError(t, client.RevokeUser(t.Context(), "truck-17"))
}
