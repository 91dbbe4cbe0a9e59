package admin

import (
	"bytes"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/audit"
	"pacelog/internal/auth"
	"pacelog/internal/auth/authtest"
	"pacelog/internal/controller"
)

// newOperatorRequest returns an admitted request of a new operator.
func newOperatorRequest(t *testing.T, catalog *authtest.Catalog, method, path string, body io.Reader) *http.Request {
	catalog.PutUser("operator", "secret")
	catalog.AddACL("operator", auth.Admin, "")
	principal, err := auth.NewAuthenticator(catalog.GetCatalog).CheckPassword(t.Context(), "operator", "secret")
	require.NoError(t, err)
	permit := principal.NewPermit()
	permit.AddRight(auth.Admin, controller.ClusterResource, "")
	return httptest.NewRequestWithContext(auth.WithPermit(auth.WithPrincipal(t.Context(), principal), permit), method, path, body)
}

// delayedBody is an empty body that ends after its function has run.
type delayedBody func()

func (b delayedBody) Read([]byte) (int, error) {
	b()
	return 0, io.EOF
}

func visitRoutes(visit func(pattern, method, path string, handler http.Handler)) {
	for pattern, handler := range new(Service).getRoutes() {
		method, path, _ := strings.Cut(regexp.MustCompile(`\{\w+\}`).ReplaceAllString(pattern, "1"), " ")
		visit(pattern, method, path, handler)
	}
}

func TestEveryRouteRefusesARightThatEndsDuringTheBody(t *testing.T) {
	visitRoutes(func(pattern, method, path string, handler http.Handler) {
		catalog, response := authtest.NewCatalog(t), httptest.NewRecorder()
		removeRight := func() {
			catalog.Execute(controller.Command{RemoveACL: &controller.ACL{User: "operator", Right: auth.Admin}})
		}
		handler.ServeHTTP(response, newOperatorRequest(t, catalog, method, path, delayedBody(removeRight)))
		require.Equal(t, http.StatusForbidden, response.Code, pattern)
	})
}

func TestBackupRefusesATopicThatIsDenied(t *testing.T) {
	catalog := authtest.NewCatalog(t)
	for _, name := range []string{"events", "salaries"} { // groups 2 and 3
		catalog.Execute(controller.Command{CreateTopic: &controller.CreateTopic{Name: name, GroupCount: 1, ReplicaCount: 3}})
	}
	catalog.Execute(controller.Command{AddACL: &controller.ACL{User: "*", Right: auth.Consume, TopicPrefix: "salaries", IsDenied: true}})
	handler := serveJSON(func(*http.Request, *api.Empty) (*api.Empty, error) { return &api.Empty{}, nil })
	for id, expected := range map[string]int{"2": http.StatusOK, "3": http.StatusForbidden} {
		request, response := newOperatorRequest(t, catalog, http.MethodPost, api.PathPrefix+"/backup/groups/"+id+"/blocks", nil), httptest.NewRecorder()
		request.SetPathValue("id", id)
		handler.ServeHTTP(response, request)
		require.Equal(t, expected, response.Code, response.Body.String())
	}
}

func TestEveryRouteThatCanChangeSomethingIsAudited(t *testing.T) {
	unaudited := []string{
		"/nodes/safe-to-stop", "/groups/{group}/verify", "/backup/groups/{id}/snapshot", "/backup/groups/{id}/blocks", "/backup/groups/{id}/commits",
		"/backup/snapshots",
		"/restore/{backup}/groups/{id}/replica/{offset}", "/restore/{backup}/groups/{id}/blocks", "/restore/{backup}/groups/{id}/producers/{file}/{position}",
	}
	visitRoutes(func(pattern, method, path string, _ http.Handler) {
		_, route, _ := strings.Cut(pattern, api.PathPrefix)
		request := httptest.NewRequest(method, path, nil)
		request.Pattern = pattern
		require.Equal(t, route == "/backup/catalog" || method != http.MethodGet && !slices.Contains(unaudited, route), isAudited(request), pattern)
	})
}

func TestOnlyARecoveryThatHasRunIsAuditedAsASuccess(t *testing.T) {
	for expected, result := range map[string]api.Recovery{"outcome=succeeded": {IsDone: true}, "outcome=failed": {Refusals: []string{"no policy"}}, "": {}} {
		var lines bytes.Buffer
		service := &Service{auditLog: audit.New(slog.NewTextHandler(&lines, nil))}
		request := httptest.NewRequestWithContext(auth.WithPrincipal(t.Context(), auth.Anonymous), http.MethodPost, api.PathPrefix+"/groups/metadata/recover", nil)
		handler := serveJSON(func(*http.Request, *api.RecoverRequest) (*api.Recovery, error) { return &result, nil })
		handler.ServeHTTP(httptest.NewRecorder(), service.attachAuditLog(request))
		require.Equal(t, expected, regexp.MustCompile(`outcome=\w+`).FindString(lines.String()))
	}
}
