package controller

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"pacelog/internal/batch"
	"pacelog/internal/version"
)

// maxNameBytesByType holds the coordinators' limits on consumer group IDs and transactional IDs.
var maxNameBytesByType = map[ResourceType]int{ConsumerGroupResource: 255, TransactionalIDResource: 512}

// maxCluster5NameBytes is the longest name of an ACL that release 0.5.0 restores.
const maxCluster5NameBytes = 255

// ChangeACLs adds or removes typed ACLs atomically, with the semantics of Kafka's requests: a grant for an unknown name
// registers that user, and the removal of an absent ACL is no error.
type ChangeACLs struct {
	ACLs      []ACL `json:"acls"`
	IsRemoval bool  `json:"is_removal,omitempty"`
	// FilteredUsers and FiltersAllUsers say whose ACLs a removal has searched. It outdates their versions even without a match.
	FilteredUsers   []string `json:"filtered_users,omitempty"`
	FiltersAllUsers bool     `json:"filters_all_users,omitempty"`
	// FilteredNames are the resource names on which it has searched the ACLs of all users. It outdates the grants on those.
	FilteredNames []string `json:"filtered_names,omitempty"`
}

// CheckACL refuses an ACL that is invalid, or needs a newer cluster version. The node that receives a command must call
// it too, because a metadata leader of an older release would take such an ACL for a grant on everything.
func (c *Catalog) CheckACL(acl ACL) *Error {
	resource := acl.GetResource()
	hasTopicName := resource.Type == TopicResource || resource.Type == AnyResource
	switch {
	case acl.IsTyped() && acl.TopicPrefix != "":
		return newError(CodeInvalid, "an ACL has either resource or topic_prefix, not both")
	case acl.IsTyped() && (rightsByType[resource.Type] == nil || resource.Type == AnyResource):
		return newError(CodeInvalid, "resource type %.20q is not one of %s, %s, %s and %s", resource.Type,
			TopicResource, ConsumerGroupResource, TransactionalIDResource, ClusterResource)
	case resource.Type == ClusterResource && (resource.Name != "" || resource.IsPrefix):
		return newError(CodeInvalid, "the resource type %s takes neither a name nor a prefix", ClusterResource)
	case resource.Type != ClusterResource && resource.Name == "" && !resource.IsPrefix:
		return newError(CodeInvalid, "the resource name is empty; only a prefix may be, and it then matches every name")
	case !acl.Right.IsApplicable(resource.Type):
		return newError(CodeInvalid, "right %.20q does not apply to the resource type %s; it is not one of %v", acl.Right, resource.Type, rightsByType[resource.Type])
	case !hasTopicName && (len(resource.Name) > maxNameBytesByType[resource.Type] || strings.HasSuffix(resource.Name, "*")):
		return newError(CodeInvalid, "%s name %.260q must have up to %d bytes; it takes no wildcard, so ask for a prefix", resource.Type, resource.Name, maxNameBytesByType[resource.Type])
	case hasTopicName && resource.Name != "" && !topicNamePattern.MatchString(resource.Name):
		return newError(CodeInvalid, "topic name %.260q must be up to 249 ASCII letters, digits or any of . _ -; it takes no wildcard, so ask for a prefix", resource.Name)
	case acl.User != "*" && ValidateUserName(strings.TrimSuffix(acl.User, "*")) != nil:
		return ValidateUserName(strings.TrimSuffix(acl.User, "*"))
	case len(resource.Name) > maxCluster5NameBytes:
		return c.CheckClusterVersion(version.Cluster6, fmt.Sprintf("an ACL whose name has more than %d bytes", maxCluster5NameBytes))
	case acl.NeedsCluster5():
		return c.CheckClusterVersion(version.Cluster5, "an ACL other than a grant on a prefix of type any")
	}
	return nil
}

// checkACLCount refuses count ACLs in the list that holds acl.
func checkACLCount(acl ACL, count int) *Error {
	if acl.hasUserPrefix() && count > MaxPrefixACLs || !acl.hasUserPrefix() && count > MaxACLsPerUser {
		return newError(CodeInvalid, "another ACL for %q would exceed the limit of %d per user, or %d with a user prefix", acl.User, MaxACLsPerUser, MaxPrefixACLs)
	}
	return nil
}

func planAddACL(catalog *Catalog, acl ACL) ([]batch.Record, *Error) {
	if err := catalog.CheckACL(acl); err != nil {
		return nil, err
	}
	if !acl.hasUserPrefix() && catalog.users[acl.User] == "" {
		return nil, newError(CodeNotFound, "user %q does not exist", acl.User)
	}
	return planACLAdditions(catalog, []ACL{acl})
}

// CheckDeniedUser refuses a denial for a user who does not exist while release 0.5.0 may have to restore it, which it
// cannot. Registering that user instead would admit the name's tokens and certificates, and a metadata leader of that
// release does, so the node that receives a command must call this too.
func (c *Catalog) CheckDeniedUser(acl ACL) *Error {
	if !acl.IsDenied || acl.hasUserPrefix() || c.users[acl.User] != "" {
		return nil
	}
	return c.CheckClusterVersion(version.Cluster6, fmt.Sprintf("a denial for user %q, who does not exist,", acl.User))
}

// planACLAdditions returns the records of the valid ACLs that catalog lacks.
func planACLAdditions(catalog *Catalog, acls []ACL) (records []batch.Record, _ *Error) {
	isAdded, addedCounts := map[ACL]bool{}, map[string]int{} // by user name, or by "*" for all prefixes
	for _, acl := range acls {
		stored, listName := catalog.getACLsLike(acl), acl.User
		if isAdded[acl] || slices.Contains(stored, acl) {
			continue
		}
		if acl.hasUserPrefix() {
			listName = "*"
		}
		isAdded[acl] = true
		addedCounts[listName]++
		if err := checkACLCount(acl, len(stored)+addedCounts[listName]); err != nil {
			return nil, err
		}
		records = append(records, newACLRecord(acl, encodeJSON(true)))
	}
	return records, nil
}

func planRemoveACL(catalog *Catalog, acl ACL) ([]batch.Record, *Error) {
	acls := catalog.getACLsLike(acl)
	if slices.Contains(acls, acl) {
		return []batch.Record{newACLRecord(acl, nil)}, nil
	}
	verb := "grants"
	if acl.IsDenied {
		verb = "denies"
	}
	refusal := newError(CodeNotFound, "no ACL %s %.140q the right %.20q on exactly %s", verb, acl.User, acl.Right, acl.GetResource())
	for _, other := range acls {
		if other.User == acl.User && other.Right == acl.Right && other.GetResource().Name == acl.GetResource().Name {
			refusal.Message += fmt.Sprintf("; one on %s remains, so give its type, pattern and effect as pacelog acl list shows them", other.GetResource())
		}
	}
	return nil, refusal
}

func planChangeACLs(catalog *Catalog, command *ChangeACLs) ([]batch.Record, *Error) {
	if err := catalog.CheckClusterVersion(version.Cluster5, "a change of Kafka ACLs"); err != nil {
		return nil, err
	}
	if command.IsRemoval {
		return planACLRemovals(catalog, command.ACLs), nil
	}
	registration := &PutUsers{Mode: PutRegister}
	isListed := map[string]bool{}
	for _, acl := range command.ACLs {
		if err := cmp.Or(catalog.CheckACL(acl), catalog.CheckDeniedUser(acl)); err != nil {
			return nil, err
		}
		if !acl.IsDenied && !acl.hasUserPrefix() && !isListed[acl.User] {
			isListed[acl.User], registration.Users = true, append(registration.Users, User{Name: acl.User})
		}
	}
	users, err := planPutUsers(catalog, registration)
	if err != nil {
		return nil, err
	}
	additions, err := planACLAdditions(catalog, command.ACLs)
	return append(users, additions...), err
}

// planACLRemovals also splits each ACL of the type any that includes one of acls, and keeps its other parts. Those may
// exceed the limits on ACLs, because a revocation must not fail.
func planACLRemovals(catalog *Catalog, acls []ACL) (records []batch.Record) {
	isRemoved, isVisited := map[ACL]bool{}, map[string]bool{}
	for _, acl := range acls {
		isRemoved[acl] = true
	}
	for _, acl := range acls {
		if isVisited[acl.User] {
			continue
		}
		isVisited[acl.User] = true
		for _, stored := range catalog.getACLsLike(acl) {
			parts := stored.ListTypedParts()
			if stored.User != acl.User || !slices.ContainsFunc(parts, func(part ACL) bool { return isRemoved[part] }) {
				continue
			}
			records = append(records, newACLRecord(stored, nil))
			for _, part := range parts {
				if !isRemoved[part] {
					records = append(records, newACLRecord(part, encodeJSON(true)))
				}
			}
		}
	}
	return records
}
