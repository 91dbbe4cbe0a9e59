package cli

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
)

func TestGeneratedPasswordIsPrintedIfItMayBeStored(t *testing.T) {
	for status, code := range map[int]string{0: "", http.StatusServiceUnavailable: api.CodeOutcomeUnknown, http.StatusBadGateway: "", http.StatusNotFound: "not_found"} {
		var request api.PutUsersRequest
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet { // the version
				fmt.Fprint(w, "{}")
				return
			}
			assert.NoError(t, json.NewDecoder(r.Body).Decode(&request))
			if status == 0 {
				panic(http.ErrAbortHandler)
			}
			w.WriteHeader(status)
			fmt.Fprintf(w, `{"code": %q, "message": "failed"}`, code)
		}))
		exitCode, stdout, _ := runCommand(t, "", "user", "rotate", "operator", "--json", "--server", server.URL)
		server.Close()
		require.Equal(t, exitError, exitCode)
		if status == http.StatusNotFound {
			require.Empty(t, stdout)
			continue
		}
		var printed api.Login
		require.NoError(t, json.Unmarshal([]byte(stdout), &printed))
		require.True(t, request.Users[0].HasPassword(printed.Password))
		require.Contains(t, stdout, `"is_outcome_unknown":true`)
	}
}
