package controller

import (
	"slices"
	"time"
)

// CheckCutoffChange refuses a command that lowers Settings.AdminCertificateCutoff. planAlterSettings checks the syntax.
func (c *Catalog) CheckCutoffChange(command *AlterSettings) *Error {
	present := c.Settings.AdminCertificateCutoff
	next, err := time.Parse(time.RFC3339, command.Set[AdminCertificateCutoffSetting])
	if slices.Contains(command.Unset, AdminCertificateCutoffSetting) {
		next, err = time.Unix(0, 0), nil
	}
	if err == nil && next.Before(present) {
		return newError(CodeInvalidConfig, "cluster setting %s is %s and only rises, because an earlier time would make revoked certificates valid; "+
			"issue a new admin certificate with pacelog cert create", AdminCertificateCutoffSetting, present.UTC().Format(time.RFC3339))
	}
	return nil
}

// computeRestoredCutoff returns the cutoff after the restore of a backup with the cutoff saved. The backup may be of a
// cluster with another authority, so it revokes no certificate from the caller's on.
func (c *Catalog) computeRestoredCutoff(saved time.Time, caller *Caller) time.Time {
	if caller != nil && caller.User == "" && caller.CertificateStart.Before(saved) {
		saved = caller.CertificateStart
	}
	if saved.Before(c.Settings.AdminCertificateCutoff) {
		return c.Settings.AdminCertificateCutoff
	}
	return saved
}
