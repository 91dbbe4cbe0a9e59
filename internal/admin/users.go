package admin

import (
	"net/http"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/version"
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

// newACL is an api.ACL whose resource or prefix must be present, because the empty prefix matches everything.
type newACL struct {
	User        string              `json:"user"`
	Right       controller.Right    `json:"right"`
	Resource    controller.Resource `json:"resource"`
	TopicPrefix *string             `json:"topic_prefix"`
	IsDenied    bool                `json:"is_denied"`
}

func (b *newACL) toACL() (*api.ACL, error) {
	acl := &api.ACL{User: b.User, Right: b.Right, Resource: b.Resource, IsDenied: b.IsDenied}
	if acl.IsTyped() == (b.TopicPrefix != nil) {
		return nil, newError(controller.CodeInvalid, `give either resource, with its type and name, or topic_prefix, which covers topics and consumer groups`)
	}
	if b.TopicPrefix != nil {
		acl.TopicPrefix = *b.TopicPrefix
	}
	return acl, nil
}

func (s *Service) addACL(request *http.Request, body *newACL) (*api.Empty, error) {
	acl, err := body.toACL()
	if err != nil {
		return nil, err
	}
	return s.runACLCommand(request, acl, controller.Command{AddACL: acl})
}

func (s *Service) removeACL(request *http.Request, body *api.ACL) (*api.Empty, error) {
	return s.runACLCommand(request, body, controller.Command{RemoveACL: body})
}

// runACLCommand keeps an ACL from a metadata leader that would misread it.
func (s *Service) runACLCommand(request *http.Request, acl *api.ACL, command controller.Command) (*api.Empty, error) {
	if acl.NeedsCluster5() && s.node.GetCatalog().ClusterVersion < version.Cluster5 {
		catalog, err := s.getConfirmedCatalog(request.Context())
		if err != nil {
			return nil, err
		}
		if refusal := catalog.CheckACL(*acl); refusal != nil {
			return nil, refusal
		}
	}
	return s.runCommand(request, command)
}
