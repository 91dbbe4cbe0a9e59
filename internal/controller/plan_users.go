package controller

import (
	"crypto/sha256"
	"crypto/sha512"
	"slices"

	"pacelog/internal/batch"
	"pacelog/internal/version"
)

// MayRevokeAccess reports whether command can invalidate a credential or a right of c, or may repeat one that has.
func (c *Catalog) MayRevokeAccess(command *Command) bool {
	switch put, change := command.PutUsers, command.ChangeACLs; {
	case put != nil:
		return put.Mode != PutRegister && slices.ContainsFunc(put.Users, func(user User) bool { return c.users[user.Name] != "" })
	case command.AlterCredentials != nil:
		return c.users[command.AlterCredentials.Name] != ""
	case change != nil:
		return change.IsRemoval || slices.ContainsFunc(change.ACLs, func(acl ACL) bool { return acl.IsDenied })
	case command.AddACL != nil:
		return command.AddACL.IsDenied
	}
	return command.MayChangeAccess()
}

func planPutUsers(catalog *Catalog, command *PutUsers) ([]batch.Record, *Error) {
	switch command.Mode {
	case PutCreate, PutRotate, PutUpsert:
		for _, user := range command.Users {
			if user.SHA256.IsZero() || user.SHA512.IsZero() {
				return nil, newCredentialError(user.Name)
			}
		}
	case PutRegister:
		if err := catalog.CheckClusterVersion(version.Cluster5, "a user without a password"); err != nil {
			return nil, err
		}
	default:
		return nil, newError(CodeInvalid, "mode %.20q is not one of %s, %s, %s and %s", command.Mode, PutCreate, PutRotate, PutUpsert, PutRegister)
	}
	return planUserRecords(catalog, command)
}

func newCredentialError(name string) *Error {
	return newError(CodeInvalid, "user %.140q needs SCRAM-SHA-256 and SCRAM-SHA-512 keys, with salts of %d to %d bytes and %d to %d iterations",
		name, SaltBytes, maxSaltBytes, ScramIterations, maxScramIterations)
}

// planUserRecords also takes users who lack a verifier.
func planUserRecords(catalog *Catalog, command *PutUsers) ([]batch.Record, *Error) {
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
			return nil, newCredentialError(user.Name)
		case names[user.Name]:
			return nil, newError(CodeInvalid, "user %q is listed twice", user.Name)
		case exists && command.Mode == PutRegister:
			continue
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
