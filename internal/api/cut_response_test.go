package api

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestResponseThatEndsEarlyHasAnUnknownOutcome(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", "100")
		_, _ = w.Write([]byte(`{"id":`))
	}))
	defer server.Close()
	_, err := (&Client{serverURL: server.URL, httpClient: server.Client()}).DescribeGroup(t.Context(), "2")
	var refusal *Error
	require.ErrorAs(t, err, &refusal)
	require.Equal(t, CodeOutcomeUnknown, refusal.Code)
}
