package httpapi

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"strings"
	"time"

	"pacelog/internal/admin"
	"pacelog/internal/api"
	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/wire"
)

// Every request with a login has an auth.Permit in its context, to which checkRight adds. A request that only reads
// takes effect with its response, and an append on the node that leads its group.

// checkPermit returns the answer to a request whose access has ended, or nil.
func checkPermit(ctx context.Context) *apiError {
	switch err := auth.GetPermit(ctx).Check(); {
	case err == nil:
		return nil
	case errors.Is(err, auth.ErrLoginEnded):
		return newError(errUnauthenticated, "%v", err)
	default:
		return newError(errForbidden, "%v", err)
	}
}

// awaitLoginLease precedes the delivery of what a request has read. A node without the lease may have missed a revocation that
// has succeeded, which checkPermit cannot know.
func (s *Server) awaitLoginLease(ctx context.Context) *apiError {
	for deadline := time.Now().Add(node.MaxLoginLeaseDelay); s.node.GetCatalogStatus().HasLoginLeaseExpired; {
		if time.Now().After(deadline) || !s.sleep(ctx, maxRetryDelay) {
			return newError(errUnavailable, "this node serves no login while it reaches the leader of no group; ask another node")
		}
	}
	return nil
}

// isChange reports whether r may change something. Its result is then sent even if its access has ended since.
func isChange(r *http.Request) bool {
	if strings.HasPrefix(r.URL.Path, api.PathPrefix+"/") {
		return admin.IsChange(r)
	}
	return r.Method == http.MethodPost
}

// runWithPermit runs handler, and withholds what it has read if the request's access has ended by then.
func (s *Server) runWithPermit(handler handlerFunc, w http.ResponseWriter, r *http.Request, principal *auth.Principal) *apiError {
	if auth.GetPermit(r.Context()) == nil || isChange(r) {
		return handler(w, r, principal)
	}
	response := &permittedResponse{ResponseWriter: w, checkAccess: func() (failure *apiError) {
		// The exception is that of authenticateRequest.
		if s.node.GetCatalogStatus().HasLoginLeaseExpired && (principal.GetCaller().User != "" || !s.isAllowedWithOldCatalog(r)) {
			failure = s.awaitLoginLease(r.Context())
		}
		return cmp.Or(checkPermit(r.Context()), failure)
	}}
	failure := handler(response, r, principal)
	if response.checkOnce() {
		return failure
	}
	maps.DeleteFunc(w.Header(), func(name string, _ []string) bool { return name != "Connection" })
	return response.refusal
}

// permittedResponse checks the permit when the response starts, and discards it after a refusal.
type permittedResponse struct {
	http.ResponseWriter
	checkAccess func() *apiError
	isChecked   bool
	refusal     *apiError
}

var errResponseWithheld = errors.New("the request's access has ended")

func (w *permittedResponse) checkOnce() (isAllowed bool) {
	if !w.isChecked {
		w.isChecked, w.refusal = true, w.checkAccess()
	}
	return w.refusal == nil
}

func (w *permittedResponse) WriteHeader(status int) {
	if w.checkOnce() {
		w.ResponseWriter.WriteHeader(status)
	}
}

func (w *permittedResponse) Write(data []byte) (int, error) {
	if !w.checkOnce() {
		return 0, errResponseWithheld
	}
	return w.ResponseWriter.Write(data)
}

// FlushError serves http.ResponseController, whose Flush would start the response.
func (w *permittedResponse) FlushError() error {
	if !w.checkOnce() {
		return errResponseWithheld
	}
	return http.NewResponseController(w.ResponseWriter).Flush()
}

// Unwrap serves http.ResponseController.
func (w *permittedResponse) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// forwardedPermit is the access of an append that another node has admitted. The call may have waited on its link.
type forwardedPermit struct {
	caller controller.Caller
	// checkedVersion is that of the latest catalog which has allowed the append.
	checkedVersion controller.Version

	// The receiver sets these.
	node  Node
	group ids.Group
}

// Check implements appends.Permit. A catalog that is behind the sender's refuses nothing.
func (p *forwardedPermit) Check() error {
	if refusal := p.caller.CheckExpiry(time.Now()); refusal != nil {
		return refusal
	}
	current := p.node.GetCommandVersion()
	if current.IsInLogOf(p.checkedVersion) {
		return nil
	}
	catalog := p.node.GetCatalog()
	if placement := catalog.Groups[p.group]; placement != nil { // otherwise the append fails for that reason
		if refusal := catalog.AuthorizeCaller(&p.caller, auth.Produce, placement.Topic); refusal != nil {
			return refusal
		}
	}
	p.checkedVersion = current
	return nil
}

func (p *forwardedPermit) encode(w *wire.Writer) {
	w.PutString(p.caller.User)
	w.PutString(p.caller.CredentialDigest)
	w.PutInt(p.caller.CertificateStart.UnixMilli())
	w.PutInt(p.caller.Expiry.UnixMilli())
	w.PutUint(p.checkedVersion.Origin)
	w.PutUint(p.checkedVersion.Generation)
	w.PutInt(p.checkedVersion.Offset)
}

// decodeForwardedPermit returns nil at the end of r.
func decodeForwardedPermit(r *wire.Reader) *forwardedPermit {
	if len(r.Buffer) == 0 {
		return nil
	}
	return &forwardedPermit{
		caller: controller.Caller{
			User: r.GetString(), CredentialDigest: r.GetString(), CertificateStart: time.UnixMilli(r.GetInt()), Expiry: time.UnixMilli(r.GetInt()),
		},
		checkedVersion: controller.Version{Origin: r.GetUint(), Generation: r.GetUint(), Offset: r.GetInt()},
	}
}
