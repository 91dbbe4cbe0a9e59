package httpapi

import (
	"net/http"
	"net/netip"
	"strings"

	"pacelog/internal/admin"
	"pacelog/internal/audit"
	"pacelog/internal/auth"
)

// auditFailure records a failed login or a denial. principal may be nil.
func (s *Server) auditFailure(r *http.Request, principal *auth.Principal, failure *apiError) {
	if failure.kind.status != http.StatusUnauthorized && failure.kind.status != http.StatusForbidden && !failure.isUnconfirmedDenial {
		return
	}
	event := admin.NewAuditEvent(r, principal)
	event.Outcome, event.Error = audit.Denied, failure.message
	if principal != nil && failure.kind == errUnauthenticated {
		event.Outcome, event.Resource = audit.LoginFailed, ""
	} else if principal == nil && failure.kind.status != http.StatusForbidden {
		event.Outcome, event.Resource = audit.LoginFailed, ""
		// A name that is no user's may be a password that was typed in the wrong field.
		if name, _, _ := r.BasicAuth(); s.node.GetCatalog().GetCredentialVersion(name) != "" {
			event.Principal = name
		}
	}
	s.config.Audit.Record(event)
}

// auditHandshakeError records a refused client certificate, which net/http reports only as a line of its log.
func auditHandshakeError(log *audit.Log, line string) {
	failure, isHandshake := strings.CutPrefix(line, "http: TLS handshake error from ")
	if addressText, cause, _ := strings.Cut(failure, ": "); isHandshake && strings.HasPrefix(cause, "tls: ") && strings.Contains(cause, "certificate") {
		address, _ := netip.ParseAddrPort(addressText)
		log.Record(audit.Event{Protocol: audit.HTTP, Address: address, Operation: "TLS handshake", Outcome: audit.LoginFailed, Error: cause})
	}
}
