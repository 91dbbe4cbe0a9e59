package controller

import (
	"time"

	"pacelog/internal/batch"
)

// HasCredentials reports whether anything but the admin certificate of caller, or a newer one, gives access.
func (c *Catalog) HasCredentials(caller *Caller) bool {
	return len(c.users)+len(c.exactACLs)+len(c.prefixACLs) > 0 || caller != nil && c.Settings.AdminCertificateCutoff.Before(caller.CertificateStart)
}

// planRevokeAll revokes the admin certificates before the caller's, and deletes up to MaxUsersPerCommand ACLs and users.
// It releases no producer name, so that a user who is imported again can retry an append.
func planRevokeAll(catalog *Catalog, caller *Caller) ([]batch.Record, *Error) {
	if caller == nil || caller.User != "" {
		return nil, newError(CodeForbidden, "revoking all users needs the admin certificate, which stays valid")
	}
	cutoff := map[string]string{AdminCertificateCutoffSetting: caller.CertificateStart.UTC().Format(time.RFC3339)}
	records, err := planAlterSettings(catalog, &AlterSettings{Set: cutoff})
	acls := catalog.GetACLs()
	acls = acls[:min(len(acls), MaxUsersPerCommand)]
	for _, acl := range acls {
		records = append(records, newACLRecord(acl, nil))
	}
	names := catalog.GetUserNames()
	for _, name := range names[:min(len(names), MaxUsersPerCommand-len(acls))] {
		records = append(records, newRecord(kindUser, name, nil))
	}
	return records, err
}
