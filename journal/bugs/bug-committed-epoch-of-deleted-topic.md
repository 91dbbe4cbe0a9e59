# A Java consumer group stays stuck on a recreated topic

**Found by:** a model that had not written the code, testing Kafka clients. Release 0.3.0 and Apache Kafka 4.4.0 have it too.

**Symptom:** A topic whose leader had changed was deleted, and created again 8 s later. A running Java consumer read nothing from it, even after its restart.

**Cause:** It committed its old position for the new topic, with a leader epoch that the partition had not reached. It read that back, and then ignored
all Metadata with a lower epoch.

**Fix:** OffsetFetch returns no leader epoch if the stored one exceeds the partition's known term.

**Cost:** While the coordinator has not heard of a term, a starting consumer does not validate an offset from it. The old offset itself is still
stored, as in Apache Kafka, because a commit names its topic only by name. The consumer skips that many records if the new topic has them by then.

**Test:** `TestCommittedEpochAboveThePartitionsTermIsNotServed`. `TestPositionInADeletedTopicIsNotCommittedForItsSuccessor` is an
expected failure for the skipped records.
