# The settings of an abandoned catalog outrank the surviving one

**Found by:** a model that had not written the code, testing the fixes for recoveries.

**Symptom:** The metadata group was recovered twice within 18 hours, from survivors that knew nothing of each other, and the first one returned.
`retention.ms=-1` was acknowledged but had no effect, and records were deleted while the cluster was healthy. If the surviving catalog was the longer one,
its old retention replaced a `-1` of the abandoned one instead.

**Cause:** A catalog version is a generation and an offset. Both catalogs had one generation, so their offsets were compared as if they were from one log.
The same order applies to placements, group counts and the catalogs that peers copy.

**Fix:** The surviving metadata group moves to the next generation, which outranks every version of the abandoned catalog.

- A node that has removed a metadata replica of the leader's generation answers the checkpoint with the first term of the next one. That is an ordinary Raft
  rejection, so a leader of 0.3.0 follows it too. No node copies a catalog between two recoveries of one generation.
- A group whose stored settings are ahead of the confirmed catalog confirms no change, and starts the next generation. The repeated command succeeds.
- Stored settings of an earlier recovery count as [possibly lost](bug-settings-after-metadata-recovery.md) at any offset.
- If the topic's record in the catalog precedes the version of a group's stored settings, and their configs differ, those settings are from another catalog.
  They count as lost, which the leader stores. This needs no replica of the abandoned catalog.

**Failed attempts:** Taking no term from the clock for the metadata group brought back [shared group IDs](bug-two-recoveries-assign-one-group-id.md).
With the rejection alone, the returning node first copied the surviving catalog from a peer, and used its shorter retention until the election.

**Limits:** For the next generation, the returning node must run this build and have its metadata replica, and the recoveries must have [different terms](bug-empty-recovery-reuses-generation.md).
Otherwise only a group leader of this build protects the settings, and not if the surviving catalog has rewritten the topic's record at or after their offset.
The group then observes the same as after a change that committed while it had no leader, which must apply. Telling them apart needs the catalog's term in the stored settings.

**Cost:** One metadata election and one generation per abandoned recovery.
A peer's reply with its catalog version has an optional field, which earlier builds ignore. No stored format changes.

**Test:** `TestVersionsOfAnAbandonedCatalogOutrankNoLaterChange`, `TestRetentionOfAnAbandonedCatalogSurvivesALongerCatalog`,
`TestNodeWithoutAMetadataLeaderCopiesNoAbandonedCatalog`, `TestSettingsChangeReplacesAVersionThatNoCatalogHas`, `TestRecoveryOutranksAGenerationThatAnElectionStarted`,
`TestRetentionOfAnUndetectedAbandonedCatalogSurvives`, `TestUnstoredRetentionChangeIsNotTakenForAnAbandonedCatalog`.
`TestRetentionOfAnAbandonedCatalogSurvivesALaterTopicRecord` is expected to fail.
