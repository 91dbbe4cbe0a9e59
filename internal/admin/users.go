package admin

import (
	"net/http"

	"pacelog/internal/api"
	"pacelog/internal/controller"
)

// runCommand serves a command that has no result.
func (s *Service) runCommand(request *http.Request, command controller.Command) (*api.Empty, error) {
	_, err := s.execute(request.Context(), command)
	return &api.Empty{}, err
}

func (s *Service) listUsers(*http.Request, *api.Empty) (*api.Users, error) {
	catalog, err := s.getCatalog()
	if err != nil {
		return nil, err
	}
	return &api.Users{Users: append([]string{}, catalog.GetUserNames()...)}, nil
}

func (s *Service) putUsers(request *http.Request, body *api.PutUsersRequest) (*api.Empty, error) {
	return s.runCommand(request, controller.Command{PutUsers: body})
}

func (s *Service) revokeUser(request *http.Request, _ *api.Empty) (*api.Empty, error) {
	return s.runCommand(request, controller.Command{DeleteUser: &controller.DeleteUser{Name: request.PathValue("user")}})
}

func (s *Service) listACLs(*http.Request, *api.Empty) (*api.ACLs, error) {
	catalog, err := s.getCatalog()
	if err != nil {
		return nil, err
	}
	return &api.ACLs{ACLs: catalog.GetACLs()}, nil
}

func (s *Service) addACL(request *http.Request, body *api.ACL) (*api.Empty, error) {
	return s.runCommand(request, controller.Command{AddACL: body})
}

func (s *Service) removeACL(request *http.Request, body *api.ACL) (*api.Empty, error) {
	return s.runCommand(request, controller.Command{RemoveACL: body})
}
