package admin

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"pacelog/internal/api"
	"pacelog/internal/audit"
	"pacelog/internal/auth"
	"pacelog/internal/controller"
)

type auditLogKey struct{}

// SetAuditLog must precede the first request.
func (s *Service) SetAuditLog(log *audit.Log) { s.auditLog = log }

func (s *Service) attachAuditLog(request *http.Request) *http.Request {
	return request.WithContext(context.WithValue(request.Context(), auditLogKey{}, s.auditLog))
}

// IsChange reports whether a request to the admin API may change the cluster. That holds for every method but GET and
// HEAD, unless the route is named here.
func IsChange(request *http.Request) bool {
	path := strings.TrimPrefix(request.URL.Path, api.PathPrefix)
	return request.Method != http.MethodGet && request.Method != http.MethodHead && path != "/nodes/safe-to-stop" &&
		!strings.HasPrefix(path, "/backup/") && (!strings.HasPrefix(path, "/groups/") || !strings.HasSuffix(request.URL.EscapedPath(), "/verify"))
}

// isAudited reports whether a route changes the cluster, or exports its users. The transfers of a backup or a restore
// are left out: they follow an audited request by the thousand.
func isAudited(request *http.Request) bool {
	path := strings.TrimPrefix(request.URL.Path, api.PathPrefix)
	return path == "/backup/catalog" || IsChange(request) && request.Pattern != "/" && !strings.HasPrefix(path, "/restore/")
}

// NewAuditEvent describes a request. principal may be nil.
func NewAuditEvent(request *http.Request, principal *auth.Principal) audit.Event {
	address, _ := netip.ParseAddrPort(request.RemoteAddr) // net/http sets it from the socket
	route := request.Pattern[strings.IndexByte(request.Pattern, ' ')+1:]
	event := audit.Event{Protocol: audit.HTTP, Address: address, Operation: strings.TrimSpace(request.Method + " " + route), Resource: request.URL.Path}
	if principal != nil {
		event.Principal = principal.Name
	}
	return event
}

// auditRequest follows the handler of a request whose decoded body is body.
func auditRequest(request *http.Request, body, response any, err error) {
	if plan, isRecovery := response.(*api.Recovery); err == nil && isRecovery && !plan.IsDone {
		if len(plan.Refusals) == 0 {
			return // a dry run
		}
		err = errors.New(strings.Join(plan.Refusals, ". "))
	}
	event := NewAuditEvent(request, auth.GetPrincipal(request.Context()))
	if event.Outcome = audit.Succeeded; err != nil {
		switch event.Error = err.Error(); toAPIError(err).Code {
		case codeForbidden:
			event.Outcome = audit.Denied
		case codeUnauthenticated:
			event.Outcome = audit.LoginFailed
		case api.CodeOutcomeUnknown:
			event.Outcome = audit.Unknown
		default:
			event.Outcome = audit.Failed
		}
	}
	if event.Outcome != audit.Denied && event.Outcome != audit.LoginFailed && !isAudited(request) {
		return
	}
	event.Detail = formatAuditDetail(request, body)
	getAuditLog(request).Record(event)
}

// beginAudit precedes the handler. The caller calls finish after auditRequest.
func beginAudit(request *http.Request, body any) (finish func()) {
	if !isAudited(request) {
		return func() {}
	}
	event := NewAuditEvent(request, auth.GetPrincipal(request.Context()))
	event.Detail = formatAuditDetail(request, body)
	return getAuditLog(request).BeginChange(event)
}

func getAuditLog(request *http.Request) *audit.Log {
	log, _ := request.Context().Value(auditLogKey{}).(*audit.Log)
	return log
}

func formatAuditDetail(request *http.Request, body any) string {
	switch decoded := body.(type) {
	case *api.Empty, *api.Binary:
		query := request.URL.Query() // An unknown parameter may be a secret, such as access_token.
		maps.DeleteFunc(query, func(name string, _ []string) bool { return !slices.Contains(getQueryParameters(request), name) })
		return query.Encode()
	case *api.PutUsersRequest:
		return audit.FormatDetail((&controller.Command{PutUsers: decoded}).GetRedacted())
	case *controller.RestoreStep:
		return audit.FormatDetail((&controller.Command{Restore: decoded}).GetRedacted())
	default:
		return audit.FormatDetail(body)
	}
}
