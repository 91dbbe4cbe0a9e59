# After a restore, an offline partition stops a consumer's other topics

**Found by** a model that had not written the code, testing the fixes for restored consumers. Release 0.3.0 did not have it.

**Symptom.** A group had not committed a partition since the restore, and all replicas of that partition were down. A starting librdkafka consumer read nothing until they returned.

**Cause.** A restored offset is [raised to the log start](bug-restored-consumer-without-commit.md), so OffsetFetch fails while that is unknown.

**Open.** Only the offline replicas know an offset that is valid and skips nothing. Retention passes an offset at the log start with its next deletion,
so any stored offset may be invalid, and the consumer would reset to the log end. An error for that partition alone does not help: by its source,
librdkafka then reports it and does not start the partition before the next assignment, even if the replicas return.

**Failed attempt.** The first fetch by a subscriber stored the raised offset, which was then served without a log start. A model that had not written
that change showed a loss: a consumer stopped before its first commit, retention passed the offset, and its successor started while the partition's
leader was paused. It skipped all 104 retained records. A fetch does not show that anything was consumed, so the change was undone.

**Tests.** `TestFetchedRestoredOffsetIsNotServedBelowAnUnknownLogStart`. `TestRestoredOffsetOfAnOfflinePartitionIsServed` is an expected failure.

**Also rejected.** Serving the stored offset, and letting the partition's leader raise it later: a Fetch names no consumer group, so every consumer of a restored topic would pass deleted records without an error.
