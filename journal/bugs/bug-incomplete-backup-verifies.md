# A backup that could not be restored whole verified as intact

**Status:** fixed, except for a command line of 0.4.0 on a cluster of version 5 that has never had a transaction.

**Found by:** models that had not written the code, testing rights and upgrades.

**Symptom:** A backup job that kept the command line of 0.4.0 after the finalization left out all ACLs, and exited with 0. A backup from before the finalization
had a setting of the new release, so the previous one could never finish its restore.

**Cause:** The command line decodes the catalog and encodes it again, which drops unknown members, and nothing compared the two versions. Only topic settings had a cluster version.

**Fix:** A backup is written only by a release that knows its cluster version, and holds nothing newer than that version.

- Each request states the client's newest cluster version, and a node refuses a snapshot to an older one. No statement means 5, or 4 for a client that copies `__transaction_state`.
- `create` refuses a newer cluster, and records its own version in the manifest.
- One table has the version of each cluster and topic setting. A test fails for a new setting without an entry.
- `verify` and `create` check the writer's version, the settings against the backup's version, and for split transactions.

**Rejected:** Refusing the catalog instead of the snapshots: an older command line reads it for a restore too, which works. A cluster without any topic therefore still gives
an older command line a backup, which `verify` reports. Saving the catalog's bytes unchanged: `create` must remove topics from it, and a later version may also add requests.

**Open:** The requests of 0.4.0 and 0.5.0 are the same on a cluster without `__transaction_state`, and the second must work during the upgrade. From version 6 on, both are refused.

**Cost:** Backup jobs need the new command line before `finalize-upgrade`. At version 4, the four cluster settings of 0.5.0 are refused.

**Tests:** `TestSnapshotIsRefusedToAClientThatIsOlderThanTheCluster`, `TestCreateRefusesANewerCluster`, `TestIncompleteBackupsOfOtherReleasesAreNotRestorable`,
`TestClusterSettingIsRefusedBeforeItsVersion`, `TestEveryNewSettingHasItsClusterVersion`.
