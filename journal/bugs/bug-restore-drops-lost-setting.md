# A restore deleted the records that a lost setting protected

**Found by** a model that had not written the code, testing the operator's tools.

**Symptom.** A recovery of the metadata group had [lost `retention.ms=-1`](bug-settings-after-metadata-recovery.md), and the group kept its records. A restore of its backup deleted them all.

**Cause.** The backup saved the catalog's value, and a restored group stores no settings.

**Fix.** A snapshot has the group's lost settings. The backup saves each as a setting of the topic, if it deletes less. Disjoint policies become `delete` without limits.

**Rejected.** Keeping them in the restored group would hide them from `topic describe`, and override `restore --set`.

**Cost.** One optional field in the snapshot's reply. Earlier backups stay as they are, and the two producer expiries, which are cluster settings, keep the catalog's values.

**Test.** `TestSnapshotHasALostSettingUntilItIsSetAgain`, `TestBackupSavesLostSettingsThatDeleteLess`.
