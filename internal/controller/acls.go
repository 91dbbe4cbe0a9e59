package controller

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

// Limits on ACLs. Those with a user prefix are scanned on every check, whoever the user.
const (
	MaxACLsPerUser = 1000
	MaxPrefixACLs  = 1000
)

// ResourceType is the kind of names that an ACL covers.
type ResourceType string

// The resource types.
const (
	TopicResource           ResourceType = "topic"
	ConsumerGroupResource   ResourceType = "consumer-group"
	TransactionalIDResource ResourceType = "transactional-id"
	// ClusterResource has no name.
	ClusterResource ResourceType = "cluster"
	// AnyResource describes an ACL without a Resource. With the empty prefix, it also covers the cluster.
	AnyResource ResourceType = "any"
)

// Resource is one name of a type or, with IsPrefix, all that start with Name.
type Resource struct {
	Type     ResourceType `json:"type"`
	Name     string       `json:"name"`
	IsPrefix bool         `json:"is_prefix,omitempty"`
}

// String describes the resource in a message.
func (r Resource) String() string {
	noun := strings.ReplaceAll(string(r.Type), "-", " ")
	switch {
	case r.Type == ClusterResource:
		return "the cluster"
	case !r.IsPrefix:
		return fmt.Sprintf("%.20s %.260q", noun, r.Name)
	case r.Type == AnyResource && r.Name == "":
		return "everything"
	case r.Type == AnyResource:
		noun = "topics and consumer group"
	}
	return fmt.Sprintf("the %.40ss that start with %.260q", noun, r.Name)
}

// ACL grants or denies a right on Resource. Without one, it covers the names of every type that start with TopicPrefix,
// as every ACL did before version.Cluster5. Its JSON is its record's key, so a further member must be omitted when it
// is zero.
type ACL struct {
	// User is a user name, or a name prefix followed by "*".
	User        string   `json:"user"`
	Right       Right    `json:"right"`
	TopicPrefix string   `json:"topic_prefix"`
	Resource    Resource `json:"resource,omitzero"`
	// IsDenied withholds the right, whatever other ACLs grant.
	IsDenied bool `json:"is_denied,omitempty"`
}

// NeedsCluster5 reports whether a release before version.Cluster5 would misread the ACL.
func (a ACL) NeedsCluster5() bool { return a.IsTyped() || a.IsDenied }

// IsTyped reports whether the ACL has a Resource.
func (a ACL) IsTyped() bool { return a.Resource != Resource{} }

// GetResource returns what the ACL covers.
func (a ACL) GetResource() Resource {
	if a.IsTyped() {
		return a.Resource
	}
	return Resource{Type: AnyResource, Name: a.TopicPrefix, IsPrefix: true}
}

// MarshalJSON omits the empty topic_prefix of a typed ACL, which would say that it covers everything.
func (a ACL) MarshalJSON() ([]byte, error) {
	type fields ACL
	encoded := struct {
		fields
		TopicPrefix *string `json:"topic_prefix,omitempty"`
	}{fields: fields(a)}
	if !a.IsTyped() || a.TopicPrefix != "" {
		encoded.TopicPrefix = &a.TopicPrefix
	}
	return json.Marshal(encoded)
}

// ListTypedParts returns the typed ACLs that together equal the ACL.
func (a ACL) ListTypedParts() (parts []ACL) {
	if a.IsTyped() {
		return []ACL{a}
	}
	for _, resourceType := range []ResourceType{TopicResource, ConsumerGroupResource, TransactionalIDResource, ClusterResource} {
		isCluster := resourceType == ClusterResource
		if a.Right.IsApplicable(resourceType) && (!isCluster || a.TopicPrefix == "") {
			parts = append(parts, ACL{User: a.User, Right: a.Right, IsDenied: a.IsDenied, Resource: Resource{resourceType, a.TopicPrefix, !isCluster}})
		}
	}
	return parts
}

func (a *ACL) coversName(resourceType ResourceType, name string) bool {
	if a.Resource.Type == "" {
		return strings.HasPrefix(name, a.TopicPrefix)
	}
	return a.Resource.Type == resourceType && (name == a.Resource.Name || a.Resource.IsPrefix && strings.HasPrefix(name, a.Resource.Name))
}

func (a ACL) hasUserPrefix() bool { return strings.HasSuffix(a.User, "*") }

func compareACLs(a, b ACL) int {
	first, second := a.GetResource(), b.GetResource()
	if order := cmp.Or(cmp.Compare(a.User, b.User), cmp.Compare(first.Name, second.Name), cmp.Compare(a.Right, b.Right)); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(first.String(), second.String()), cmp.Compare(toInt(a.IsDenied), toInt(b.IsDenied)))
}

// getACLsLike returns the list that holds acl if it exists.
func (c *Catalog) getACLsLike(acl ACL) []ACL {
	if acl.hasUserPrefix() {
		return c.prefixACLs
	}
	return c.exactACLs[acl.User]
}

// GetUserACLs returns the ACLs whose User is exactly user, sorted.
func (c *Catalog) GetUserACLs(user string) []ACL {
	acls := slices.DeleteFunc(slices.Clone(c.getACLsLike(ACL{User: user})), func(acl ACL) bool { return acl.User != user })
	slices.SortFunc(acls, compareACLs)
	return acls
}

// GetACLs returns all ACLs, sorted.
func (c *Catalog) GetACLs() []ACL {
	acls := append([]ACL{}, c.prefixACLs...)
	for _, userACLs := range c.exactACLs {
		acls = append(acls, userACLs...)
	}
	slices.SortFunc(acls, compareACLs)
	return acls
}
