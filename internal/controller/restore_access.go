package controller

import (
	"cmp"
	"maps"
	"time"

	"pacelog/internal/batch"
)

// planRestoreAccess is planRestoreStep with the rules for the certificate cutoff and for denials.
func planRestoreAccess(catalog *Catalog, view View, step *RestoreStep, caller *Caller) ([]batch.Record, *Error) {
	switch {
	case step.Topic != nil || catalog.Restore.CheckRunning(step.BackupID) != nil:
	case step.Finish != nil:
		if saved, err := time.Parse(time.RFC3339, step.Finish.Settings[AdminCertificateCutoffSetting]); err == nil {
			if caller != nil && caller.User != "" && saved.After(catalog.Settings.AdminCertificateCutoff) {
				return nil, newError(CodeConflict, "the backup revokes the admin certificates before %[1]s, which may include this cluster's own; "+
					"repeat the restore with the admin certificate, or after pacelog cluster config %[2]s=%[1]s",
					saved.UTC().Format(time.RFC3339), AdminCertificateCutoffSetting)
			}
			// The cluster's own settings take precedence over the backup's, so the cutoff becomes one of those.
			adjusted := *catalog
			adjusted.SettingOverrides = maps.Clone(catalog.SettingOverrides)
			adjusted.SettingOverrides[AdminCertificateCutoffSetting] = catalog.computeRestoredCutoff(saved, caller).UTC().Format(time.RFC3339Nano)
			catalog = &adjusted
		}
	case len(step.ACLs) > 0:
		return planRestoredACLs(catalog, step.ACLs)
	}
	return planRestoreStep(catalog, view, step)
}

// planRestoredACLs also takes the denials of users who do not exist, which Kafka's requests can add.
func planRestoredACLs(catalog *Catalog, acls []ACL) (records []batch.Record, _ *Error) {
	for _, acl := range acls {
		added, err := planAddACL(catalog, acl)
		if err != nil && err.Code == CodeNotFound && acl.IsDenied {
			added, err = planACLAdditions(catalog, []ACL{acl})
			err = cmp.Or(catalog.CheckDeniedUser(acl), err)
		}
		if err != nil {
			return nil, err
		}
		records = append(records, added...)
	}
	return records, nil
}
