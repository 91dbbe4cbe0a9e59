package controller

import (
	"slices"
	"time"

	"pacelog/internal/batch"
)

// HasCredentials reports whether anything but the admin certificate of caller, or a newer one, gives access.
func (c *Catalog) HasCredentials(caller *Caller) bool {
	return len(c.users)+len(c.exactACLs)+len(c.prefixACLs) > 0 || caller != nil && c.Settings.AdminCertificateCutoff.Before(caller.CertificateStart)
}

// CountCredentials returns the number of users and ACLs.
func (c *Catalog) CountCredentials() int {
	count := len(c.users) + len(c.prefixACLs)
	for _, acls := range c.exactACLs {
		count += len(acls)
	}
	return count
}

func planRevokeAll(catalog *Catalog, caller *Caller) ([]batch.Record, *Error) {
	if caller == nil || caller.User != "" {
		return nil, newError(CodeForbidden, "revoking all users needs the admin certificate, which stays valid")
	}
	return PlanReset(catalog, caller.GetCutoff(), 0)
}

// GetCutoff returns the value of AdminCertificateCutoffSetting that revokes the certificates before the caller's.
func (c *Caller) GetCutoff() string { return c.CertificateStart.UTC().Format(time.RFC3339) }

// PlanReset revokes the admin certificates before cutoff, and deletes up to MaxUsersPerCommand ACLs and users. With the
// last of them, it raises ResetGeneration to generation. It releases no producer name, so that a user who is imported
// again can retry an append.
func PlanReset(catalog *Catalog, cutoff string, generation uint64) ([]batch.Record, *Error) {
	var records []batch.Record
	if parsed, _ := time.Parse(time.RFC3339, cutoff); parsed.After(catalog.Settings.AdminCertificateCutoff) {
		var refusal *Error
		if records, refusal = planAlterSettings(catalog, &AlterSettings{Set: map[string]string{AdminCertificateCutoffSetting: cutoff}}); refusal != nil {
			return nil, refusal
		}
	}
	var deletions []batch.Record
	acls := catalog.GetACLs()
	// No step may leave a grant without its denial.
	slices.SortStableFunc(acls, func(a, b ACL) int { return toInt(a.IsDenied) - toInt(b.IsDenied) })
	for _, acl := range acls[:min(len(acls), MaxUsersPerCommand)] {
		deletions = append(deletions, newACLRecord(acl, nil))
	}
	names := catalog.GetUserNames()
	for _, name := range names[:min(len(names), MaxUsersPerCommand-len(deletions))] {
		deletions = append(deletions, newRecord(kindUser, name, nil))
	}
	if len(deletions) == len(acls)+len(names) && generation > catalog.ResetGeneration {
		deletions = append(deletions, newRecord(kindReset, "", encodeJSON(generation)))
	}
	return append(records, deletions...), nil
}
