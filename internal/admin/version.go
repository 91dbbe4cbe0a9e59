package admin

import (
	"context"
	"errors"
	"net/http"
	"strings"

	"pacelog/internal/api"
	"pacelog/internal/controller"
)

const versionAdvice = "send the ETag header of GET " + api.PathPrefix + api.VersionPath + ", or of a GET of the topic, " +
	"as the If-Match header, and read it again after status 412"

// The context of a change holds the version of its If-Match header, and that of a GET holds the response's header.
type (
	expectedVersionKey struct{}
	responseHeaderKey  struct{}
)

type connectionVersionKey struct{}

// WithConnectionVersion returns a context whose changes without an If-Match header are checked against connection.
func WithConnectionVersion(ctx context.Context, connection *controller.ConnectionVersion) context.Context {
	return context.WithValue(ctx, connectionVersionKey{}, connection)
}

// isOutdatedConnection reports a refusal after which the connection must close, because more delayed requests may follow.
func isOutdatedConnection(err error) bool {
	refusal, isRefusal := errors.AsType[*controller.Error](err)
	return isRefusal && refusal.Code == controller.CodeOutdatedConnection
}

// attachVersion prepares request for getExpectedVersion and labelCatalog.
func attachVersion(writer http.ResponseWriter, request *http.Request) (*http.Request, error) {
	ctx, tags := request.Context(), request.Header.Values("If-Match")
	switch {
	case request.Method == http.MethodGet || request.Method == http.MethodHead:
		ctx = context.WithValue(ctx, responseHeaderKey{}, writer.Header())
	case len(tags) == 0:
	case !api.TakesVersion(request.Method, strings.TrimPrefix(request.URL.Path, api.PathPrefix)):
		return nil, newError(controller.CodeInvalid, "the request changes nothing that has a version, so it takes no If-Match header")
	default:
		tag := strings.Join(tags, ", ")
		expected, isValid := controller.ParseEntityTag(tag)
		if !isValid {
			return nil, newError(controller.CodeInvalid, "the If-Match header %.100q is not one version with its double quotes: %s", tag, versionAdvice)
		}
		ctx = context.WithValue(ctx, expectedVersionKey{}, &expected)
	}
	return request.WithContext(ctx), nil
}

// getExpectedVersion returns nil for a request without an If-Match header.
func getExpectedVersion(ctx context.Context) *controller.Version {
	expected, _ := ctx.Value(expectedVersionKey{}).(*controller.Version)
	return expected
}

// labelCatalog returns the local catalog, and makes its version the ETag of the response to a GET.
func (s *Service) labelCatalog(ctx context.Context, isUnconfirmed bool) labelledCatalog {
	current := s.node.GetCommandVersion()
	if header, isGet := ctx.Value(responseHeaderKey{}).(http.Header); isGet {
		header.Set("ETag", current.FormatEntityTag())
	}
	return labelledCatalog{s.node.GetCatalog(), isUnconfirmed, current}
}

// getVersion never fails, so that a change can wait for an election. An outdated version only gets that change refused.
func (s *Service) getVersion(request *http.Request, _ *api.Empty) (*api.Version, error) {
	catalog, _ := s.getNewestCatalog(request.Context())
	return &api.Version{EntityTag: catalog.version.FormatEntityTag()}, nil
}
