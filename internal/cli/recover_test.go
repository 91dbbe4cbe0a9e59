package cli

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/ids"
)

func TestRecoveryThatOutlastsItsRequestIsAwaited(t *testing.T) {
	plan := api.Recovery{Group: "t:0", Confirmation: "c", Source: api.RecoveryCandidate{Node: 1, LastTerm: 3}}
	leaderless := api.Group{Leader: ids.NoNode}
	running := []any{plan, &api.Error{Code: api.CodeOutcomeUnknown, Message: "timed out"}, leaderless, &api.Error{Message: "is recovering"}}
	for _, test := range []struct {
		expected      string
		lastResponses []any
	}{
		{"Recovered t:0 from node 1", []any{api.Group{Leader: 1, Term: 1 << 16}}},
		{"has not recovered t:0", []any{leaderless, plan}},
		{"has not recovered t:0", []any{api.Group{Leader: 1, Term: 4}}},
	} {
		var requestCount atomic.Int32
		responses := append(running, test.lastResponses...)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			response := responses[requestCount.Add(1)-1]
			if _, isError := response.(error); isError {
				w.WriteHeader(http.StatusConflict)
			}
			_ = json.NewEncoder(w).Encode(response)
		}))
		var output bytes.Buffer
		root := NewRootCommand()
		root.SetArgs([]string{"group", "recover", "t:0", "--force", "--server", server.URL})
		root.SetOut(&output)
		root.SetErr(&output)
		executeCommand(t.Context(), root)
		server.Close()
		require.Contains(t, output.String(), test.expected)
	}
}
