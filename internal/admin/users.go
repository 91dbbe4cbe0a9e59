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

func (s *Service) listUsers(request *http.Request, _ *api.Empty) (*api.Users, error) {
	catalog, err := s.getNewestCatalog(request.Context())
	if err != nil {
		return nil, err
	}
	return &api.Users{Users: append([]string{}, catalog.GetUserNames()...), IsUnconfirmed: catalog.isUnconfirmed}, nil
}

func (s *Service) putUsers(request *http.Request, body *api.PutUsersRequest) (*api.Empty, error) {
	return s.runCommand(request, controller.Command{PutUsers: body})
}

func (s *Service) revokeUser(request *http.Request, _ *api.Empty) (*api.Empty, error) {
	return s.runCommand(request, controller.Command{DeleteUser: &controller.DeleteUser{Name: request.PathValue("user")}})
}

func (s *Service) listACLs(request *http.Request, _ *api.Empty) (*api.ACLs, error) {
	catalog, err := s.getNewestCatalog(request.Context())
	if err != nil {
		return nil, err
	}
	return &api.ACLs{ACLs: catalog.GetACLs(), IsUnconfirmed: catalog.isUnconfirmed}, nil
}

// newACL is an api.ACL whose prefix must be present, because the empty one matches every topic.
type newACL struct {
	User        string           `json:"user"`
	Right       controller.Right `json:"right"`
	TopicPrefix *string          `json:"topic_prefix"`
}

func (s *Service) addACL(request *http.Request, body *newACL) (*api.Empty, error) {
	if body.TopicPrefix == nil {
		return nil, newError(controller.CodeInvalid, `topic_prefix is required; "" matches every topic`)
	}
	return s.runCommand(request, controller.Command{AddACL: &api.ACL{User: body.User, Right: body.Right, TopicPrefix: *body.TopicPrefix}})
}

func (s *Service) removeACL(request *http.Request, body *api.ACL) (*api.Empty, error) {
	return s.runCommand(request, controller.Command{RemoveACL: body})
}
