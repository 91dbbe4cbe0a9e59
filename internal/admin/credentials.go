package admin

import (
	"net/http"

	"pacelog/internal/api"
	"pacelog/internal/auth"
	"pacelog/internal/controller"
)

// revokeAll continues after an unknown outcome that has made progress, because one unreachable node causes that.
func (s *Service) revokeAll(request *http.Request, _ *api.Empty) (*api.Empty, error) {
	caller := auth.GetPrincipal(request.Context()).GetCaller()
	for {
		previousVersion := s.node.GetCatalog().UserVersion
		_, err := s.execute(request.Context(), controller.Command{RevokeAll: &struct{}{}})
		if catalog := s.node.GetCatalog(); !catalog.HasCredentials(caller) || err != nil && catalog.UserVersion == previousVersion {
			return &api.Empty{}, err
		}
	}
}
