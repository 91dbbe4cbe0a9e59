package cli

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// runTopicCommand returns the change that a command sends for an existing topic, or "".
func runTopicCommand(t *testing.T, arguments string) (change string) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, err := io.ReadAll(r.Body); err == nil && r.Method != http.MethodGet {
			change = fmt.Sprint(r.URL, " ", string(body))
		}
		fmt.Fprint(w, `{"name": "events", "id": "ab", "replica_count": 3, "cleanup_policy": "compact",
			"config": [{"name": "compaction.retain.bytes", "value": "5"}]}`)
	}))
	runCommand(t, "", strings.Fields("topic "+arguments+" --server "+server.URL)...)
	server.Close()
	return change
}

func TestTopicCommandsSendWhatTheOperatorMeant(t *testing.T) {
	require.Contains(t, runTopicCommand(t, "delete events --force"), "?topic_id=ab")
	require.Contains(t, runTopicCommand(t, "alter events --groups 010 --force"), `"group_count":10`)
	require.Empty(t, runTopicCommand(t, "alter events --replicas 1"))
	compaction := runTopicCommand(t, "compact events --force")
	require.Contains(t, compaction, "/compact")
	require.NotContains(t, compaction, `"retain_bytes":5`)
}

func TestUnconfirmedTopicAnswerPrintsAWarning(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"is_unconfirmed": true}`) }))
	defer server.Close()
	for _, arguments := range []string{"topic list", "topic describe events"} {
		exitCode, _, stderr := runCommand(t, "", strings.Fields(arguments+" --server "+server.URL)...)
		require.Zero(t, exitCode)
		require.Contains(t, stderr, "no metadata leader has confirmed")
	}
}
