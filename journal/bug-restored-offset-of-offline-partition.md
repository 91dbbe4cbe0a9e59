# After a restore, an offline partition stopped a consumer's other topics

**Found by** a model that had not written the code, testing the fixes for restored consumers. Release 0.3.0 did not have it.

**Symptom.** A group had not committed a partition since the restore, and all replicas of that partition were down. A starting librdkafka consumer read nothing until they returned.

**Cause.** A restored offset is [raised to the log start](bug-restored-consumer-without-commit.md), so OffsetFetch failed while that was unknown, at any time after the restore.

**Fix.** The first fetch while the topic has a subscriber stores the raised offset, with the restore's end as its commit time (negated for a fallback offset).
A consumer has then started from it, so it is served like any commit while the log start is unknown.

**Rejected.** Storing the offsets when the restore ends. Retention passes an offset at the log start with its next deletion, so a consumer that first started
during an outage would get an invalid offset, reset to the log end, and skip records.

**Cost.** One write per restored offset, which delays that fetch by at most a second. The group's last commit time becomes the restore's end.

**Open.** The fetch still waits if no subscriber has fetched that offset since the restore, or if it comes from a [wildcard](bug-fallback-offsets-without-room.md).
Only the offline replicas know an offset that is valid and skips nothing.

**Tests.** `TestResumedOffsetOfAnOfflinePartitionIsServed`, `TestResumedOffsetReplacesNoPendingCommit`. `TestRestoredOffsetOfAnOfflinePartitionIsServed` is an expected failure.
