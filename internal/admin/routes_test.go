package admin

import (
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/auth"
)

func TestEveryRouteRefusesACallerWithoutRights(t *testing.T) {
	for pattern, handler := range new(Service).getRoutes() {
		method, path, _ := strings.Cut(regexp.MustCompile(`\{\w+\}`).ReplaceAllString(pattern, "1"), " ")
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(method, path, nil))
		require.Equal(t, http.StatusForbidden, response.Code, pattern)
	}
}

func TestResponseThatCannotBeEncodedIsAnError(t *testing.T) {
	handler := serveJSON(func(*http.Request, *api.Empty) (*api.CatchUp, error) {
		return &api.CatchUp{BytesPerSecond: math.NaN()}, nil
	})
	response, ctx := httptest.NewRecorder(), auth.WithPrincipal(t.Context(), auth.Anonymous)
	handler.ServeHTTP(response, httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil))
	require.GreaterOrEqual(t, response.Code, http.StatusBadRequest)
	require.Contains(t, response.Body.String(), "NaN")
}

func TestBodyDecoding(t *testing.T) {
	handler := serveJSON(func(_ *http.Request, body *api.NodeSelection) (*api.NodeSelection, error) { return body, nil })
	for _, test := range []struct {
		body       string
		statusCode int
		text       string
	}{
		{``, http.StatusOK, `{}`},
		{`{"rack":"a"}` + "\n", http.StatusOK, `"a"`},
		{`{"rak":"a"}`, http.StatusBadRequest, "rak"},
		{`{"rack":1}`, http.StatusBadRequest, "rack"},
		{`{"rack":"a"`, http.StatusBadRequest, "unexpected EOF"},
		{`{}{}`, http.StatusBadRequest, "data follows"},
		{`{"rack":"` + strings.Repeat("a", maxBodyBytes), http.StatusRequestEntityTooLarge, "1048576"},
	} {
		response := httptest.NewRecorder()
		ctx := auth.WithPrincipal(t.Context(), auth.Anonymous)
		handler.ServeHTTP(response, httptest.NewRequestWithContext(ctx, http.MethodPost, "/", strings.NewReader(test.body)))
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Equal(t, test.statusCode, response.Code, "%.40s", test.body)
		require.Contains(t, string(body), test.text)
	}
}

func TestStalledBodyIsRetriable(t *testing.T) {
	request := httptest.NewRequest(http.MethodPost, "/", iotest.ErrReader(os.ErrDeadlineExceeded))
	require.Equal(t, api.CodeUnavailable, toAPIError(decodeBody(httptest.NewRecorder(), request, new(api.Binary))).Code)
}
