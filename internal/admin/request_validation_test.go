package admin

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/auth"
	"pacelog/internal/controller"
)

func TestAmbiguousRequestIsRefusedBeforeItReachesTheNode(t *testing.T) {
	mux := http.NewServeMux()
	for pattern, handler := range new(Service).getRoutes() {
		mux.Handle(pattern, handler)
	}
	for _, test := range []struct{ method, path, body, expectedText string }{
		{http.MethodDelete, "/topics/events?dry_run=true", "", "dry_run"},
		{http.MethodDelete, "/topics/events?topic_id=", "", "topic_id"},
		{http.MethodGet, "/groups?topic=a&topic=b", "", "repeated"},
		{http.MethodPost, "/acls", `{"user": "truck", "right": "admin"}`, "topic_prefix"},
	} {
		response, ctx := httptest.NewRecorder(), auth.WithPrincipal(t.Context(), auth.Anonymous)
		mux.ServeHTTP(response, httptest.NewRequestWithContext(ctx, test.method, api.PathPrefix+test.path, strings.NewReader(test.body)))
		require.Equal(t, http.StatusBadRequest, response.Code, test.path)
		require.Contains(t, response.Body.String(), test.expectedText)
	}
}

func TestCertificateCutoffLocksNoNewCertificateOut(t *testing.T) {
	cutoff := time.Now().Add(-time.Minute)
	command := &controller.Command{AlterSettings: &controller.AlterSettings{
		Set: map[string]string{controller.AdminCertificateCutoffSetting: cutoff.Format(time.RFC3339)},
	}}
	require.ErrorContains(t, checkCertificateCutoff(controller.NewCatalog(), command), "new certificates")
	command.Caller = &controller.Caller{CertificateStart: cutoff} // issued by a host with a fast clock
	require.NoError(t, checkCertificateCutoff(controller.NewCatalog(), command))
}
