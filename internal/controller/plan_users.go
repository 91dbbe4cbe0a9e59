package controller

import (
	"crypto/sha256"
	"crypto/sha512"
	"slices"
	"strings"

	"pacelog/internal/batch"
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

func planAddACL(catalog *Catalog, acl ACL) ([]batch.Record, *Error) {
	if acl.Right != Produce && acl.Right != Consume && acl.Right != Admin {
		return nil, newError(CodeInvalid, "right %.20q is not one of %s, %s and %s", acl.Right, Produce, Consume, Admin)
	}
	if acl.TopicPrefix != "" && !topicNamePattern.MatchString(acl.TopicPrefix) {
		return nil, newError(CodeInvalid, "topic prefix %.260q must be up to 249 ASCII letters, digits or any of . _ -; it takes no wildcard, and the empty prefix matches every topic", acl.TopicPrefix)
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
	if !slices.Contains(catalog.getACLsLike(acl), acl) {
		return nil, newError(CodeNotFound, "no ACL grants %.140q the right %.20q on topic prefix %.260q", acl.User, acl.Right, acl.TopicPrefix)
	}
	return []batch.Record{newACLRecord(acl, nil)}, nil
}
