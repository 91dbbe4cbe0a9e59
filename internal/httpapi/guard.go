package httpapi

import (
	"cmp"
	"errors"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"syscall"

	"pacelog/internal/api"
	"pacelog/internal/auth"
	"pacelog/internal/loop"
)

// guardRequests applies the checks that precede routing.
func (s *Server) guardRequests(router http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		c := getConnection(r)
		c.activeRequestCount.Add(1)
		defer c.activeRequestCount.Add(-1)
		isExcess := c.isExcess
		if isExcess {
			w.Header().Set("Connection", "close")
		}
		// A node at its limit is neither dead nor unresponsive.
		if isExcess && r.URL.Path != "/healthz" && r.URL.Path != "/metrics" {
			s.writeError(w, r, newError(errConnectionLimit, "this node has reached its limit of %d HTTP connections", s.getConnectionLimit()))
		} else if failure := cmp.Or(s.checkHost(r), checkOrigin(r)); failure != nil {
			s.auditFailure(r, nil, failure)
			s.writeError(w, r, failure)
		} else if r.Method != http.MethodGet && strings.HasPrefix(r.URL.Path, api.PathPrefix) && isClosedByClient(r) {
			s.writeError(w, r, newClosedByClientError())
		} else {
			router.ServeHTTP(w, r)
		}
	}
}

// isClosedByClient finds a request that its client gave up while it waited in the socket. net/http cancels the
// request's context only some time after the handler has started.
func isClosedByClient(r *http.Request) (isClosed bool) {
	socket, isSocket := getConnection(r).Conn.(syscall.Conn)
	if !isSocket {
		return false
	}
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) { isClosed = loop.IsClosedByPeer(descriptor) })
	}
	return isClosed || err != nil
}

// checkHost stops DNS rebinding, where a web page points its own host name at this server and so becomes
// same-origin. With TLS the browser refuses that name, because the certificate does not list it.
func (s *Server) checkHost(r *http.Request) *apiError {
	if r.TLS != nil {
		return nil
	}
	host := (&url.URL{Host: r.Host}).Hostname()
	if _, err := netip.ParseAddr(host); err == nil || host == "" || strings.EqualFold(host, "localhost") {
		return nil
	}
	if slices.ContainsFunc(s.config.AllowedHosts, func(allowed string) bool { return strings.EqualFold(host, allowed) }) {
		return nil
	}
	return newError(errForbiddenHost, "host %s is not this node's advertised host, localhost or an IP address", quoteInput(host))
}

// checkOrigin refuses whatever a browser sends on behalf of another origin, except a link to the
// dashboard. Unlike http.CrossOriginProtection it covers GET, which starts profiles and tails here.
func checkOrigin(r *http.Request) *apiError {
	if origin := r.Header.Get("Origin"); origin != "" {
		if parsed, err := url.Parse(origin); err != nil || parsed.Host == "" || !strings.EqualFold(parsed.Host, r.Host) {
			return newError(errCrossOrigin, "requests from origin %s are refused", quoteInput(origin))
		}
	}
	site := r.Header.Get("Sec-Fetch-Site")
	if site == "" || site == "same-origin" || site == "none" || (r.Method == http.MethodGet && r.URL.Path == "/") {
		return nil
	}
	return newError(errCrossOrigin, "requests with Sec-Fetch-Site %s are refused", quoteInput(site))
}

// authorizeRequest returns r with the request's permit.
func (s *Server) authorizeRequest(r *http.Request, access accessLevel) (*http.Request, *auth.Principal, *apiError) {
	if access == publicAccess {
		return r, nil, nil
	}
	principal, failure := s.authenticateRequest(r)
	if permit := principal.NewPermit(); permit != nil {
		r = r.WithContext(auth.WithPermit(r.Context(), permit))
	}
	if failure == nil && access == operatorAccess {
		failure = s.checkRight(r.Context(), principal, auth.Admin, "", func() *apiError {
			return newError(errForbidden, "user %q lacks the admin right on the empty prefix", principal.Name)
		})
	}
	return r, principal, failure
}

// isAllowedWithOldCatalog reports whether a request with an admin certificate bootstraps a cluster, which changes nothing
// in an existing one, or diagnoses or recovers a cluster that has no newer catalog to give. The admin API itself refuses
// to read from a catalog that is not current.
func (s *Server) isAllowedWithOldCatalog(r *http.Request) bool {
	path, isAdmin := strings.CutPrefix(r.URL.Path, api.PathPrefix+"/")
	switch isAdminPost := isAdmin && r.Method == http.MethodPost; {
	case isAdminPost && path == "cluster/init":
		return true
	case !s.node.IsMetadataDown():
		return false
	case isAdminPost:
		return strings.HasPrefix(path, "groups/") && strings.HasSuffix(r.URL.EscapedPath(), "/recover")
	}
	resource, _, _ := strings.Cut(path, "/")
	isDiagnosis := isAdmin && slices.Contains([]string{"cluster", "nodes", "groups"}, resource)
	return r.Method == http.MethodGet && (isDiagnosis || path == "/metrics" || path == "/" || strings.HasPrefix(path, "/dashboard/"))
}

const loginAdvice = "send a user name and password with HTTP basic authentication, a bearer token, or a certificate that is not revoked"

func (s *Server) authenticateRequest(r *http.Request) (*auth.Principal, *apiError) {
	authenticator := s.config.Authenticator
	if authenticator == nil {
		return auth.Anonymous, nil
	}
	name, password, hasPassword := r.BasicAuth()
	token, hasToken := auth.CutBearerScheme(r.Header.Get("Authorization"))
	hasCertificate := !hasPassword && !hasToken && r.TLS != nil && len(r.TLS.PeerCertificates) > 0
	needsUsers := !hasCertificate || len(r.TLS.VerifiedChains) > 0 && !authenticator.HasAdminCertificate(r.TLS)
	if !hasPassword && !hasToken && !hasCertificate {
		return nil, newError(errUnauthenticated, "%s", loginAdvice)
	}
	if !s.node.GetCatalogStatus().AreUsersCurrent && (needsUsers || !s.isAllowedWithOldCatalog(r)) {
		return nil, newError(errUnavailable, "this node admits no login until a metadata leader has confirmed its users and revocations, "+
			"nor while it reaches the leader of no group; "+
			"with the admin certificate, run pacelog cluster status or, for a new cluster, pacelog cluster init")
	}
	checkLogin := func() (*auth.Principal, error) {
		switch {
		case hasPassword:
			return s.checkPassword(r.Context(), name, password)
		case hasToken:
			return s.checkToken(r.Context(), token)
		}
		return authenticator.CheckCertificate(r.TLS)
	}
	catalog, isDenialFinal := s.node.GetCatalog(), true
	principal, err := checkLogin()
	if err != nil && !needsUsers {
		return nil, newError(errUnauthenticated, "%v; %s", err, loginAdvice)
	}
	if errors.Is(err, auth.ErrBadCredentials) {
		isDenialFinal = s.confirmAccessRules(r.Context())
		if isDenialFinal && s.node.GetCatalog() != catalog {
			principal, err = checkLogin()
		}
	}
	switch {
	case errors.Is(err, auth.ErrBadCredentials) && !isDenialFinal && r.URL.Path != "/": // only 401 makes a browser ask again
		return nil, newUnconfirmedDenial(newError(errUnauthenticated, "%v", err))
	case errors.Is(err, auth.ErrBadCredentials):
		return nil, newError(errUnauthenticated, "%v", err)
	case err != nil:
		return nil, newError(errOverloaded, "%v", err)
	}
	getConnection(r).watchRequest(r, principal)
	return principal, nil
}
