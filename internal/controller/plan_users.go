package controller

import (
	"crypto/sha256"
	"crypto/sha512"
	"fmt"
	"slices"
	"strings"

	"pacelog/internal/batch"
	"pacelog/internal/version"
)

// MayRevokeAccess reports whether command can invalidate a credential or a right of c, or may repeat one that has.
func (c *Catalog) MayRevokeAccess(command *Command) bool {
	if put := command.PutUsers; put != nil {
		return slices.ContainsFunc(put.Users, func(user User) bool { return c.users[user.Name] != "" })
	}
	return command.MayChangeAccess() && command.AddACL == nil
}

func planPutUsers(catalog *Catalog, command *PutUsers) ([]batch.Record, *Error) {
	if command.Mode != PutCreate && command.Mode != PutRotate && command.Mode != PutUpsert {
		return nil, newError(CodeInvalid, "mode %.20q is not one of %s, %s and %s", command.Mode, PutCreate, PutRotate, PutUpsert)
	}
	if len(command.Users) > MaxUsersPerCommand {
		return nil, newError(CodeInvalid, "%d users exceed the limit of %d per command", len(command.Users), MaxUsersPerCommand)
	}
	records := make([]batch.Record, 0, len(command.Users))
	names := make(map[string]bool, len(command.Users))
	userCount, byteCount := len(catalog.users), 0
	for _, user := range command.Users {
		if err := ValidateUserName(user.Name); err != nil {
			return nil, err
		}
		_, exists := catalog.users[user.Name]
		switch {
		case !user.SHA256.isValid(sha256.Size) || !user.SHA512.isValid(sha512.Size):
			return nil, newError(CodeInvalid, "user %q needs SCRAM-SHA-256 and SCRAM-SHA-512 keys, with salts of %d to %d bytes and %d to %d iterations",
				user.Name, SaltBytes, maxSaltBytes, ScramIterations, maxScramIterations)
		case names[user.Name]:
			return nil, newError(CodeInvalid, "user %q is listed twice", user.Name)
		case exists && command.Mode == PutCreate:
			return nil, newError(CodeExists, "user %q already exists", user.Name)
		case !exists && command.Mode == PutRotate:
			return nil, newError(CodeNotFound, "user %q does not exist", user.Name)
		case !exists:
			userCount++
		}
		names[user.Name] = true
		record := newRecord(kindUser, user.Name, encodeJSON(user))
		if string(record.Value) != catalog.users[user.Name] {
			records = append(records, record)
		}
		byteCount += len(record.Key) + len(record.Value)
	}
	if userCount > MaxUsers {
		return nil, newError(CodeInvalid, "%d users would exceed the cluster's limit of %d", userCount, MaxUsers)
	}
	if byteCount > maxUserBytesPerCommand {
		return nil, newError(CodeInvalid, "%d bytes of users exceed the limit of %d per command", byteCount, maxUserBytesPerCommand)
	}
	return records, nil
}

func planDeleteUser(catalog *Catalog, name string) ([]batch.Record, *Error) {
	if _, exists := catalog.users[name]; !exists {
		return nil, newError(CodeNotFound, "user %.140q does not exist", name)
	}
	records := []batch.Record{newRecord(kindUser, name, nil)}
	records = append(records, planRevokeOwners(catalog, catalog.GetNameOwner(name))...)
	for _, acl := range catalog.exactACLs[name] {
		records = append(records, newACLRecord(acl, nil))
	}
	return records, nil
}

// maxConsumerGroupIDBytes is the coordinator's limit.
const maxConsumerGroupIDBytes = 255

// CheckResource refuses an ACL whose resource is invalid, or needs a newer cluster version. The node that receives a
// command must call it too, because a metadata leader of an older release would take a typed ACL for one on everything.
func (c *Catalog) CheckResource(acl ACL) *Error {
	resource := acl.GetResource()
	isConsumerGroup := resource.Type == ConsumerGroupResource
	switch {
	case acl.IsTyped() && acl.TopicPrefix != "":
		return newError(CodeInvalid, "an ACL has either resource or topic_prefix, not both")
	case acl.IsTyped() && resource.Type != TopicResource && !isConsumerGroup:
		return newError(CodeInvalid, "resource type %.20q is not one of %s and %s", resource.Type, TopicResource, ConsumerGroupResource)
	case resource.Name == "" && !resource.IsPrefix:
		return newError(CodeInvalid, "the resource name is empty; only a prefix may be, and it then matches every name")
	case isConsumerGroup && acl.Right != Consume:
		return newError(CodeInvalid, "right %.20q does not apply to a consumer group; grant %s", acl.Right, Consume)
	case isConsumerGroup && (len(resource.Name) > maxConsumerGroupIDBytes || strings.HasSuffix(resource.Name, "*")):
		return newError(CodeInvalid, "consumer group name %.260q must have up to %d bytes; it takes no wildcard, so ask for a prefix", resource.Name, maxConsumerGroupIDBytes)
	case !isConsumerGroup && resource.Name != "" && !topicNamePattern.MatchString(resource.Name):
		return newError(CodeInvalid, "topic name %.260q must be up to 249 ASCII letters, digits or any of . _ -; it takes no wildcard, so ask for a prefix", resource.Name)
	case acl.IsTyped():
		return c.CheckClusterVersion(version.Cluster5, "an ACL other than a prefix of type any")
	}
	return nil
}

func planAddACL(catalog *Catalog, acl ACL) ([]batch.Record, *Error) {
	if acl.Right != Produce && acl.Right != Consume && acl.Right != Admin {
		return nil, newError(CodeInvalid, "right %.20q is not one of %s, %s and %s", acl.Right, Produce, Consume, Admin)
	}
	if err := catalog.CheckResource(acl); err != nil {
		return nil, err
	}
	if acl.User != "*" {
		if err := ValidateUserName(strings.TrimSuffix(acl.User, "*")); err != nil {
			return nil, err
		}
	}
	limit := MaxPrefixACLs
	if !acl.hasUserPrefix() {
		limit = MaxACLsPerUser
		if _, exists := catalog.users[acl.User]; !exists {
			return nil, newError(CodeNotFound, "user %q does not exist", acl.User)
		}
	}
	acls := catalog.getACLsLike(acl)
	if slices.Contains(acls, acl) {
		return nil, nil
	}
	if len(acls) >= limit {
		return nil, newError(CodeInvalid, "another ACL for %q would exceed the limit of %d per user, or %d with a user prefix", acl.User, MaxACLsPerUser, MaxPrefixACLs)
	}
	return []batch.Record{newACLRecord(acl, encodeJSON(true))}, nil
}

func planRemoveACL(catalog *Catalog, acl ACL) ([]batch.Record, *Error) {
	acls := catalog.getACLsLike(acl)
	if slices.Contains(acls, acl) {
		return []batch.Record{newACLRecord(acl, nil)}, nil
	}
	refusal := newError(CodeNotFound, "no ACL grants %.140q the right %.20q on exactly %s", acl.User, acl.Right, acl.GetResource())
	for _, other := range acls {
		if other.User == acl.User && other.Right == acl.Right && other.GetResource().Name == acl.GetResource().Name {
			refusal.Message += fmt.Sprintf("; one on %s remains, so give its type and pattern as pacelog acl list shows them", other.GetResource())
		}
	}
	return nil, refusal
}
