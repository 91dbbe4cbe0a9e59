package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
)

func startStatusServer(t *testing.T, status api.Status) (url string, requestCount *atomic.Int32) {
	requestCount = new(atomic.Int32)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		_ = json.NewEncoder(w).Encode(status)
	}))
	t.Cleanup(server.Close)
	return server.URL, requestCount
}

func TestOnlyReadsAreRepeatedAfterALostResponse(t *testing.T) {
	broken := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != api.PathPrefix+api.VersionPath {
			panic(http.ErrAbortHandler)
		}
		_ = json.NewEncoder(w).Encode(api.Version{})
	}))
	defer broken.Close()
	url, requestCount := startStatusServer(t, api.Status{IsHealthy: true})

	exitCode, _, stderr := runCommand(t, "", "topic", "create", "a", "--policy", "delete", "--server", broken.URL+","+url)
	require.Equal(t, exitError, exitCode)
	require.Contains(t, stderr, "may or may not have taken effect")
	require.Zero(t, requestCount.Load())

	exitCode, stdout, _ := runCommand(t, "", "cluster", "status", "--server", broken.URL+","+url)
	require.Zero(t, exitCode)
	require.Equal(t, "HEALTHY\n", stdout)
}

func TestCommandWaitsForAStartingServer(t *testing.T) {
	createTopic := func(firstCode, timeout string) (stderr string) {
		var requestCount atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			status, refusal := http.StatusConflict, api.Error{Code: "exists", Message: "second response"}
			if requestCount.Add(1) == 1 {
				status, refusal = http.StatusServiceUnavailable, api.Error{Code: firstCode, Message: "first response"}
			}
			w.WriteHeader(status)
			_ = json.NewEncoder(w).Encode(refusal)
		}))
		defer server.Close()
		_, _, stderr = runCommand(t, "", "topic", "create", "a", "--policy", "delete", "--server", server.URL, "--timeout", timeout)
		return stderr
	}
	require.Contains(t, createTopic(api.CodeUnavailable, "1m"), "second response")
	require.Contains(t, createTopic(api.CodeUnavailable, "100ms"), "first response")
	require.Contains(t, createTopic(api.CodeOutcomeUnknown, "1m"), "first response")
}

func TestUnhealthyStatusExitsWith2AndPrintsNoControlCharacter(t *testing.T) {
	url, _ := startStatusServer(t, api.Status{Problems: []api.Problem{{Message: "consumer group \x1b[2J is behind"}}})
	exitCode, stdout, stderr := runCommand(t, "", "cluster", "status", "--server", url)
	require.Equal(t, exitAnswerIsNo, exitCode)
	require.Equal(t, "UNHEALTHY\n  problem: consumer group \ufffd[2J is behind\n", stdout)
	require.Empty(t, stderr)
}

func TestStatusReportsTheHealthyAnswerThatEndedItsWait(t *testing.T) {
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(api.Status{IsHealthy: requestCount.Add(1) == 1})
	}))
	defer server.Close()
	exitCode, stdout, _ := runCommand(t, "", "cluster", "status", "--wait", "1m", "--server", server.URL)
	require.Zero(t, exitCode)
	require.Equal(t, "HEALTHY\n", stdout)
}
