package httpapi

import (
	"context"
	"net/http"

	"pacelog/internal/auth"
	"pacelog/internal/ids"
	"pacelog/internal/node"
)

type healthResponse struct {
	Status string `json:"status"`
}

func getHealth(w http.ResponseWriter, _ *http.Request, _ *auth.Principal) *apiError {
	writeJSON(w, http.StatusOK, &healthResponse{Status: "ok"})
	return nil
}

func (s *Server) getReadiness(w http.ResponseWriter, r *http.Request, _ *auth.Principal) *apiError {
	report, err := s.getReport(r.Context(), nil)
	switch {
	case err != nil:
		return newError(errUnavailable, "the node did not report its state within %v", defaultTimeout)
	case report.IsReady:
		writeJSON(w, http.StatusOK, &healthResponse{Status: "ready"})
		return nil
	case report.NotReadyGroup != "" && s.config.Authenticator != nil: // this route needs no login, so it names no topic
		return newError(errUnavailable, "a partition may still need data that this node has lost; pacelog cluster status names it")
	default:
		return newError(errUnavailable, "%s", report.NotReadyReason)
	}
}

func (s *Server) getReport(ctx context.Context, includeReplica func(ids.Group) bool) (*node.Report, error) {
	ctx, cancel := detachContext(ctx, defaultTimeout)
	defer cancel()
	report, err := node.Await(ctx, func(done func(*node.Report)) { s.node.GetReport(includeReplica, done) })
	if err == nil && report == nil {
		err = node.ErrUnavailable
	}
	return report, err
}
