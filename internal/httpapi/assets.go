package httpapi

import (
	"embed"
	"io/fs"
	"net/http"

	"pacelog/internal/auth"
)

//go:embed dashboard/*.html dashboard/*.css dashboard/*.js dashboard/*.svg dashboard/uplot
var dashboardFiles embed.FS

//go:embed openapi.yaml
var openAPI []byte

// dashboardPolicy allows nothing from outside the binary, no inline script, and no framing. Trusted Types
// makes the browser refuse any assignment of a string as HTML.
const dashboardPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

func serveDashboard(w http.ResponseWriter, r *http.Request, principal *auth.Principal) *apiError {
	name := "dashboard/" + r.PathValue("file")
	if r.URL.Path == "/" {
		name += "index.html"
	}
	if info, err := fs.Stat(dashboardFiles, name); err != nil || info.IsDir() {
		return refuseUnknownRoute(w, r, principal)
	}
	w.Header().Set("Content-Security-Policy", dashboardPolicy)
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-cache")
	http.ServeFileFS(w, r, dashboardFiles, name)
	return nil
}

func newYAMLHandler(document []byte) handlerFunc {
	return func(w http.ResponseWriter, _ *http.Request, _ *auth.Principal) *apiError {
		w.Header().Set("Content-Type", "application/yaml")
		_, _ = w.Write(document) // An error means that the client is gone.
		return nil
	}
}
