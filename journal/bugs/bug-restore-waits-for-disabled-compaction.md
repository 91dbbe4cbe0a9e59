# A restore with the delete policy waited for a compaction

**Found by.** A model that had not written the code, testing backups.

**How it showed.** `restore --set cleanup.policy=delete` of a compacted topic with `retention.bytes` never returned.

**Cause.** The [wait for compaction](bug-restore-deletes-live-keys.md) chose its groups by the backup's settings and the current run's flags.

**Fix.** It reads the restored topics' settings. That also covers a repetition without flags, and `--set cleanup.policy=compact,delete`.

**Test.** `TestCompactedTopicRestoresWithTheDeletePolicy`.
