package controller

import (
	"cmp"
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

// ACL grants a right on the topics, and on the consumer groups, whose names start with TopicPrefix.
type ACL struct {
	// User is a user name, or a name prefix followed by "*".
	User        string `json:"user"`
	Right       Right  `json:"right"`
	TopicPrefix string `json:"topic_prefix"`
}

func (a ACL) hasUserPrefix() bool { return strings.HasSuffix(a.User, "*") }

func compareACLs(a, b ACL) int {
	return cmp.Or(cmp.Compare(a.User, b.User), cmp.Compare(a.TopicPrefix, b.TopicPrefix), cmp.Compare(a.Right, b.Right))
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

// IsAllowed reports whether user has right on name: a topic, a consumer group, or "" for the cluster.
// Joining a consumer group, and reading or committing its offsets, takes Consume on the consumer group's
// ID and on the topic; deleting it takes Admin on its ID. Everything is denied by default.
func (c *Catalog) IsAllowed(user string, right Right, name string) bool {
	return c.hasACL(user, func(acl ACL) bool {
		return (acl.Right == right || acl.Right == Admin) && strings.HasPrefix(name, acl.TopicPrefix)
	})
}

// IsVisible reports whether user has any right on name, which allows describing it.
func (c *Catalog) IsVisible(user, name string) bool {
	return c.hasACL(user, func(acl ACL) bool { return strings.HasPrefix(name, acl.TopicPrefix) })
}

// HasRightOnAny reports whether user has right on some prefix. Produce allows getting a producer ID.
func (c *Catalog) HasRightOnAny(user string, right Right) bool {
	return c.hasACL(user, func(acl ACL) bool { return acl.Right == right || acl.Right == Admin })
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
