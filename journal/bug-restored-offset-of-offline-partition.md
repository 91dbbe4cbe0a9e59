# After a restore, an offline partition stops a consumer's other topics

**Found by** a model that had not written the code, testing the fixes for restored consumers. Release 0.3.0 did not have it.

**Symptom.** A group had not committed a partition since the restore, and all replicas of that partition were down. A starting librdkafka consumer read nothing until they returned.

**Cause.** A restored offset is [raised to the log start](bug-restored-consumer-without-commit.md), so OffsetFetch fails while that is unknown.

**Open.** Serving the stored offset would let the consumer skip records again. Storing the raised offsets when the restore ends was not tried.

**Test.** `TestRestoredOffsetOfAnOfflinePartitionIsServed`, an expected failure.
