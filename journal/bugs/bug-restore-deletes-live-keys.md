# A restore deleted live keys of a compacted topic with a size limit

**Found by.** A model that had not written the code, testing backups.

**How it showed.** 25,500 of 80,000 keys were missing after a restore of incremental backups.

**Cause.** The backup kept values that the source had compacted away. The restored log exceeded `retention.bytes`, and retention
ran before compaction.

**Fix.** Such a group is copied again once its backup exceeds the limit. That alone would not help older backups, so retention by
size also waits while the restore runs, and the restore waits until every voter is compacted as far as the source was.

That missed a topic whose policy had since become `delete`. [The general rule](bug-uncompacted-leader-deletes-live-keys.md) covers it.

**Cost.** A group at its size limit is copied whole at each run.

**Tests.** `TestCompactedGroupAboveItsRetentionSizeIsCopiedAgain`, `TestCompactedGroupIsNotCutToSizeDuringItsRestore`.
`TestBackupOfRelease030Restores` restores such a backup, but can pass without the fix, because compaction of small groups wins the
race.
