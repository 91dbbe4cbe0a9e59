package httpapi

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"pacelog/internal/admin"
	"pacelog/internal/api"
	"pacelog/internal/auth"
)

// adminPartBytes is how much of a response must be sent within adminTimeout.
const adminPartBytes = 64 << 10

func (s *Server) runAdminHandler(w http.ResponseWriter, r *http.Request, principal *auth.Principal, e *exchange) {
	ctx := admin.WithConnectionVersion(auth.WithPrincipal(r.Context(), principal), getConnection(r).version.Load())
	if r.ProtoMajor == 1 { // Such a client sends its next request after the end of this response.
		defer getConnection(r).resetVersion()
	}
	if r.Method == http.MethodGet {
		delayed, cancel := delayCancellation(ctx, maxWait)
		defer cancel()
		ctx = delayed
	}
	r = r.WithContext(ctx)
	if r.ContentLength != 0 {
		body := &adminBody{ReadCloser: r.Body, exchange: e, stopWatch: e.watchSocketReads(r)}
		defer body.stopWatch()
		r.Body = body
	}
	response := &adminResponse{ResponseWriter: w, exchange: e, principal: principal}
	if c := getConnection(r); mayChangeCredentials(r) && principal.IsOperator() {
		c.credentialChanger.Store(principal)
		defer func() {
			if !response.closesConnection { // otherwise the response is still buffered
				c.credentialChanger.CompareAndSwap(principal, nil)
			}
		}()
	}
	s.config.Admin.ServeHTTP(response, r)
}

func newClosedByClientError() *apiError {
	return newError(errUnavailable, "the client has closed its connection; nothing was changed")
}

// mayChangeCredentials reports whether r can revoke its own caller. Each such request only runs one command, which is
// refused if its caller has been revoked before.
func mayChangeCredentials(r *http.Request) bool {
	path := strings.TrimPrefix(r.URL.Path, api.PathPrefix)
	return r.Method != http.MethodGet && (path == "/users" || strings.HasPrefix(path, "/users/") || path == "/cluster/config")
}

// extendAdminDeadline allows for the timeouts of admin requests, which may exceed those of the data API.
func (e *exchange) extendAdminDeadline() error {
	return e.controller.SetWriteDeadline(time.Now().Add(adminTimeout))
}

// adminBody is a bodyReader that sets no read deadline after its end, where a timeout would cancel the request.
type adminBody struct {
	io.ReadCloser
	exchange  *exchange
	stopWatch func()
	err       error
}

func (b *adminBody) Read(buffer []byte) (byteCount int, err error) {
	if b.err != nil {
		return 0, b.err
	}
	if byteCount, b.err = (bodyReader{b.ReadCloser, b.exchange}).Read(buffer); b.err != nil {
		b.stopWatch()
		_ = b.exchange.extendAdminDeadline() // After an error, the response fails.
	}
	return byteCount, b.err
}

// adminResponse extends the write deadline with its progress, and is the last one on the connection of a revoked caller.
type adminResponse struct {
	http.ResponseWriter
	exchange                    *exchange
	principal                   *auth.Principal
	hasHeader, closesConnection bool
}

func (w *adminResponse) WriteHeader(status int) {
	if w.hasHeader, w.closesConnection = true, w.principal.IsRevoked(); w.closesConnection {
		w.Header().Set("Connection", "close")
	}
	w.ResponseWriter.WriteHeader(status)
}

func (w *adminResponse) Write(data []byte) (writtenBytes int, err error) {
	if !w.hasHeader {
		w.WriteHeader(http.StatusOK)
	}
	for part := range slices.Chunk(data, adminPartBytes) {
		_ = w.exchange.extendAdminDeadline() // After an error, the write fails.
		byteCount, err := w.ResponseWriter.Write(part)
		if writtenBytes += byteCount; err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}
