package controller

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

// Right is what an ACL grants.
type Right string

// The rights. Admin implies the others; Admin on the empty prefix is the right to operate the cluster.
const (
	Produce Right = "produce"
	Consume Right = "consume"
	Admin   Right = "admin"
)

// Limits on ACLs. Those with a user prefix are scanned on every check, whoever the user.
const (
	MaxACLsPerUser = 100
	MaxPrefixACLs  = 1000
)

// ResourceType is the kind of names that an ACL covers.
type ResourceType string

// The resource types.
const (
	TopicResource         ResourceType = "topic"
	ConsumerGroupResource ResourceType = "consumer-group"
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
	case !r.IsPrefix:
		return fmt.Sprintf("%.20s %.260q", noun, r.Name)
	case r.Type == AnyResource && r.Name == "":
		return "everything"
	case r.Type == AnyResource:
		noun = "topics and consumer group"
	}
	return fmt.Sprintf("the %.40ss that start with %.260q", noun, r.Name)
}

// ACL grants a right on Resource. Without one, it covers the topics and the consumer groups whose names start with
// TopicPrefix, as every ACL did before version.Cluster5. Its JSON is its record's key, so a further member, such as a
// denial, must be omitted when it is zero.
type ACL struct {
	// User is a user name, or a name prefix followed by "*".
	User        string   `json:"user"`
	Right       Right    `json:"right"`
	TopicPrefix string   `json:"topic_prefix"`
	Resource    Resource `json:"resource,omitzero"`
}

// IsTyped reports whether the ACL has a Resource. A release before version.Cluster5 would ignore it.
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

// coversName takes the empty topic name for the cluster.
func (a ACL) coversName(resourceType ResourceType, name string) bool {
	resource := a.GetResource()
	hasType := resource.Type == AnyResource || resource.Type == resourceType && (name != "" || resourceType != TopicResource)
	return hasType && (name == resource.Name || resource.IsPrefix && strings.HasPrefix(name, resource.Name))
}

func (a ACL) hasRight(right Right) bool { return a.Right == right || a.Right == Admin }

func (a ACL) hasUserPrefix() bool { return strings.HasSuffix(a.User, "*") }

func compareACLs(a, b ACL) int {
	first, second := a.GetResource(), b.GetResource()
	if order := cmp.Or(cmp.Compare(a.User, b.User), cmp.Compare(first.Name, second.Name), cmp.Compare(a.Right, b.Right)); order != 0 {
		return order
	}
	return cmp.Compare(first.String(), second.String())
}

// getACLsLike returns the list that holds acl if it exists.
func (c *Catalog) getACLsLike(acl ACL) []ACL {
	if acl.hasUserPrefix() {
		return c.prefixACLs
	}
	return c.exactACLs[acl.User]
}

// hasACL reports whether user exists and one of the user's ACLs satisfies matches.
func (c *Catalog) hasACL(user string, matches func(ACL) bool) bool {
	if c.users[user] == "" {
		return false
	}
	return slices.ContainsFunc(c.exactACLs[user], matches) || slices.ContainsFunc(c.prefixACLs, func(acl ACL) bool {
		return strings.HasPrefix(user, acl.User[:len(acl.User)-1]) && matches(acl)
	})
}

// IsAllowed reports whether user has right on a topic, or on the cluster for "". Everything is denied by default.
func (c *Catalog) IsAllowed(user string, right Right, topic string) bool {
	return c.hasACL(user, func(acl ACL) bool { return acl.hasRight(right) && acl.coversName(TopicResource, topic) })
}

// CanUseConsumerGroup reports whether user may join, describe or delete a consumer group. Its offsets also take
// Consume on their topics.
func (c *Catalog) CanUseConsumerGroup(user, groupID string) bool {
	return c.hasACL(user, func(acl ACL) bool { return acl.hasRight(Consume) && acl.coversName(ConsumerGroupResource, groupID) })
}

// IsVisible reports whether user has any right on a topic, or on the cluster for "", which allows describing it.
func (c *Catalog) IsVisible(user, topic string) bool {
	return c.hasACL(user, func(acl ACL) bool { return acl.coversName(TopicResource, topic) })
}

// HasRightOnAny reports whether user has right on some resource. Produce allows getting a producer ID.
func (c *Catalog) HasRightOnAny(user string, right Right) bool {
	return c.hasACL(user, func(acl ACL) bool { return acl.hasRight(right) })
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
